package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A reading or a solving that stops halfway leaves the plan with some pages and without others. So those of a rewind never stop. Each is
// a step, which runs on a task of its own and repeats a failed request until it is answered. Every request is as of a timestamp, so a
// late answer is the same answer. Only the caller's wait ends, if its time is up or a range has long been silent:
//
//	caller   ── Advance ── error ── lifts its fences, records the setback, arms ── Resume ── Advance ──
//	step        └─ page ── page ✗ ── ✗ ──────── ✗ ───────────────────── page ── page ──┘
//
// A preview has no steps. It has a caller, who would rather hear of the trouble.

const (
	// RangePatience is how long a caller waits for a range: several elections.
	RangePatience = 20 * time.Second
	// stepPatience is how long a step does. It then gives the plan up, since other plans may be waiting for the memory.
	stepPatience = 10 * time.Minute
	// The pause before a request is repeated doubles between these.
	firstPause, longestPause = 10 * time.Millisecond, time.Second
)

var errSilent = pb.Errorf(pb.Code_UNAVAILABLE, "some ranges have not answered for %v", RangePatience)

// worth has the monotonic time at which a plan began to read, and how long it took from then until it was first solved.
type worth struct{ began, took time.Duration }

// Worth returns the time that would be lost with a plan.
func Worth(p *Plan) time.Duration { return cmp.Or(p.worth.took, p.env.Runtime.Mono()-p.worth.began) }

// steps belongs to the plan's caller. A step never touches it.
type steps struct {
	// running is the step whose end the caller has yet to see. Until then the rest of the plan is that step's.
	running *stepTask
	// failure is the error that has spoiled the plan.
	failure error
}

type stepTask struct {
	task   *sched.Group
	cancel context.CancelFunc
	// changed is notified when it ends or meets trouble.
	changed sched.Signal

	mu           sync.Mutex
	ended        bool
	err, trouble error
}

type stepKey struct{}

// stepOf returns the step that repeats the requests made under a context, or nil.
func stepOf(ctx context.Context) *stepTask {
	s, _ := ctx.Value(stepKey{}).(*stepTask)
	return s
}

// report ends the caller's wait.
func (s *stepTask) report(trouble error) {
	s.mu.Lock()
	s.trouble = trouble
	s.mu.Unlock()
	s.changed.Notify()
}

// Spoiled reports whether an error has left the plan of no more use.
func (p *steps) Spoiled() bool { return p.failure != nil }

// Resume waits for the step that a failed call has left running, if any. Until it has returned nil, only Spoiled, Account, Locate,
// Close and the methods that run a step may be called.
func (p *steps) Resume(ctx context.Context) error {
	if s := p.running; s != nil {
		s.report(nil) // the caller has heard of any earlier trouble
	}
	return p.await(ctx)
}

func (p *steps) await(ctx context.Context) error {
	for s := p.running; s != nil; s.changed.Wait(ctx, sched.Forever) {
		s.mu.Lock()
		ended, err, trouble := s.ended, s.err, s.trouble
		s.mu.Unlock()
		if ended {
			s.cancel()
			p.running = nil
			return p.judge(err)
		} else if err := cmp.Or(trouble, ctx.Err()); err != nil {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the plan is still being made: %v", err)
		}
	}
	return p.failure
}

// inStep runs some work as a step, once the last one has ended.
func inStep(ctx context.Context, p *Plan, work func(context.Context) error) error {
	if err := p.Resume(ctx); err != nil {
		return err
	} else if p.Job == 0 {
		return p.judge(work(ctx))
	}
	rt := p.env.Runtime
	s := &stepTask{task: sched.NewGroup(rt), changed: rt.NewSignal()}
	lasting, cancel := rt.WithCancel(context.WithValue(context.WithoutCancel(ctx), stepKey{}, s))
	s.cancel, p.running = cancel, s
	s.task.Go(func() {
		err := work(lasting)
		s.mu.Lock()
		s.ended, s.err = true, err
		s.mu.Unlock()
		s.changed.Notify()
	})
	return p.await(ctx)
}

// abandon ends the running step, if there is one.
func (p *steps) abandon() {
	if p.running != nil {
		p.running.cancel()
		p.running.task.Wait()
		p.running, p.failure = nil, context.Canceled
	}
}

// harmless is an error that has left the plan whole.
type harmless struct{ error }

// judge notes whether an error spoils the plan, and returns it bare.
func (p *steps) judge(err error) error {
	if h, is := errors.AsType[harmless](err); is {
		return h.error
	}
	p.failure = err
	return err
}

// repeatable runs work that may stop anywhere and be done again. Its requests are not repeated, since the next time it may need others.
func repeatable(ctx context.Context, work func(context.Context) error) error {
	err := work(context.WithValue(ctx, stepKey{}, (*stepTask)(nil)))
	// A plan that has run out of memory must give its share back.
	if err != nil && !isFinal(err) && !pb.Is(err, pb.Code_OVERLOADED) {
		return harmless{err}
	}
	return err
}

// isFinal reports whether the plan would always meet the same error.
func isFinal(err error) bool {
	final := []pb.Code{pb.Code_TOO_OLD, pb.Code_INVALID, pb.Code_LIMIT, pb.Code_REFUSED, pb.Code_NOT_FOUND}
	return errors.Is(err, ErrStale) || slices.Contains(final, pb.AsError(err).Code)
}

// repeats reports whether a request that has failed under a context is to be made again as it was.
func repeats(ctx context.Context, err error) bool {
	return err != nil && stepOf(ctx) != nil && ctx.Err() == nil && !isFinal(err) && !pb.Is(err, pb.Code_WRONG_RANGE) && !pb.Is(err, pb.Code_CONFLICT)
}

// persist makes a request, and in a step repeats it. Each try may take as long as all before it, so that slow work gets done.
func persist[T any](ctx context.Context, rt sched.Runtime, request func(context.Context) (T, error)) (T, error) {
	for began, pause := rt.Mono(), firstPause; ; pause = min(2*pause, longestPause) {
		try, cancel := rt.WithTimeout(ctx, max(RangePatience, rt.Mono()-began))
		answer, err := request(try)
		cancel()
		waited := rt.Mono() - began
		if !repeats(ctx, err) || waited >= stepPatience {
			return answer, err
		} else if waited+pause >= RangePatience {
			stepOf(ctx).report(err)
		}
		sched.Sleep(ctx, rt, sched.Jitter(rt, pause))
	}
}

// watch returns a context that ends once alive has not been called for as long as a range may take.
func (e *Env) watch(ctx context.Context) (_ context.Context, alive, stop func()) {
	ctx, cancel := e.Runtime.WithCancel(ctx)
	var heard atomic.Bool
	watcher := sched.NewGroup(e.Runtime)
	watcher.Go(func() {
		defer cancel()
		for silent := time.Duration(0); sched.Sleep(ctx, e.Runtime, RangePatience); {
			if heard.Swap(false) {
				silent = 0
			} else if silent += RangePatience; stepOf(ctx) == nil || silent >= stepPatience {
				return
			} else {
				stepOf(ctx).report(errSilent)
			}
		}
	})
	return ctx, func() { heard.Store(true) }, func() { cancel(); watcher.Wait() }
}
