package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

func init() { onAnyLeader[pb.Request_CancelTxn]((*Replica).cancelTxn) }

// cancelTxn ends the wait of a user's transaction by bringing its deadline forward. That allows nothing that a
// shorter timeout would not.
func (r *Replica) cancelTxn(q *Request, _ int64) (answered bool) {
	c := q.GetCancelTxn()
	cancel := func(w *concurrency.Guard) bool {
		t := w.GetTxn()
		chosen := t != nil && t.Client == c.GetClient() && t.Sequence == c.GetSequence() && t.User == q.User
		if chosen {
			w.Deadline = min(w.Deadline, r.now())
		}
		return chosen
	}
	r.conflicts.Unblock(cancel)
	r.slowing.eachWaiting(func(w *Request) { cancel(&w.Guard) })
	return q.reply(&pb.Response{})
}
