package world

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// scope is a context that ends in virtual time.
type scope struct {
	values   context.Context
	process  *Process
	parent   *scope
	deadline time.Duration // on the process's monotonic clock
	expiry   *Event
	err      error
	done     chan struct{}
	children []*scope
	waiters  []*task
}

type scopeKey struct{}

// scopeOf returns the scope that ends ctx, or nil if ctx never ends.
func scopeOf(ctx context.Context) *scope {
	if s, ok := ctx.(*scope); ok {
		return s
	}
	if ctx.Done() == nil {
		return nil
	}
	s, ok := ctx.Value(scopeKey{}).(*scope)
	if !ok || s.Done() != ctx.Done() {
		panic("world: a context was derived outside sched.Runtime")
	}
	return s
}

// WithCancel implements sched.Runtime.
func (p *Process) WithCancel(ctx context.Context) (context.Context, context.CancelFunc) {
	return p.WithTimeout(ctx, sched.Forever)
}

// WithTimeout implements sched.Runtime.
func (p *Process) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	s := &scope{values: ctx, process: p, parent: scopeOf(ctx), deadline: sched.Forever}
	if s.parent != nil {
		s.deadline, s.err = s.parent.deadline, s.parent.err
		s.parent.children = append(s.parent.children, s)
	}
	if now := p.Mono(); s.err == nil && d < s.deadline-now {
		if s.deadline = now + d; d <= 0 {
			s.err = context.DeadlineExceeded
		} else {
			s.expiry = p.After(p.trueDuration(d), func() { s.end(context.DeadlineExceeded) })
			s.expiry.timer = true
		}
	}
	return s, func() {
		s.end(context.Canceled)
		if s.parent != nil {
			remove(&s.parent.children, s)
		}
	}
}

// Remaining implements sched.Runtime.
func (p *Process) Remaining(ctx context.Context) time.Duration {
	if s := scopeOf(ctx); s != nil && s.deadline != sched.Forever {
		return s.deadline - p.Mono()
	}
	return sched.Forever
}

func (s *scope) end(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	if s.expiry != nil {
		s.expiry.Stop()
	}
	if s.done != nil {
		close(s.done)
	}
	for _, t := range s.waiters {
		t.wakeAfter(0)
	}
	for _, child := range s.children {
		child.end(err)
	}
}

func (s *scope) Err() error { return s.err }

func (s *scope) Deadline() (time.Time, bool) {
	if s.deadline == sched.Forever {
		return time.Time{}, false
	}
	return s.process.Wall().Add(s.deadline - s.process.Mono()), true
}

func (s *scope) Done() <-chan struct{} {
	if s.done == nil {
		if s.done = make(chan struct{}); s.err != nil {
			close(s.done)
		}
	}
	return s.done
}

func (s *scope) Value(key any) any {
	if key == (scopeKey{}) {
		return s
	}
	return s.values.Value(key)
}
