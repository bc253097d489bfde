package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// holdLife bounds how long a dead reader can keep writers waiting. A distant one may ask for up to maxHoldExtra more.
const holdLife, maxHoldExtra = 500 * time.Millisecond, 1500 * time.Millisecond

func (r *Replica) hold(q *Request, h *pb.Hold) (answered bool) {
	if err := r.checkWanted(h.Id); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admit(q, access{applied: true, holding: true}); !ok {
		return answered
	}
	now := r.env.Clock.Now()
	// The read's other ranges may be waiting for locks as slow as this one's.
	life := holdLife + min(time.Duration(h.ExtraMs)*time.Millisecond+max(2*r.lead.lockTimes.usual()-stuckAfter, 0), maxHoldExtra)
	r.addHold(hold{id: idOf(h.Id), spans: h.Spans, whole: h.Whole, age: h.Age, since: now, expires: r.now() + life, why: "a read across ranges"})
	return q.reply(&pb.Response{At: now})
}

func (r *Replica) dropHoldOf(id *pb.LockID) { r.dropHolds(func(h hold) bool { return h.is(id) }) }

// dropHoldOn leaves an attempt's holds on other keys. It has several in a range that a recovery has made of several.
func (r *Replica) dropHoldOn(id *pb.LockID, spans []*pb.Span) {
	r.dropHolds(func(h hold) bool { return h.is(id) && keys.Meet(h.spans, spans) })
}

func (r *Replica) release(q *Request, rel *pb.Release) (answered bool) {
	held := r.lead.holds.held(rel.Id, rel.Spans, rel.At, r.now())
	if bound, _ := r.group.Lease(); held && bound < rel.At {
		return q.wait("its lease to cover the time asked for")
	}
	r.env.Clock.Forward(rel.At)
	r.dropHoldOf(rel.Id)
	if !held {
		r.turnAway(rel.Id)
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "the read's hold on range %d was broken", r.desc.Id))
	}
	return q.reply(&pb.Response{})
}

func (r *Replica) addHold(h hold) {
	r.lead.holds.add(h)
	r.env.Host.Wake(r)
}

func (r *Replica) dropHolds(chosen func(hold) bool) {
	if r.lead.holds.drop(chosen) && r.queue.len() > 0 {
		r.retrySoon()
	}
}
