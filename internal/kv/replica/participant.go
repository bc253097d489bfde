package replica

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// This file connects a replica to package commit.

// WatchLocks wakes a leader whose fence is overdue. It is to be called about every second.
func (r *Replica) WatchLocks() {
	if r.lead != nil && r.locks.len() > 0 && r.txns.WatchesLocks() {
		r.env.Host.Wake(r)
	}
}

// participating is the replica as a commit.Replica.
type participating struct{ sequenced }

func (p participating) Later(f func()) { p.env.Host.Later(f) }

func (p participating) Admit(g *concurrency.Guard, a concurrency.Access) (ok, answered bool) {
	return p.admit(requestOf(g), a)
}

func (participating) Reply(g *concurrency.Guard, response *pb.Response) (answered bool) {
	return requestOf(g).reply(response)
}

func (participating) Wait(g *concurrency.Guard, why string) (answered bool) {
	return requestOf(g).wait(why)
}

func (p participating) PassOn(g *concurrency.Guard, safe int64) (answered bool) {
	return p.lead.dedup.passOn(requestOf(g), g.Txn(), safe)
}

func (p participating) RepairAwaits(l *lock) bool {
	return p.conflicts.AnyWaiter(func(w *concurrency.Guard) bool { return requestOf(w).repairAwaits(l) })
}

func (p participating) Log(c *pb.Command, g *concurrency.Guard, response *pb.Response) {
	if g == nil {
		p.log(c, nil, nil)
	} else {
		p.log(c, requestOf(g), response)
	}
}

func (p participating) LogCommit(c *pb.Command, t *pb.Txn, g *concurrency.Guard, response *pb.Response) {
	p.env.Writes++
	if p.lead.dedup.noteLogged(t); g == nil {
		p.logProposal(proposal{command: c, member: t, bound: true})
	} else {
		p.log(c, requestOf(g), response)
	}
}

func (p participating) ReadTime(g *concurrency.Guard, safe int64) (at int64, inLog bool) {
	p.env.Reads++
	if at, ok := p.readTime(requestOf(g), safe); ok && !p.lead.changedInFlight(g) {
		return at, false
	}
	return p.env.Clock.Stamp(), true
}

func (p participating) LogInert(at int64, g *concurrency.Guard, response *pb.Response) {
	p.logProposal(proposal{command: &pb.Command{Stamp: at}, request: requestOf(g), response: response, inert: true})
}

func (p participating) Logging(id *pb.LockID) bool { return p.lead.logging(id) }
func (p participating) MayLog() bool               { return p.mayLog() }

func (p participating) Decisions() *commit.Decisions { return &p.decisions.table }

func (p participating) Evaluate(g *concurrency.Guard, t *pb.Txn) (v eval.Verdict, ok, answered bool) {
	return p.lead.lookups.evaluate(requestOf(g), t)
}

func (p participating) Newest(key []byte) (*pb.Version, error) { return p.lead.lookups.newest(key) }

func (p participating) Fetch(g *concurrency.Guard, missing [][]byte) (ok, answered bool) {
	q := requestOf(g)
	if len(missing) == 0 {
		return true, false
	} else if q.lookup == nil || q.lookup.lead != p.lead {
		if q.lookup = p.lead.lookups.lookUpMissing(q, missing); q.lookup == nil {
			return false, true
		}
	}
	return q.lookup.done, !q.lookup.done && q.await(q.lookup)
}

func (p participating) Counters(t *pb.Txn) keys.Counters {
	return p.Counting.binding(t)
}

func (p participating) FitLock(g *concurrency.Guard, l *pb.Lock, v eval.Verdict) error {
	if err := p.deletions.claimRoomToDelete(l.Id, v.Taken(!l.Failed), v.Otherwise); err != nil {
		return err
	}
	unlisted, err := p.deletions.unlist(l, !v.Listed())
	requestOf(g).listed = !unlisted
	return err
}

func (participating) Unlisted(l *lock) bool { return intentOf(l).unlisted }

func (p participating) BeforeResolve(g *concurrency.Guard, res *pb.Resolve) (ok, answered bool) {
	if ok, answered = p.deletions.deleteUnlisted(requestOf(g), p.Locks().Find(res.Id), res.Outcome); ok {
		p.stageLast(res)
	}
	return ok, answered
}

func (p participating) Abandons(res *pb.Resolve) bool { return p.abandons(res) }

func (p participating) CheckTry(t *pb.Txn, anchor []byte, decides bool) error {
	check := p.checkSinceRewind
	if anchor != nil || decides {
		check = p.lead.dedup.checkOrder
	}
	err := cmp.Or(p.Eraser.refuseErasedTxn(t), check(t))
	if err == nil && anchor != nil {
		err = p.lead.dedup.checkReserved(t, anchor)
	}
	return err
}

func (p participating) CheckFrozen(t *pb.Txn, branch []*pb.Write) error {
	return p.checkFrozen(t, branch)
}

func (p participating) CheckWrite(t *pb.Txn, branch, other []*pb.Write) error {
	return cmp.Or(p.checkFrozen(t, branch, other), p.checkRoom([][]*pb.Write{branch, other}))
}
