package sched

import "context"

// Mutex is a lock that may be held while blocking, which the simulator forbids of a sync.Mutex.
type Mutex struct{ free Signal }

// NewMutex returns an unlocked mutex.
func NewMutex(rt Runtime) Mutex {
	m := Mutex{rt.NewSignal()}
	m.free.Notify()
	return m
}

// WithLock calls f while holding m. It returns ctx's error if ctx ends first.
func WithLock[T any](ctx context.Context, m Mutex, f func() (T, error)) (none T, err error) {
	if !m.free.Wait(ctx, Forever) {
		return none, ctx.Err()
	}
	defer m.free.Notify()
	return f()
}
