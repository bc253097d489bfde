package route

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A write that has an idempotency key, and has waited for keptAfter, keeps its place. Its caller may only have a short timeout, and
// will then send it again. If every copy began at the back of the queue, none would ever reach the front.
const keptAfter = 750 * time.Millisecond

// cancelTry follows a try that the call has stopped waiting for. The node knows the try's deadline, but not that its caller
// has left sooner. A write, or a current read across ranges, would keep its place at a busy key, ahead of those whose callers still wait.
func (c *call) cancelTry(to target) {
	if c.req.Meta || !errors.Is(c.ctx.Err(), context.Canceled) {
		return
	}
	req := c.hint(to, c.r.clock.Now())
	switch {
	case c.req.GetInstant().GetLinearizable():
		req.Op = &pb.Request_CancelInstant{CancelInstant: &pb.CancelInstant{Client: c.client, Sequence: c.sequence}}
	case c.txn != nil && (c.txn.Idempotency == nil || c.r.rt.Mono()-c.begun < keptAfter):
		req.Op = &pb.Request_CancelTxn{CancelTxn: &pb.CancelTxn{Client: c.client, Sequence: c.sequence, Anchor: slices.Clone(keys.Anchor(c.txn))}}
	default:
		return
	}
	c.r.sendHint(to, req)
}

// hint returns a request about the call, without its operation.
func (c *call) hint(to target, now int64) *pb.Request {
	return &pb.Request{Node: to.node, Cluster: c.r.dir.Cluster(), Clock: now, TimeoutMs: uint32(TryLife.Milliseconds()), User: cmp.Or(c.txn.GetUser(), c.req.User), Token: c.req.Token}
}

// sendHint sends a request once, and does not wait for the answer.
func (r *Router) sendHint(to target, req *pb.Request) {
	switch t, refusal := r.way(to, req); {
	case refusal != nil:
	case t.address == "":
		r.cfg.Local(req, r.Hear)
	default:
		r.cfg.Network.Send(t.address, req, r.Hear)
	}
}
