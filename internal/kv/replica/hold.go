package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// holdLife bounds how long a dead reader can keep writers waiting.
const holdLife = 500 * time.Millisecond

// hold keeps writers off some keys. It lives only in the leader's memory: a reader learns from
// Release whether it lasted, and a claim is a courtesy that conditions back up.
type hold struct {
	id      lockID
	owner   uint64 // of a claim; 0 for a reader
	spans   []*pb.Span
	whole   []*pb.Span // pb.Hold.Whole
	age     int64
	since   int64 // the clock when it was granted
	expires time.Duration
	// rewind says that the range has been spared a fence. It then stops only the transactions that filter chooses.
	rewind bool
	filter *pb.Filter
}

// stops reports whether a hold that is not a claim keeps a request waiting.
func (h *hold) stops(q *Request, now int64) bool {
	t := q.txn()
	return (!h.rewind || t != nil && h.filter.Matches(t.Tag, t.User, now)) && keys.Meet(h.spans, q.written())
}

func (h *hold) describe() string {
	if h.rewind {
		return "a rewind"
	}
	return "a read across ranges"
}

func (r *Replica) hold(q *Request, h *pb.Hold) (answered bool) {
	if err := r.checkWanted(h.Id); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admit(q, access{applied: true, holding: true}); !ok {
		return answered
	}
	now := r.env.Clock.Now()
	r.addHold(hold{id: idOf(h.Id), spans: h.Spans, whole: h.Whole, age: h.Age, since: now, expires: r.now() + holdLife})
	return q.reply(&pb.Response{At: now})
}

func (r *Replica) release(q *Request, rel *pb.Release) (answered bool) {
	// A late copy of the Hold may have been granted after the first broke. It counts only if it was
	// granted by the time chosen, since then every write before it is part of the read.
	mine := func(h hold) bool { return h.owner == 0 && h.id == idOf(rel.Id) }
	held := slices.ContainsFunc(r.lead.holds, func(h hold) bool { return mine(h) && r.now() < h.expires && h.since <= rel.At })
	if bound, _ := r.group.Lease(); held && bound < rel.At {
		return q.wait("its lease to cover the time asked for")
	}
	r.env.Clock.Forward(rel.At)
	r.dropHolds(mine)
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
	if r.lead.holds = slices.DeleteFunc(r.lead.holds, drop); len(r.lead.holds) < before {
		r.stirred = true
		r.env.Host.Wake(r)
	}
}
