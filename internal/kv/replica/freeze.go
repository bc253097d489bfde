package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A freeze goes through the range's log, so every later leader enforces it, whatever it has heard from
// the meta range. Copies of one freeze may arrive in any order and any number of times: merging them
// takes the latest expiry, and a release wins.

// freeze logs a freeze or its release. It answers once no write that the freeze chooses can still
// commit, with a timestamp at or above all those that did.
func (r *Replica) freeze(q *Request, asked *pb.Freeze) (answered bool) {
	_, passed := r.expiry(asked)
	if (asked.Expires > r.applied.Stamp || !passed) && !subsumes(r.freezes.find(asked), asked) {
		if !slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return subsumes(p.command.Freeze, asked) }) {
			r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Freeze: asked.Part(asked.Spans)}, nil, nil)
		}
		return q.wait("the freeze to replicate")
	}
	if !r.freezes.find(asked).GetReleased() && r.mayStillCommit(asked) {
		return q.wait("writes that began before the freeze")
	}
	return q.reply(&pb.Response{At: r.applied.Stamp})
}

// subsumes reports whether merging b into a would change nothing.
func subsumes(a, b *pb.Freeze) bool {
	return sameFreeze(a, b) && a.Expires >= b.Expires && (a.Released || !b.Released) && len(keys.Subtract(b.Spans, a.Spans)) == 0
}

func sameFreeze(a, b *pb.Freeze) bool { return a.GetAdded() == b.Added && a.GetName() == b.Name }

// mayStillCommit reports whether a write that f chooses was admitted before f applied, and is prepared or in flight.
// That holds even if f has expired on its way here. Writes admitted since then are no concern of its.
func (r *Replica) mayStillCommit(f *pb.Freeze) bool {
	prepared := func(l *lock) bool { return !r.stranded(l) && choosesLock(f, l.Lock) }
	return r.lockTable().Contains(prepared) ||
		slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
			if l := p.command.Lock; l != nil {
				return choosesLock(f, l)
			}
			return p.txn() != nil && p.command.Stamp < f.Expires && choosesTxn(f, p.txn())
		})
}

func choosesTxn(f *pb.Freeze, t *pb.Txn) bool {
	return frozenWrite(f, t, t.GetThen(), t.GetOtherwise()) != nil
}

func choosesLock(f *pb.Freeze, l *pb.Lock) bool {
	return l.Stamp < f.Expires && slices.ContainsFunc(transactions(l), func(t *pb.Txn) bool { return choosesTxn(f, t) })
}

// checkFrozen refuses a transaction if a freeze chooses a write in any of the branches that it may take.
// No other command may be applied between this check and the logging of those writes or their lock.
func (r *Replica) checkFrozen(t *pb.Txn, branches ...[]*pb.Write) error {
	for _, f := range r.freezes {
		until, passed := r.expiry(f)
		if f.Released || passed {
			continue
		}
		if w := frozenWrite(f, t, branches...); w != nil && until <= r.env.Clock.Now() {
			return pb.Errorf(pb.Code_UNAVAILABLE, "node %d has yet to hear from the meta range whether the freeze %q has expired", r.env.Node, f.Name)
		} else if w != nil {
			return pb.Errorf(pb.Code_FROZEN, "the freeze %q refuses this write to %s until %s, or until it is released",
				f.Name, keys.Format(keys.OfWrite(w)), hlc.Format(until))
		}
	}
	return nil
}

// frozenWrite returns the first of a transaction's writes that f chooses, or nil.
func frozenWrite(f *pb.Freeze, t *pb.Txn, branches ...[]*pb.Write) *pb.Write {
	if !f.Filter.Matches(t.GetTag(), t.GetUser(), 0) {
		return nil
	}
	for _, writes := range branches {
		for _, w := range writes {
			if keys.Meet(f.Spans, []*pb.Span{keys.OfWrite(w)}) {
				return w
			}
		}
	}
	return nil
}

// repairAwaits reports whether a request is a freeze, or the arming of a rewind, that must see a lock end.
func (q *Request) repairAwaits(l *lock) bool {
	if f := q.GetFreeze(); f != nil {
		return !f.Released && choosesLock(f, l.Lock)
	}
	return q.GetProbe().GetArm() != 0 && keys.Meet(q.Keys(), l.Spans)
}
