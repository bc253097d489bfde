package txn

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Forward has the leader of its receipt key run a transaction that has a caller's idempotency key. It never blocks.
//
// The try keeps its number and its date, and is not sent again once it may have arrived. Its sender retries as it would
// have here. The sender's cancel and renewals come to this node, which passes them on.
func (c *Coordinator) Forward(t *pb.Txn, deadline time.Duration, done func(*pb.Response)) {
	moved := keys.ClipTxn(t, keys.All())
	moved.Anchor, moved.AtReceiptKey = keys.ReceiptKey(t.Idempotency.Key), true
	m := &member{txn: moved, deadline: deadline, answer: done}
	forgetCancel, forgetRenewals := c.onCancel(m, func() { c.passCancel(m, moved.Anchor) }), func() {}
	if moved.SizeVT() >= route.LargeTxn {
		forgetRenewals = c.passRenewals(moved)
	}
	req := &pb.Request{TimeoutMs: milliseconds(deadline - c.rt.Mono()), Op: &pb.Request_Txn{Txn: moved}}
	c.starter.Start(req, deadline, func(response *pb.Response, err error) {
		forgetCancel()
		if forgetRenewals(); err != nil {
			done(pb.Failure(forSender(err)))
		} else {
			c.answerQuorumAcked(m, response.GetTxn())
		}
	})
}
