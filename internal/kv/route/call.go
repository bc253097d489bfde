package route

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// tryTimeout bounds one try, so that a stuck replica is left. It doubles after each try that ran
	// out, a few times, so that honest slow work gets done in the end.
	tryTimeout   = 3 * time.Second
	maxDoublings = 3
	// longTry bounds a try of an operation that is meant to take long.
	longTry = 10 * time.Minute
	// ConnectShare is the time to allow for each of many nodes to which a connection may have to be made.
	ConnectShare = 4 * time.Millisecond
	// lastTry is the most time that a write gives up unused; see reserve.
	lastTry = 150 * time.Millisecond

	// receiptIdle is the most of a receipt's life that an idle client may lose.
	receiptIdle = time.Second

	// perMiB is added to both for a large write, which queues for a node's memory and is slow to carry.
	perMiB = 2 * time.Second

	firstPause = 2 * time.Millisecond
	maxPause   = 500 * time.Millisecond
	// longPause is the number of doublings that take a pause to a quarter of a second.
	longPause = 7
	// maxCauses bounds the nodes named in one error.
	maxCauses = 5
)

// target is a node by its id, or an address whose node is not known.
type target struct {
	node    uint32
	address string
}

func (t target) String() string {
	if t.node != 0 {
		return fmt.Sprintf("node %d", t.node)
	}
	return t.address
}

// call is one request and its tries. It lives on the caller's stack, and a first try that succeeds
// costs no timer, no context and no lock.
type call struct {
	r   *Router
	ctx context.Context
	// req is the pattern for each try. If txn is set, it is the operation.
	req pb.Request
	txn *pb.Txn
	// other has the operation unless it is a get or a transaction. Passing req itself to the table of kinds would move every call to the heap.
	other  *pb.Request
	effect kinds.Effect
	// origin is set if the call is a change that a node makes for someone else, and barred once that has refused a try.
	origin *Origin
	barred bool
	// permits is nil unless the context has them.
	permits Permits
	// seg has the call's range, if it has one.
	seg segment
	// began is set while the router's own timeout applies and is not yet part of ctx.
	began  time.Time
	cancel context.CancelFunc
	// unbound is ctx as it was without that timeout, once it is part of it.
	unbound context.Context
	// age is the router's clock when the call began. It keeps the call's place in a throttle's queue from try to try.
	age int64
	// begun is the same moment on the monotonic clock, for a transaction.
	begun time.Duration
	// budget is the time that the call had at its start.
	budget time.Duration
	// size is the bytes that the call writes, and extra the time that a try needs for them.
	size  int
	extra time.Duration

	// client, sequence and start identify a transaction, or a change to the cluster's records, across its tries.
	client, sequence uint64
	start            int64
	// doubts counts the tries that may have had an effect, and doubt is the latest.
	doubts uint32
	doubt  cause
	// corrected is set if the last try was refused for its clock or its date.
	corrected correction

	timeouts, backoffs, stales int
	causes                     []cause
	// metGateway says that the last answer of a round, even a refusal, came through one.
	metGateway bool
	// job is set if the call is for a preview, a rewind or a freeze.
	job *jobCall
}

// cause is the latest reason why a target did not serve the call.
type cause struct {
	from target
	err  *pb.Error
}

func (c cause) String() string { return fmt.Sprintf("%v: %s", c.from, c.err.Message) }

func (c *call) init(ctx context.Context, r *Router, req *pb.Request) {
	if c.r, c.ctx = r, ctx; !req.GetTxn().GetAtReceiptKey() {
		c.txn = req.GetTxn()
	}
	c.req.Op, c.req.TimeoutMs, c.req.Meta, c.req.Pinned, c.req.User = req.Op, req.TimeoutMs, req.Meta, req.Pinned, req.User
	c.req.Wide = req.Wide
	c.begin()
}

func (c *call) begin() {
	c.age, c.permits = c.r.clock.Now(), permitsOf(c.ctx)
	attributionOf(c.ctx).stamp(&c.req)
	if c.r.cfg.Local != nil && c.req.User == "" {
		c.req.User, _ = c.ctx.Value(userKey{}).(string)
	}
	if c.txn != nil {
		c.begun, c.effect = c.r.rt.Mono(), kinds.EffectOfTxn(c.txn)
	} else if c.req.GetGet() == nil {
		if c.other == nil {
			c.other = &pb.Request{Op: c.req.Op}
		}
		c.effect = kinds.EffectOf(c.other)
	}
	c.size = c.txn.SizeVT() + c.req.GetPrepare().SizeVT()
	c.extra = perMiB * time.Duration(c.size/LargeTxn)
	changes := c.hasEffect()
	if changes || c.txn != nil || c.req.GetInstant().GetLinearizable() {
		c.client, c.sequence = c.r.client.Load(), c.r.sequence.Add(1)
	}
	if changes {
		c.origin = originOf(c.ctx)
	}
	if _, has := c.ctx.Deadline(); !has && c.r.cfg.Timeout > 0 && c.r.rt.Remaining(c.ctx) == sched.Forever {
		c.began = c.r.rt.Wall()
	}
}

// forwards reports whether the call carries one try of another sender's transaction, whose number and date it must keep.
func (c *call) forwards() bool { return c.req.GetTxn().GetAtReceiptKey() }

// bound puts the router's timeout into ctx. The network times the first try, so this is put off until
// the call has to wait for anything else. A wall clock that steps can shift it by one try at most.
func (c *call) bound() {
	if !c.began.IsZero() {
		spent := min(max(c.r.rt.Wall().Sub(c.began), 0), c.tryLimit())
		c.unbound = c.ctx
		c.ctx, c.cancel = c.r.rt.WithTimeout(c.ctx, c.r.cfg.Timeout-spent)
		c.began = time.Time{}
	}
}

func (c *call) end() {
	if c.cancel != nil {
		c.cancel()
	}
}

// timeLeft returns how long the next try may take, or 0 if it is too late for one.
func (c *call) timeLeft() time.Duration {
	if c.ctx.Err() != nil {
		return 0
	}
	left := c.r.cfg.Timeout
	if c.began.IsZero() {
		left = c.r.rt.Remaining(c.ctx)
	}
	if c.budget = max(c.budget, left); left < c.reserve() {
		return 0
	}
	return min(left, c.tryLimit())
}

// reserve returns the least time worth giving to the retry of a change. A try that time runs out on
// turns a sure "nothing was written" into "outcome unknown".
func (c *call) reserve() time.Duration {
	if c.doubts > 0 || c.timeouts+c.backoffs == 0 || !c.hasEffect() {
		return 0
	}
	return min(c.budget/8, lastTry+c.extra)
}

func (c *call) tryLimit() time.Duration {
	switch {
	case c.req.TimeoutMs != 0:
		return time.Duration(c.req.TimeoutMs) * time.Millisecond
	case c.other == nil:
	case kinds.DurationOf(c.other) == kinds.Long:
		return longTry
	case kinds.DurationOf(c.other) == kinds.AsksEveryNode:
		// The node may have to connect to every other. Leaving it for a second would start that again.
		return tryTimeout<<min(c.timeouts, maxDoublings) + 2*ConnectShare*time.Duration(len(*c.r.dir.nodes.Load()))
	}
	return (tryTimeout + c.extra) << min(c.timeouts, maxDoublings)
}
