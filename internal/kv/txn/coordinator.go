// Package txn coordinates work that spans ranges: transactions, and choosing a timestamp to read at.
//
// A transaction is coordinated by the leader of its anchor key. It prepares the other ranges, and
// then the anchor's range runs its own part and logs the decision in a single entry:
//
//	other ranges   prepare ──┐                ┌──▶ resolve
//	anchor's range           └─▶ commit ──────┤                 forget, after the deadline
//	client                                    └──▶ answer
//
// The commit timestamp is that entry's stamp, which is above every prepare's. If the coordinator
// dies, a range with an overdue lock asks the anchor, which logs "aborted" unless it has decided.
package txn

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// maxRunning bounds the transactions that a coordinator has at once.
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
	// DecideFence returns the outcome of an overdue fence's attempt, aborting it if it has none.
	DecideFence func(context.Context, *pb.Lock) (*pb.Outcome, error)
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

	running atomic.Int64
	// spared has, for each running attempt, when others may abort it.
	spared sync.Map

	// closing is held for reading to start a task, so that none starts after Close has waited for them all.
	closing sync.RWMutex
}

// New returns a node's coordinator.
func New(cfg Config) *Coordinator {
	c := &Coordinator{cfg: cfg, rt: cfg.Runtime, router: cfg.Router, clock: cfg.Clock, tasks: sched.NewGroup(cfg.Runtime)}
	c.life, c.end = c.rt.WithCancel(context.Background())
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

// Run runs a transaction whose anchor is in home, a range that this node leads, until a deadline in monotonic
// time. No earlier try can still commit, and earlier is the result of the one that has, if any. Run never blocks.
func (c *Coordinator) Run(t *pb.Txn, home *pb.Span, earlier *pb.TxnResult, deadline time.Duration, answer func(*pb.Response)) {
	if c.running.Add(1) > maxRunning {
		c.running.Add(-1)
		answer(pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "the node is coordinating too many transactions")))
		return
	}
	started := c.spawn(func() {
		defer c.running.Add(-1)
		ctx, cancel := c.rt.WithTimeout(c.life, deadline-c.rt.Mono())
		defer cancel()
		if earlier != nil {
			answer(respond(earlier, c.readSums(ctx, t, earlier)))
		} else {
			c.runAlone(ctx, t, home, answer)
		}
	})
	if !started {
		answer(pb.Failure(errStopping))
	}
}

func respond(result *pb.TxnResult, err error) *pb.Response {
	if err != nil {
		return pb.Failure(err)
	}
	return &pb.Response{Result: &pb.Response_Txn{Txn: result}}
}

// newID returns ids in order of time, so that the records of locks and decisions are stored next to the last ones.
func (c *Coordinator) newID() *pb.LockID {
	return &pb.LockID{High: uint64(c.clock.Now()), Low: c.rt.Uint64()}
}

// local serves a request on this node's own replica, and waits for the answer.
func (c *Coordinator) local(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	var response *pb.Response
	answered := c.rt.NewSignal()
	req.Clock, req.TimeoutMs = c.clock.Now(), uint32(max(1, min(c.rt.Remaining(ctx), time.Hour).Milliseconds()))
	c.cfg.Local(req, func(r *pb.Response) {
		response = r
		answered.Notify()
	})
	if !answered.Wait(ctx, sched.Forever) {
		return nil, pb.Errorf(pb.Code_INTERRUPTED, "the transaction's range did not finish it in time")
	}
	if response.Error != nil {
		return nil, response.Error
	}
	return response, nil
}
