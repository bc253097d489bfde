package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// fence locks this range's part of a rewind, unless the range may be spared and the rewind would change nothing in it.
func (r *Replica) fence(q *Request, p *pb.Prepare, safe int64) (answered bool) {
	asked := p.Lock
	if r.locking(asked.Id) {
		return q.wait("a write in flight")
	}
	if l := r.lock(asked.Id); l != nil {
		return q.reply(fenced(p, l.Stamp, r.applied.LastWrite > p.Since))
	}
	if err := r.checkWanted(asked.Id); err != nil {
		return q.fail(err)
	}
	if p.Spare != nil && !r.concerns(p) {
		if safe < p.Spare.At {
			return q.wait("earlier writes to replicate")
		}
		r.spare(p)
		return q.reply(&pb.Response{})
	}
	if ok, answered := r.admit(q, writeAccess(nil, p.Holding)); !ok {
		return answered
	}
	l := &pb.Lock{Id: asked.Id, Stamp: r.env.Clock.Stamp(), Deadline: asked.Deadline, Age: asked.Age, Spans: asked.Spans, Fence: asked.Fence}
	if err := r.checkFence(l); err != nil {
		return q.fail(err)
	}
	r.log(&pb.Command{Stamp: l.Stamp, Lock: l}, q, fenced(p, l.Stamp, r.applied.LastWrite > p.Since || len(r.lead.inflight) > 0))
	return true
}

// fenced returns the answer of a range that has a fence. Only a rewind with a plan asks whether it has been written.
func fenced(p *pb.Prepare, stamp int64, written bool) *pb.Response {
	response := &pb.Response{At: stamp}
	if written && p.Lock.Fence.Rule.Selective() {
		response.Result = &pb.Response_Prepare{Prepare: &pb.PrepareResult{Stamp: stamp}}
	}
	return response
}

// watched returns a filter for the writes that could give a rewind work in a range where it has none so far. A write that
// a filter does not choose matters only beside one that it does, unless dependents are discarded. To an undo none matters.
func watched(rule *pb.Rule) (f *pb.Filter, some bool) {
	if rule.GetDependents() == pb.Rule_UNDO {
		return nil, true
	}
	return rule.GetFilter(), rule.GetUndoes() == 0
}

// concerns reports whether a rewind might change a key here if it committed at the timestamp proposed, as far as
// what has been applied shows. It may err only towards yes.
func (r *Replica) concerns(p *pb.Prepare) bool {
	filter, some := watched(p.Lock.Fence.Rule)
	pending := func(l *lock) bool {
		chosen := func(t *pb.Txn) bool { return some && filter.Matches(t.Tag, t.User, l.Stamp) }
		return l.Stamp < p.Spare.At && keys.Meet(l.exclusive, p.Lock.Spans) && (l.Fence != nil || slices.ContainsFunc(transactions(l.Lock), chosen))
	}
	switch {
	case keys.Meet(p.Spare.Concerned, p.Lock.Spans), slices.ContainsFunc(r.locks, pending):
		return true
	case r.applied.LastWrite <= p.Since:
		return false
	}
	return !r.changes.Recalls(p.Since) || r.changes.erased > p.Since || some && r.changes.Chooses(filter, p.Since)
}

// spare keeps off the writes that would concern a rewind, until its outcome or for a hold's life. No answer depends on that.
func (r *Replica) spare(p *pb.Prepare) {
	filter, some := watched(p.Lock.Fence.Rule)
	if !some {
		return
	}
	r.env.rewinds.note(p.Lock.Fence.Job, p.Spare.At, p.Lock.Spans, filter, r.env.Clock.Now())
	if id := idOf(p.Lock.Id); !slices.ContainsFunc(r.lead.holds, func(h hold) bool { return h.id == id }) {
		r.addHold(hold{id: id, spans: p.Lock.Spans, age: p.Lock.Age, expires: r.now() + holdLife, rewind: true, filter: filter})
	}
}
