// Package txn coordinates work that spans ranges: transactions, and choosing a timestamp to read at.
//
// A transaction is coordinated by the leader of its anchor key. One of its ranges is its home, which
// takes no lock. The others are prepared, and then the home logs its writes and the decision in one entry:
//
//	other ranges   prepare ──┐                ┌──▶ resolve
//	home                     └─▶ commit ──────┤                 forget, after the deadline
//	client                                    └──▶ answer
//
// The commit timestamp is stamped at the home, above every prepare's. If the coordinator dies,
// a range with an overdue lock asks the home, which logs "aborted" unless it has decided.
//
// Each attempt at these steps is a group (queue.go, group.go). Small transactions share one, whose home is at their
// hottest key (heat.go, delegate.go). Any other is alone in its group (in_place.go).
package txn

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// maxRunning bounds the transactions that a coordinator has at once. Those that would be stuck get only half of that.
	maxRunning = 2048
	// width bounds the ranges that one task talks to at once.
	width = 256
)

// Config is what a coordinator needs from its node.
type Config struct {
	Runtime sched.Runtime
	Router  *route.Router
	Clock   *hlc.Clock
	Logger  *slog.Logger
	// Local serves a request on this node's own replica, once. It must not block.
	Local func(*pb.Request, func(*pb.Response))
	// Rounds, if set, is also told of each commit that its home has held back until it was quorum-acked. The node need not do so again.
	Rounds Rounds
	// DecideFence returns how to resolve an overdue fence, without spans. It aborts the attempt if that has no outcome.
	DecideFence func(context.Context, *pb.Lock) (*pb.Resolve, error)
	// Simulated has some narrow reads go as wide ones do.
	Simulated bool
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	cfg    Config
	rt     sched.Runtime
	router *route.Router
	clock  *hlc.Clock
	// life ends at Close.
	life  context.Context
	end   context.CancelFunc
	tasks *sched.Group

	starter  route.Starter
	queues   queues
	heat     heat
	clearing clearing
	fences   fencePushes
	cancels  cancels

	// running counts the transactions that have not been answered.
	running atomic.Int64
	// gracePeriods has one for each running attempt that is judged in place.
	gracePeriods sync.Map
	// renewals has the dates of the large transactions that are running, by tryName, and forwarded has those that run elsewhere.
	renewals, forwarded sync.Map

	// closing is held for reading to start a task, so that none starts after Close has waited for them all.
	closing sync.RWMutex
}

// New returns a node's coordinator.
func New(cfg Config) *Coordinator {
	c := &Coordinator{cfg: cfg, rt: cfg.Runtime, router: cfg.Router, clock: cfg.Clock, tasks: sched.NewGroup(cfg.Runtime)}
	c.life, c.end = c.rt.WithCancel(context.Background())
	c.queues.now, c.queues.byName = c.rt.Mono, map[string]*queue{}
	c.starter = route.Starter{Router: c.router, Life: c.life, Spawn: c.spawn}
	return c
}

// Close stops all work. The ranges finish what is left.
func (c *Coordinator) Close() {
	c.closing.Lock()
	c.end()
	c.closing.Unlock()
	c.tasks.Wait()
}

// spawn starts a task, unless the coordinator has closed.
func (c *Coordinator) spawn(task func()) (started bool) {
	c.closing.RLock()
	defer c.closing.RUnlock()
	if c.life.Err() == nil {
		c.tasks.Go(task)
		return true
	}
	return false
}

var errStopping = pb.Errorf(pb.Code_NOT_LEADER, "the node is stopping")

// Run runs a transaction whose anchor is in anchorRange, which this node leads, until a deadline in monotonic
// time. No earlier try can still commit, and earlier is the result of the one that has, if any.
// If round is not 0, it must be heard before the commit. Run never blocks.
func (c *Coordinator) Run(t *pb.Txn, anchorRange *pb.Span, earlier *pb.TxnResult, round uint64, deadline time.Duration, done func(*pb.Response)) {
	m, ok := c.admit(t, deadline, done)
	switch m.anchorRange, m.round = anchorRange, round; {
	case !ok:
	case earlier != nil:
		c.aside([]*member{m}, func() { m.answer(respond(earlier, c.complete(t, earlier, deadline))) })
	default:
		// An update that has met no contention at the keys that it reads goes as a plain transaction, if it adds to some that may be hot.
		t.Yields = t.Yields && (t.Claim != 0 || len(keys.Added(t.Then)) == 0)
		if m.alone = !isSmall(t, m.size); keys.TxnWithin(t, anchorRange) { // its range has passed it on for want of a lock
			m.alone, m.anchorRange = true, nil
		}
		if m.size >= route.LargeTxn {
			c.makeRenewable(m)
		}
		c.enqueue(m)
	}
}

// admit counts a transaction as running until it is answered. If not ok, it has been refused.
func (c *Coordinator) admit(t *pb.Txn, deadline time.Duration, done func(*pb.Response)) (m *member, ok bool) {
	m = &member{txn: t, size: t.SizeVT(), deadline: deadline, pause: time.Millisecond}
	m.allowed = lifetime + perMiB*time.Duration(m.size)/(1<<20)
	m.answer = func(response *pb.Response) {
		c.running.Add(-1)
		done(response)
	}
	var refusal string
	switch running := c.running.Add(1); {
	case running <= maxRunning/2:
	case c.router.Leaderless(keys.OfTxn(t)):
		refusal = "too many transactions are waiting for a range without a leader"
	case running > maxRunning:
		refusal = "the node is coordinating too many transactions"
	}
	if refusal != "" {
		m.answer(pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "%s", refusal)))
	}
	return m, refusal == ""
}

// until returns a context that ends at a deadline in monotonic time, or at Close.
func (c *Coordinator) until(deadline time.Duration) (context.Context, context.CancelFunc) {
	return c.rt.WithTimeout(c.life, deadline-c.rt.Mono())
}

// milliseconds returns a request's timeout.
func milliseconds(d time.Duration) uint32 { return uint32(max(1, min(d, time.Hour).Milliseconds())) }

func respond(result *pb.TxnResult, err error) *pb.Response {
	if err != nil {
		return pb.Failure(err)
	}
	return pb.TxnResponse(result)
}

// answerQuorumAcked gives a member the result that a group's home has sent.
func (c *Coordinator) answerQuorumAcked(m *member, result *pb.TxnResult) {
	if result.GetAt() > result.GetReadAt() && c.cfg.Rounds != nil {
		c.cfg.Rounds.NoteQuorumAcked(result.At)
	}
	m.answer(respond(result, nil))
}

// newID returns ids in order of time, so that the records of locks and decisions are stored next to the last ones.
func (c *Coordinator) newID() *pb.LockID {
	return &pb.LockID{High: uint64(c.clock.Now()), Low: c.rt.Uint64()}
}

// local serves a request on this node's own replica, and waits for the answer.
func (c *Coordinator) local(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	req.Clock, req.TimeoutMs = c.clock.Now(), milliseconds(c.rt.Remaining(ctx))
	response, answered := sched.Await(ctx, c.rt, func(done func(*pb.Response)) { c.cfg.Local(req, done) })
	if !answered {
		return nil, pb.Errorf(pb.Code_INTERRUPTED, "the transaction's range did not finish it in time")
	}
	if response.Error != nil {
		return nil, response.Error
	}
	return response, nil
}
