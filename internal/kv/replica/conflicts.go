package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// This file connects a replica to package concurrency.

// admit reports whether a request may go ahead now. If not, it waits, or has given way and so been answered.
func (r *Replica) admit(q *Request, a concurrency.Access) (ok, answered bool) {
	switch ok, givesWay := r.conflicts.Sequence(&q.Guard, a); {
	case ok:
		return true, false
	case givesWay:
		return false, q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d is waiting for %s", r.desc.Id, q.Why))
	}
	return false, q.wait(q.Why)
}

func (q *Request) awaitLock(l *lock) (answered bool) {
	return q.wait(q.by.conflicts.AwaitLock(&q.Guard, l))
}

// free lets writers past a transaction's lock as its first resolve is logged. It returns the lock, or nil if they must wait for it to go.
func (r *Replica) free(id *pb.LockID) *lock {
	l := r.lockTable().Find(id)
	if l == nil || l.Fence != nil || slices.ContainsFunc(r.lead.inflight, func(p proposal) bool {
		return p.command.Resolve != nil && concurrency.IDOf(p.command.Resolve.Id) == concurrency.IDOf(id)
	}) {
		return nil
	}
	r.conflicts.Free(l)
	return l
}

// sequenced is the replica as a concurrency.Replica.
type sequenced struct{ *Replica }

func (s sequenced) Now() time.Duration            { return s.now() }
func (s sequenced) Timestamp() int64              { return s.env.Clock.Now() }
func (s sequenced) Wake()                         { s.env.Host.Wake(s.Replica) }
func (s sequenced) Locks() *concurrency.LockTable { return s.lockTable() }

func (s sequenced) InFlight(g *concurrency.Guard, writes bool) bool {
	for i := 0; i < len(s.lead.inflight) && (writes || s.lead.preparing > 0); i++ {
		if p := &s.lead.inflight[i]; p.takes != nil && p.takes.Blocks(g) || writes && p.changes(g) {
			return true
		}
	}
	return false
}

func (s sequenced) UnderWay(work any, stamp int64) bool {
	l, _ := work.(*lookup)
	return l != nil && !l.done && l.lead == s.lead || len(s.lead.inflight) > 0 && s.lead.inflight[0].command.Stamp <= stamp
}

func (s sequenced) Serve(g *concurrency.Guard) (answered bool) { return s.serve(requestOf(g)) }

func (s sequenced) TimeOut(g *concurrency.Guard) {
	requestOf(g).fail(pb.Errorf(pb.Code_UNAVAILABLE, "range %d is waiting for %s", s.desc.Id, g.Why))
}

func requestOf(g *concurrency.Guard) *Request { return g.Owner.(*Request) } //nolint:forcetypeassert // Submit has set it
