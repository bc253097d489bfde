package sched

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Go's own monotonic clock stops while the machine sleeps, which would stretch a lease. The kernel has one that does
// not, but Go reads it only by a system call, and a node reads the time twice for every request. A sleep moves the
// wall clock on without Go's monotonic one. So the kernel is asked only when those two have moved apart.

// leastSleep is the shortest sleep that is noticed.
const leastSleep = time.Millisecond

// monoClock is Go's monotonic clock plus the time slept. It is safe for concurrent use.
type monoClock struct {
	// read returns Go's two clocks, and ask the kernel's.
	read func() (mono, wall time.Duration)
	ask  func() time.Duration
	// ahead is how far the kernel's clock is ahead of Go's, or a little less. apart is how far the wall clock was then.
	ahead, apart atomic.Int64
}

var (
	began    = time.Now()
	realMono = newMonoClock(func() (mono, wall time.Duration) {
		now := time.Now()
		return now.Sub(began), time.Duration(now.UnixNano())
	}, askKernel)
)

func (machine) Mono() time.Duration { return realMono.now() }

func askKernel() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &ts); err != nil {
		panic("sched: reading the monotonic clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}

func newMonoClock(read func() (mono, wall time.Duration), ask func() time.Duration) *monoClock {
	c := &monoClock{read: read, ask: ask}
	mono, wall := read()
	c.catchUp(wall - mono)
	return c
}

func (c *monoClock) now() time.Duration {
	mono, wall := c.read()
	if apart := wall - mono; (apart - time.Duration(c.apart.Load())).Abs() >= leastSleep {
		c.catchUp(apart)
	}
	return mono + time.Duration(c.ahead.Load())
}

// catchUp reads Go's clock second, so that any delay between the two readings can only make ahead too small.
func (c *monoClock) catchUp(apart time.Duration) {
	kernel := c.ask()
	mono, wall := c.read()
	for old := c.ahead.Load(); int64(kernel-mono) > old && !c.ahead.CompareAndSwap(old, int64(kernel-mono)); {
		old = c.ahead.Load()
	}
	// After such a delay, the next reading tries again.
	if c.ask()-kernel < leastSleep && (wall-mono-apart).Abs() < leastSleep {
		c.apart.Store(int64(apart))
	}
}
