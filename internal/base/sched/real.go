package sched

import (
	"context"
	"math/rand/v2"
	"time"
)

// Real is the runtime of goroutines and the machine's clocks.
var Real Runtime = machine{}

type machine struct{}

func (machine) Wall() time.Time   { return time.Now() }
func (machine) Uint64() uint64    { return rand.Uint64() }
func (machine) Go(task func())    { go task() }
func (machine) NewSignal() Signal { return make(channel, 1) }

func (machine) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

func (machine) WithCancel(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (machine) Remaining(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return Forever
}

type channel chan struct{}

func (c channel) Notify() {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c channel) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-c:
		return true
	default:
	}
	if timeout == Forever && ctx.Done() == nil {
		<-c
		return true
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-c:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}
