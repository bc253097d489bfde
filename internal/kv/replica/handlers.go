package replica

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// handler serves one kind of request on the leader, under a lease that is good up to the timestamp safe.
// It answers the request or logs its effect, or else reports that it must wait and be tried again.
type handler func(r *Replica, q *Request, safe int64) (answered bool)

// A leader that is handing over goes on serving the first kinds, and makes the second wait.
var handlersDuringHandover, changeHandlers kinds.Table[handler]

func onAnyLeader[Op any](h handler) { kinds.Set[Op](&handlersDuringHandover, h) }
func onChange[Op any](h handler)    { kinds.Set[Op](&changeHandlers, h) }

func init() {
	onAnyLeader[pb.Request_Get]((*Replica).serveGet)
	onAnyLeader[pb.Request_Page]((*Replica).readCurrent)
	onAnyLeader[pb.Request_Probe](func(r *Replica, q *Request, safe int64) bool {
		p := q.GetProbe()
		if p.Limit == nil {
			return r.probe(q, p, safe)
		}
		q.Unmark() // the answer is only a hint, so it needs no echo
		return q.reply(r.slowing.set(r, p.Spans, p.Limit))
	})
	onAnyLeader[pb.Request_Release](func(r *Replica, q *Request, _ int64) bool { return r.release(q, q.GetRelease()) })
	onAnyLeader[pb.Request_Forget](func(r *Replica, q *Request, _ int64) bool {
		q.Unmark() // the answer says nothing, so it needs no echo
		return r.txns.Forget(&q.Guard, q.GetForget())
	})

	onChange[pb.Request_Txn](func(r *Replica, q *Request, safe int64) bool {
		return r.awaitClocks(q) || r.lead.dedup.transact(q, q.GetTxn(), safe)
	})
	onChange[pb.Request_Commit]((*Replica).serveCommit)
	onChange[pb.Request_Prepare]((*Replica).servePrepare)
	onChange[pb.Request_Resolve](func(r *Replica, q *Request, _ int64) bool { return r.txns.Resolve(&q.Guard, q.GetResolve()) })
	onChange[pb.Request_Decide](func(r *Replica, q *Request, _ int64) bool { return r.txns.Decide(&q.Guard, q.GetDecide()) })
	onChange[pb.Request_Hold](func(r *Replica, q *Request, _ int64) bool { return r.hold(q, q.GetHold()) })
	onChange[pb.Request_Freeze](func(r *Replica, q *Request, _ int64) bool { return r.freeze(q, q.GetFreeze()) })
	onChange[pb.Request_LogCounters](func(r *Replica, q *Request, _ int64) bool { return r.Counting.logAsked(q, q.GetLogCounters().Rules) })
	onChange[pb.Request_Stage](func(r *Replica, q *Request, _ int64) bool { return r.stage(q, q.GetStage()) })
	onChange[pb.Request_Mend](func(r *Replica, q *Request, _ int64) bool { return r.mend(q, q.GetMend()) })
	onChange[pb.Request_Split](func(r *Replica, q *Request, _ int64) bool { return r.split(q, q.GetSplit().Key) })
}

func (r *Replica) serveGet(q *Request, safe int64) (answered bool) {
	if c := q.GetGet().GetClaim(); c != nil {
		return r.claim(q, c, safe)
	}
	return r.readCurrent(q, safe)
}

func (r *Replica) serveCommit(q *Request, safe int64) (answered bool) {
	c := q.GetCommit()
	if c.Group != nil {
		return r.txns.CommitGroup(&q.Guard, c)
	}
	if err := cmp.Or(r.lead.dedup.checkOrder(c.Txn), r.lead.dedup.checkReserved(c.Txn, c.Anchor)); err != nil {
		return q.fail(err)
	}
	return r.txns.Commit(&q.Guard, c, safe)
}

func (r *Replica) servePrepare(q *Request, safe int64) (answered bool) {
	p := q.GetPrepare()
	if p.Group == nil && p.Lock.Fence != nil {
		return r.fence(q, p)
	}
	return r.txns.Prepare(&q.Guard, p, safe)
}
