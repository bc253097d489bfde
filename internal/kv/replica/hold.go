package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

func (r *Replica) hold(q *Request, h *pb.Hold) (answered bool) {
	if err := r.txns.CheckWanted(h.Id); err != nil {
		return q.fail(err)
	}
	if ok, answered := r.admit(q, concurrency.Access{Applied: true, Holding: true}); !ok {
		return answered
	}
	return q.reply(&pb.Response{At: r.conflicts.HoldForRead(h)})
}

func (r *Replica) release(q *Request, rel *pb.Release) (answered bool) {
	held := r.conflicts.Held(rel.Id, rel.Spans, rel.At)
	if bound, _ := r.group.Lease(); held && bound < rel.At {
		return q.wait("its lease to cover the time asked for")
	}
	r.env.Clock.Forward(rel.At)
	r.conflicts.Release(rel.Id)
	if !held {
		r.conflicts.TurnAway(rel.Id)
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "the read's hold on range %d was broken", r.desc.Id))
	}
	return q.reply(&pb.Response{})
}
