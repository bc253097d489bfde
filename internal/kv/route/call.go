package route

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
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

	// passes counts the tries that were to be passed on, and failed. sameNode says that the last one's node is still to be tried.
	passes   int
	sameNode bool

	timeouts, backoffs, stales int
	causes                     []cause
}

// cause is the latest reason why a target did not serve the call.
type cause struct {
	from target
	err  *pb.Error
}

func (c cause) String() string { return fmt.Sprintf("%v: %s", c.from, c.err.Message) }

func (c *call) init(ctx context.Context, r *Router, req *pb.Request) {
	c.r, c.ctx, c.txn = r, ctx, req.GetTxn()
	c.req.Op, c.req.TimeoutMs, c.req.Meta, c.req.Pinned, c.req.User = req.Op, req.TimeoutMs, req.Meta, req.Pinned, req.User
	c.req.Wide = req.Wide
	c.begin()
}

func (c *call) begin() {
	c.age, c.permits = c.r.clock.Now(), permitsOf(c.ctx)
	if c.txn != nil {
		c.begun, c.effect = c.r.rt.Mono(), kinds.EffectOfTxn(c.txn)
	} else if c.req.GetGet() == nil {
		c.other = &pb.Request{Op: c.req.Op}
		c.effect = kinds.EffectOf(c.other)
	}
	c.size = c.txn.SizeVT() + c.req.GetPrepare().SizeVT()
	c.extra = perMiB * time.Duration(c.size/LargeTxn)
	changes := c.hasEffect()
	if changes || c.txn != nil {
		c.client, c.sequence = c.r.client.Load(), c.r.sequence.Add(1)
	}
	if changes {
		c.origin = originOf(c.ctx)
	}
	if _, has := c.ctx.Deadline(); !has && c.r.cfg.Timeout > 0 && c.r.rt.Remaining(c.ctx) == sched.Forever {
		c.began = c.r.rt.Wall()
	}
}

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

// message returns the request for one try. A node may still hold the previous one, so it is never reused.
func (c *call) message(to target, timeout time.Duration) *pb.Request {
	now := c.r.clock.Now()
	var req *pb.Request
	if c.doubts == 0 {
		c.start = now
	}
	if t := c.txn; t != nil {
		m := &struct {
			req pb.Request
			op  pb.Request_Txn
			txn pb.Txn
		}{txn: pb.Txn{
			Client: c.client, Sequence: c.sequence, Attempt: c.doubts, Start: c.start, Sent: now, Age: cmp.Or(t.Age, c.ageAt(now)),
			Conditions: t.Conditions, Then: t.Then, Otherwise: t.Otherwise, Reads: t.Reads, Tag: t.Tag, Claim: t.Claim, Yields: t.Yields,
			User: t.User, Alone: t.Alone, Anchor: t.Anchor, Idempotency: t.Idempotency,
		}}
		m.op.Txn, m.req.Op, req = &m.txn, &m.op, &m.req
	} else {
		req = &pb.Request{Op: c.req.Op}
		if c.sequence != 0 {
			req.Call = &pb.Call{Client: c.client, Sequence: c.sequence, Start: c.start}
		}
	}
	req.Node, req.Cluster, req.Clock = to.node, c.r.dir.Cluster(), now
	req.TimeoutMs = uint32((timeout + time.Millisecond - 1) / time.Millisecond)
	req.Meta, req.Pinned, req.User, req.Wide = c.req.Meta, c.req.Pinned, c.req.User, c.req.Wide
	return req
}

// ageAt returns about when a transaction's call began in cluster time, given the router's clock. A client's stands still between responses.
func (c *call) ageAt(now int64) int64 {
	if heard := time.Duration(c.r.heard.Load()); heard != 0 {
		return now + (c.begun - heard).Microseconds()
	}
	return c.age
}

// reply is where one try's response lands. It is reused unless its caller left without it.
type reply struct {
	arrived sched.Signal
	resp    *pb.Response
	done    func(*pb.Response)
}

// realReplies serves all the routers of a process, so that the next call finds a reply in the processor's cache.
var realReplies = newReplies(sched.Real)

func newReplies(rt sched.Runtime) *sync.Pool {
	return &sync.Pool{New: func() any { return newReply(rt) }}
}

func newReply(rt sched.Runtime) *reply {
	p := &reply{arrived: rt.NewSignal()}
	p.done = func(resp *pb.Response) {
		p.resp = resp
		p.arrived.Notify()
	}
	return p
}

// errAbandoned is the error of a try whose caller stopped waiting.
var errAbandoned = pb.Errorf(pb.Code_INTERRUPTED, "no answer")

var errNoAddress = pb.Errorf(pb.Code_UNREACHABLE, "its address is not known")

