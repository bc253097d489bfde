package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// holdLife bounds how long a dead reader can keep writers waiting. A distant one may ask for up to maxHoldExtra more.
const holdLife, maxHoldExtra = 500 * time.Millisecond, 1500 * time.Millisecond

// hold keeps writers off some keys. It lives only in the leader's memory: a reader learns from
// Release whether it lasted, and a claim is a courtesy that conditions back up.
type hold struct {
	id      lockID
	owner   uint64 // of a claim; 0 for a reader or a rewind
	spans   []*pb.Span
	whole   []*pb.Span // pb.Hold.Whole
	age     int64
	since   int64 // the clock when it was granted
	expires time.Duration
	why     string // what a writer is told that it waits for
}

func (r *Replica) hold(q *Request, h *pb.Hold) (answered bool) {
	if err := r.checkWanted(h.Id); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admit(q, access{applied: true, holding: true}); !ok {
		return answered
	}
	now := r.env.Clock.Now()
	life := holdLife + min(time.Duration(h.ExtraMs)*time.Millisecond, maxHoldExtra)
	r.addHold(hold{id: idOf(h.Id), spans: h.Spans, whole: h.Whole, age: h.Age, since: now, expires: r.now() + life, why: "a read across ranges"})
	return q.reply(&pb.Response{At: now})
}

// held reports whether a hold still stands. A late copy of its request may have been granted after the first broke.
// That counts only if it was granted by the time chosen, since then every write before it is below that time.
func (r *Replica) held(id *pb.LockID, at int64) bool {
	return slices.ContainsFunc(r.lead.holds, func(h hold) bool { return h.is(id) && r.now() < h.expires && h.since <= at })
}

func (h *hold) is(id *pb.LockID) bool { return h.owner == 0 && h.id == idOf(id) }

func (r *Replica) dropHoldOf(id *pb.LockID) { r.dropHolds(func(h hold) bool { return h.is(id) }) }

func (r *Replica) release(q *Request, rel *pb.Release) (answered bool) {
	held := r.held(rel.Id, rel.At)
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
	r.lead.holds = append(r.lead.holds, h)
	r.env.Host.Wake(r)
}

func (r *Replica) dropHolds(drop func(hold) bool) {
	before := len(r.lead.holds)
	if r.lead.holds = slices.DeleteFunc(r.lead.holds, drop); len(r.lead.holds) < before && len(r.waiters) > 0 {
		r.stirred = true
		r.env.Host.Wake(r)
	}
}
