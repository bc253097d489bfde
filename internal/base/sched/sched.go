// Package sched is the only source of time, concurrency and chance for code that also runs in the simulator.
//
// Such code is written as ordinary blocking functions. In a node they are goroutines; in the simulator
// they are coroutines that a seed schedules. To keep a run repeatable it must:
//
//   - start tasks only with Runtime.Go, and block only in Signal.Wait or the helpers here;
//   - never hold a mutex while it blocks;
//   - derive contexts only with Runtime.WithTimeout and Runtime.WithCancel, and never wait on Done;
//   - never let the order of a map decide the order of its effects.
package sched

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// Forever is a timeout that never passes.
const Forever = time.Duration(math.MaxInt64)

// Runtime is the world as one process sees it.
type Runtime interface {
	// Mono reads a positive clock that never steps and that counts suspended time. Safety rests on it alone.
	Mono() time.Duration
	// Wall reads the wall clock, which may be wrong and may step either way.
	Wall() time.Time
	// Uint64 draws a random number.
	Uint64() uint64
	// Go starts a task.
	Go(task func())
	// Yield lets every other task, and whatever the network has brought, go first. Long work that nobody
	// is urgently waiting for calls it a few times a millisecond, with no mutex held.
	Yield()
	// NewSignal returns a signal that has not been notified.
	NewSignal() Signal
	// WithTimeout is context.WithTimeout on this runtime's clock.
	WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc)
	// WithCancel is context.WithCancel, for contexts that wake this runtime's signals.
	WithCancel(ctx context.Context) (context.Context, context.CancelFunc)
	// Remaining returns the time to ctx's deadline, or Forever.
	Remaining(ctx context.Context) time.Duration
}

// Signal wakes one waiting task. It remembers one notification that nobody was waiting for.
type Signal interface {
	// Notify never blocks.
	Notify()
	// Wait takes a notification. It returns false if the timeout passes or ctx ends first.
	Wait(ctx context.Context, timeout time.Duration) bool
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, rt Runtime, d time.Duration) bool {
	rt.NewSignal().Wait(ctx, d)
	return ctx.Err() == nil
}

// Jitter returns a random duration from d/2 to 3d/2.
func Jitter(rt Runtime, d time.Duration) time.Duration {
	return d/2 + time.Duration(rt.Uint64()%uint64(d+1))
}

// Parallel calls f(0) to f(n-1) on at most width tasks, one of them the caller's, and waits for all.
func Parallel(rt Runtime, n, width int, f func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			f(i)
		}
	}
	others := NewGroup(rt)
	for range min(n, width) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// FirstError is Parallel for work that may fail. The first error, which it returns, cancels the calls under way, and no more begin.
func FirstError(ctx context.Context, rt Runtime, n, width int, f func(ctx context.Context, i int) error) error {
	ctx, cancel := rt.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[error]
	Parallel(rt, n, width, func(i int) {
		if first.Load() != nil {
			return
		}
		if err := f(ctx, i); err != nil && first.CompareAndSwap(nil, &err) {
			cancel()
		}
	})
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}

// Group counts running tasks so that one owner can wait for them.
type Group struct {
	rt      Runtime
	running atomic.Int64
	idle    Signal
}

// NewGroup returns a group with no tasks.
func NewGroup(rt Runtime) *Group { return &Group{rt: rt, idle: rt.NewSignal()} }

// Go starts a task in the group.
func (g *Group) Go(task func()) {
	g.running.Add(1)
	g.rt.Go(func() {
		task()
		if g.running.Add(-1) == 0 {
			g.idle.Notify()
		}
	})
}

// Wait blocks until no task of the group is running.
func (g *Group) Wait() {
	for g.running.Load() > 0 {
		g.idle.Wait(context.Background(), Forever)
	}
}

// Await waits for work that reports its result by a callback, which may come from any task. ok is false if ctx ends first.
func Await[T any](ctx context.Context, rt Runtime, start func(done func(T))) (_ T, ok bool) {
	var result, none T
	ended := rt.NewSignal()
	start(func(r T) {
		result = r
		ended.Notify()
	})
	if !ended.Wait(ctx, Forever) {
		return none, false
	}
	return result, true
}
