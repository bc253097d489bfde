package replica

import (
	"cmp"
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// fence locks this range's part of a rewind, unless the range may be spared and the rewind would change nothing in it.
func (r *Replica) fence(q *Request, p *pb.Prepare) (answered bool) {
	asked := p.Lock
	if r.lead.logging(asked.Id) {
		return q.wait("a write in flight")
	}
	if l := r.lockTable().Find(asked.Id); l != nil {
		if err := r.txns.CheckCopy(asked, l); err != nil {
			return q.fail(err)
		}
		return q.reply(fenced(p, l.Stamp, r.applied.LastWrite > max(p.Since, p.Watched)))
	}
	if err := r.txns.CheckWanted(asked.Id); err != nil {
		return q.fail(err)
	}
	if restoresState(asked.Fence.Rule) {
		if err := cmp.Or(r.checkRestored(asked.Fence.To), r.gaps.checkState(asked.Spans, asked.Fence.To)); err != nil {
			return q.fail(err)
		}
	}
	switch {
	case p.Spare.GetAt() != 0 && r.undisturbed(q, p):
		return r.letWritersGo(q, p)
	case p.Spare != nil && p.Spare.At == 0 && !r.concerns(p):
		return r.holdWriters(q, p)
	}
	r.conflicts.ReleaseOn(asked.Id, asked.Spans)
	if ok, answered := r.admit(q, concurrency.WriteAccess(nil, p.Holding)); !ok {
		return answered
	}
	l := &pb.Lock{Id: asked.Id, Stamp: r.env.Clock.Stamp(), Deadline: asked.Deadline, Age: asked.Age, Spans: asked.Spans, Fence: asked.Fence}
	if err := r.checkFence(l); err != nil {
		return q.fail(err)
	}
	r.log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, fenced(p, l.Stamp, r.applied.LastWrite > max(p.Since, p.Watched) || len(r.lead.inflight) > 0))
	return true
}

// fenced returns the answer of a range that has a fence. A rewind with a plan, or a bound, must know which ranges to read again.
// They are usually few of all, so as it confirms the others it also learns which will need the outcome.
func fenced(p *pb.Prepare, stamp int64, written bool) *pb.Response {
	response := &pb.Response{At: stamp}
	if (p.Lock.Fence.Rule.Selective() || p.Watched != 0) && (written || p.Spare.GetAt() != 0) {
		response.Result = &pb.Response_Prepare{Prepare: &pb.PrepareResult{Written: written}}
	}
	return response
}

// concerns reports whether what has been applied might give a rewind a key to change here. It may err only towards yes.
func (r *Replica) concerns(p *pb.Prepare) bool {
	switch {
	case keys.Meet(p.Spare.Concerned, p.Lock.Spans):
		return true
	case r.env.Window.Policy.MendedAt() == pb.Unmended: // a span delete that has yet to reach the range must learn what it missed
		return true
	}
	return r.Changes.writers.mayConcern(p.Lock.Fence.Rule, p.Since)
}

// holdWriters spares a range its fence. It waits as a fence would, and for writes in flight, so concerns has seen them all.
func (r *Replica) holdWriters(q *Request, p *pb.Prepare) (answered bool) {
	if ok, answered := r.admit(q, concurrency.Access{Applied: true, Holding: p.Holding}); !ok {
		return answered
	}
	r.conflicts.HoldForRewind(p.Lock)
	return q.reply(&pb.Response{})
}

// undisturbed reports whether the keys are as they were when the range was spared: its hold still stands, or else
// nothing has been written since before it was asked for, under this leader or another.
func (r *Replica) undisturbed(q *Request, p *pb.Prepare) bool {
	return r.conflicts.Held(p.Lock.Id, p.Lock.Spans, p.Spare.At) ||
		r.applied.LastWrite <= p.Spare.Began && !r.concerns(p) && r.lockTable().Below(&q.Guard, math.MaxInt64) == nil && !r.lead.changedInFlight(&q.Guard)
}

// letWritersGo promises that every later write is stamped above the rewind, and was sent after it.
func (r *Replica) letWritersGo(q *Request, p *pb.Prepare) (answered bool) {
	if bound, _ := r.group.Lease(); bound < p.Spare.At {
		return q.wait("its lease to cover the time asked for")
	}
	r.env.Clock.Forward(p.Spare.At)
	r.env.rewinds.note(p.Lock.Fence.Job, p.Spare.At, p.Lock.Spans, r.env.Clock.Now())
	r.conflicts.ReleaseOn(p.Lock.Id, p.Lock.Spans)
	return q.reply(&pb.Response{})
}