// try sends the request once and waits for the response.
func (c *call) try(to target, timeout time.Duration) *pb.Response {
	return c.tryVia(to, target{}, timeout)
}

// tryVia is try. Unless via is zero, that node passes the request on.
func (c *call) tryVia(to, via target, timeout time.Duration) *pb.Response {
	t, refusal := c.address(to, timeout)
	if refusal != nil {
		return refusal
	}
	if via != (target{}) {
		t.address, t.mayRelay, t.req.Relay = c.r.addressOf(via), false, true
	}
	if _, times := c.r.cfg.Network.(Uploader); times && c.unbound != nil {
		defer c.rebind(c.unbind(), c.r.rt.Mono(), timeout)
	}
	p := c.r.replies.Get().(*reply)
	c.send(t, p.done)
	arrived, waited := c.await(to, via, p.arrived)
	if !arrived {
		return &pb.Response{Error: errAbandoned}
	}
	resp := p.resp
	p.resp = nil
	c.r.replies.Put(p)
	if waited > TryLife && resp.Error.GetCode() == pb.Code_STALE {
		// It may be the refusal of a late copy. The next try must not have this one's number, or it would renew both.
		resp.Error = pb.Errorf(pb.Code_INTERRUPTED, "%s", resp.Error.Message)
	}
	return c.receive(t, resp)
}

// outgoing is a try that is ready to be sent.
type outgoing struct {
	req *pb.Request
	to  target
	// address is empty for this node.
	address           string
	mayRelay, relayed bool
}

// address makes a try, or returns why none can be sent.
func (c *call) address(to target, timeout time.Duration) (t outgoing, refusal *pb.Response) {
	r, req := c.r, c.message(to, timeout)
	if c.permits != nil {
		req = c.permits.Attach(req)
	}
	if refusal := c.origin.vouch(req); refusal != nil {
		c.barred = true
		return t, &pb.Response{Error: refusal}
	}
	if t, refusal = r.way(to, req); t.address != "" && c.hasEffect() {
		req.Serial = r.serials.next(to.node)
	}
	return t, refusal
}

// way returns how a request reaches its target, or why it cannot.
func (r *Router) way(to target, req *pb.Request) (t outgoing, refusal *pb.Response) {
	if t.req, t.to = req, to; r.cfg.Local != nil && to.node == r.cfg.Self && to.node != 0 {
		return t, nil
	}
	// A snapshot is of no use to a replica that its leader cannot reach.
	t.address, t.mayRelay = r.addressOf(to), to.node != 0 && req.GetSnapshotChunk() == nil
	if t.mayRelay {
		if via := r.relayTo(to.node); via != (target{}) {
			t.address, t.relayed, req.Relay = r.addressOf(via), true, true
		}
	}
	if t.address == "" {
		return t, pb.Failure(errNoAddress)
	}
	return t, nil
}

func (c *call) send(t outgoing, done func(*pb.Response)) {
	if t.address == "" {
		c.r.cfg.Local(t.req, done)
	} else {
		c.transmit(t, done)
	}
}

// receive learns from a try's response. It blocks only after a failure.
func (c *call) receive(t outgoing, resp *pb.Response) *pb.Response {
	r := c.r
	if r.hear(resp); c.permits != nil {
		c.permits.Learn(resp)
	}
	if t.mayRelay && lostTouch(resp, t.relayed) && r.seekPath(t.to.node, c.seg) {
		return pb.Failure(pb.Errorf(resp.Error.Code, "%s, and no other node that was asked reaches it", resp.Error.Message))
	}
	return resp
}

// hear takes the time from a response.
func (r *Router) hear(resp *pb.Response) {
	// Another cluster's time must not enter this one's.
	if hello := resp.GetHello(); resp.Error.GetCode() != pb.Code_WRONG_NODE && (hello == nil || hello.Cluster == r.dir.Cluster()) {
		if r.clock.Forward(resp.Clock); resp.Clock != 0 && r.cfg.Clock == nil {
			r.heard.Store(int64(r.rt.Mono()))
		}
	}
}

func misaddressed(e *pb.Error) bool {
	return e.GetCode() == pb.Code_UNREACHABLE || e.GetCode() == pb.Code_WRONG_NODE
}

// step is what to do after a try has failed.
type step int

const (
	stop      step = iota // the error is the answer
	elsewhere             // try another node
	again                 // try the same node at once
	later                 // back off first
)

