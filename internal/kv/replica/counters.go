package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A leader judges writes to counters as it evaluates them. Its node's copy of the settings may have come from an old disk, so a range
// that has counters logs their rules, and the leader goes by the later of the two. A change to the rules is acknowledged only once
// those ranges have logged it. Each leader also logs what its node has heard, which covers a change that was cut short, and an upgrade.

// counterRecord has the rules that a range has logged, or nil.
type counterRecord struct{ rules *pb.CounterRules }

func (c *counterRecord) load(value []byte) error {
	c.rules = new(pb.CounterRules)
	return pb.DecodeStored(c.rules, value)
}

// take keeps some rules, which may be nil, if they are later than its own.
func (c *counterRecord) take(w recordWriter, rules *pb.CounterRules) {
	if c.rules.Later(rules) != c.rules {
		c.rules = rules.CloneVT()
		w.set(countersKey, c.rules)
	}
}

func (c *counterRecord) split(right *counterRecord, _, toRight recordWriter) {
	right.take(toRight, c.rules)
}

// CounterRules returns those that the replica has applied, or nil.
func (r *Replica) CounterRules() *pb.CounterRules { return r.counters.rules }

// countersFor returns the counters as they bind a transaction.
func (r *Replica) countersFor(t *pb.Txn) (c keys.Counters) {
	switch heard := r.env.Window.Policy.GetSettings(); {
	case r.desc.Id == pb.MetaRange:
	case r.counters.rules.Before(heard.GetCountersRevision()):
		c = keys.CountersOf(heard)
	default:
		c = keys.CountersBy(r.counters.rules)
	}
	c.Forced = t.GetForce()
	return c
}

// logCounters answers once the range has applied some rules, or later ones.
func (r *Replica) logCounters(q *Request, rules *pb.CounterRules) (answered bool) {
	if !r.counters.rules.Before(rules.Revision) {
		return q.reply(&pb.Response{})
	}
	r.proposeCounters(rules)
	return q.wait("the rules of counters to replicate")
}

// LogHeardCounters logs the rules that the node has heard, if they are later than the range's own, or are the first to have counters here.
func (r *Replica) LogHeardCounters() {
	heard := r.env.Window.Policy.GetSettings()
	if r.lead == nil || r.desc.Id == pb.MetaRange || !heard.LogsCounters() || !r.counters.rules.Before(heard.CountersRevision) {
		return
	}
	if !keys.CountersOf(heard).Meet(r.desc.Span) && r.counters.rules == nil {
		return
	}
	if r.noticeTerm(); r.mayLog() {
		r.proposeCounters(heard.CounterRules())
	}
}

func (r *Replica) proposeCounters(rules *pb.CounterRules) {
	if !slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return !p.command.Counters.Before(rules.Revision) }) {
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Counters: rules}, nil, nil)
	}
}
