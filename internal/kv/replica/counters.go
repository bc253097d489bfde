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

// Counting is a replica's part in the rules of counters.
type Counting struct{ r *Replica }

// Rules returns those that the replica has applied, or nil.
func (ct Counting) Rules() *pb.CounterRules { return ct.r.counters.rules }

// binding returns the counters as they bind a transaction.
func (ct Counting) binding(t *pb.Txn) (c keys.Counters) {
	switch heard := ct.r.env.Window.Policy.GetSettings(); {
	case ct.r.desc.Id == pb.MetaRange:
	case ct.Rules().Before(heard.GetCountersRevision()):
		c = keys.CountersOf(heard)
	default:
		c = keys.CountersBy(ct.Rules())
	}
	c.Forced = t.GetForce()
	return c
}

// logAsked answers once the range has applied some rules, or later ones.
func (ct Counting) logAsked(q *Request, rules *pb.CounterRules) (answered bool) {
	if !ct.Rules().Before(rules.Revision) {
		return q.reply(&pb.Response{})
	}
	ct.log(rules)
	return q.wait("the rules of counters to replicate")
}

// LogHeard logs the rules that the node has heard, if they are later than the range's own, or are the first to have counters here.
func (ct Counting) LogHeard() {
	r, heard := ct.r, ct.r.env.Window.Policy.GetSettings()
	if r.lead == nil || r.desc.Id == pb.MetaRange || !heard.LogsCounters() || !ct.Rules().Before(heard.CountersRevision) {
		return
	}
	if ct.Rules() == nil && !keys.CountersOf(heard).Meet(r.desc.Span) {
		return
	}
	if r.noticeTerm(); r.mayLog() {
		ct.log(heard.CounterRules())
	}
}

func (ct Counting) log(rules *pb.CounterRules) {
	if !slices.ContainsFunc(ct.r.lead.inflight, func(p proposal) bool { return !p.command.Counters.Before(rules.Revision) }) {
		ct.r.log(&pb.Command{Stamp: ct.r.env.Clock.Stamp(), Counters: rules}, nil, nil)
	}
}