// judge learns from a failed try and decides on the next.
func (c *call) judge(from target, e *pb.Error) step {
	c.bound()
	c.note(from, e)
	c.r.dir.Learn(e.Routes...)
	if c.barred {
		return stop
	}
	switch e.Code {
	case pb.Code_NOT_LEADER, pb.Code_WRONG_RANGE, pb.Code_UNREACHABLE, pb.Code_WRONG_NODE:
		return elsewhere
	case pb.Code_INTERRUPTED, pb.Code_UNKNOWN_OUTCOME, pb.Code_UNAVAILABLE:
		c.timeouts++
		c.stales = 0 // each node refuses the first date that it sees, so only a run of refusals says that the call is too old
		if e.Code != pb.Code_UNAVAILABLE && c.hasEffect() {
			c.doubts, c.doubt = c.doubts+1, cause{from, e}
		}
		if c.req.GetCommit() != nil {
			return stop
		}
		return elsewhere
	case pb.Code_STALE:
		if c.req.GetPrepare() != nil || c.txn != nil && c.origin != nil && c.origin.FixedDate {
			return stop // the date is the transaction's, which only its sender can renew
		}
		if c.stales++; c.stales <= 3 {
			return again
		}
		if c.doubts > 0 && c.needsReceipt() {
			return stop // it is the call's start that is too old, and that can no longer move
		}
		return later
	case pb.Code_OVERLOADED:
		if c.req.GetGet().GetClaim() != nil {
			// Hundreds are ahead in the key's queue, so the short pauses would all be wasted.
			c.backoffs = max(c.backoffs, longPause)
		}
		return later
	case pb.Code_CONFLICT:
		if c.txn != nil || c.req.GetGet() != nil || c.req.GetInstant() != nil {
			return later
		}
	default:
	}
	return stop
}

// hasEffect reports whether a user must be told that the request may have been carried out.
func (c *call) hasEffect() bool { return c.effect != kinds.NoEffect }

// needsTime reports whether a transaction must hear from a node before its next try. A try that goes unanswered fixes
// the call's start at the router's clock, which stands still while it is idle, and the evidence of a try is kept only for so long.
func (c *call) needsTime() bool {
	heard := time.Duration(c.r.heard.Load())
	if c.txn == nil || c.doubts > 0 || heard == 0 {
		return false
	}
	idle := c.r.rt.Mono() - heard
	// Past TryLife the try would be refused anyway.
	return idle > TryLife || idle > receiptIdle && keys.NeedsReceipt(c.txn)
}

// needsReceipt reports whether a late try could undo what a later call has done to the cluster's records.
func (c *call) needsReceipt() bool { return c.effect == kinds.RecordChange }

func (c *call) note(from target, e *pb.Error) {
	if i := slices.IndexFunc(c.causes, func(old cause) bool { return old.from == from }); i >= 0 {
		// A last try that was cut short says less than the answer before it.
		if (e.Code == pb.Code_INTERRUPTED || e.Code == pb.Code_UNKNOWN_OUTCOME) && c.timeLeft() < lastTry {
			return
		}
		c.causes = slices.Delete(c.causes, i, i+1)
	}
	c.causes = append(c.causes[max(0, len(c.causes)+1-maxCauses):], cause{from, e})
}

// nextPause returns a jittered pause that doubles each time, up to limit.
func (c *call) nextPause(limit time.Duration) time.Duration {
	c.backoffs++
	return sched.Jitter(c.r.rt, min(firstPause<<min(c.backoffs-1, 16), limit))
}

func (c *call) backOff(limit time.Duration) { sched.Sleep(c.ctx, c.r.rt, c.nextPause(limit)) }

// fail returns the error that ends the call. A refusal of one try says nothing of an earlier one, unless it is settled.
func (c *call) fail(e *pb.Error) error {
	switch {
	case c.doubts == 0, e.Settled:
		return e
	case c.req.GetPutPin().GetNoWait() && (e.Code == pb.Code_TOO_OLD || e.Code == pb.Code_DENIED):
		return e // a reader must know why it has no pin, and one that an earlier try left expires
	case strings.Contains(e.Message, c.doubt.err.Message):
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the request may or may not have been applied: %s", e.Message)
	}
	return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the request may or may not have been applied (%v), and then: %s", c.doubt, e.Message)
}

// expire is fail for a call that has run out of time. what names whoever should have answered.
func (c *call) expire(what string) error {
	code := pb.Code_UNAVAILABLE
	var reasons []string
	for _, cause := range c.causes {
		reasons = append(reasons, cause.String())
		if cause.err.Code == pb.Code_OVERLOADED {
			code = pb.Code_OVERLOADED
		}
	}
	if len(reasons) == 0 {
		return c.fail(pb.Errorf(code, "%s did not answer in time", what))
	}
	return c.fail(pb.Errorf(code, "%s did not answer in time (%s)", what, strings.Join(reasons, "; ")))
}
