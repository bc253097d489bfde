// Package turn is a lock that may be held while blocking, which the simulator forbids of a mutex.
package turn

import (
	"context"

	"github.com/ebbkv/ebb/internal/sched"
)

// Turn is held by at most one task at a time.
type Turn struct{ free sched.Signal }

// New returns a turn that nobody has.
func New(rt sched.Runtime) Turn {
	t := Turn{rt.NewSignal()}
	t.free.Notify()
	return t
}

// Take calls f when no other task has the turn. It returns ctx's error if ctx ends first.
func Take[T any](ctx context.Context, t Turn, f func() (T, error)) (none T, err error) {
	if !t.free.Wait(ctx, sched.Forever) {
		return none, ctx.Err()
	}
	defer t.free.Notify()
	return f()
}
