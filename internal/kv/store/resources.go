package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// resources is what every part of a store uses. It refers to none of those parts, and has no replica's state.
// Any task may use it, except that only the loop appends to the log and starts the lanes' workers.
type resources struct {
	cfg    Config
	rt     sched.Runtime
	sizes  sizes
	engine *mvcc.Engine
	log    *raftlog.Log
	// ctx ends when the store closes or fails.
	ctx    context.Context
	cancel context.CancelFunc
	failed atomic.Bool
	tasks  *sched.Group
	// batchLost says that the engine has refused a batch. No later one may follow it, or the engine would have a gap.
	batchLost atomic.Bool

	budget             *budget.Budget
	timings            *timings
	gets, scans, plans *lane
	// ailments are each set by one task: see health.go.
	ailments [watches]atomic.Pointer[ailment]
	// gathered is the bytes of the ranges' answers that wide requests hold.
	gathered atomic.Int64
}

// newResources leaves the files and the lanes to Open.
func newResources(cfg Config) *resources {
	rt := cfg.Runtime
	res := &resources{cfg: cfg, rt: rt, sizes: sizesFor(cfg), tasks: sched.NewGroup(rt), timings: newTimings()}
	res.ctx, res.cancel = rt.WithCancel(context.Background())
	res.budget = budget.New(res.ctx, res.sizes.budget)
	return res
}

// fail stops the store: it can no longer tell what its disk holds.
func (res *resources) fail(err error) {
	if err == nil {
		return
	}
	if res.failed.Store(true); res.ctx.Err() == nil {
		res.cancel()
		res.cfg.Fatal(err)
	}
}

// spawn runs a task that ends with the store, or after timeout.
func (res *resources) spawn(timeout time.Duration, task func(context.Context)) {
	res.tasks.Go(func() {
		ctx, cancel := res.rt.WithTimeout(res.ctx, timeout)
		defer cancel()
		task(ctx)
	})
}
