// Package hlc is a node's hybrid logical clock. A timestamp is an int64 of Unix microseconds.
//
// The clock has two layers. Physical time is the monotonic clock plus a base, so it never steps
// back. The timestamp is the highest of physical time and everything the node has seen or issued.
//
// No single wall clock is ever read into either. Physical time rises to any neighbour's, which
// keeps the cluster within a network delay of itself. The wall clocks of the whole cluster set it
// after a full stop, and from then on can only make it run a little faster or slower (walls.go).
// They thus give timestamps their meaning, never their safety.
package hlc

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// MaxOffset is the furthest, in microseconds, that the clock of a request's sender can drag a clock
// ahead of physical time.
const MaxOffset = 250_000

// SlewShare says how physical time is corrected: it runs faster or slower by one part in this many.
const SlewShare = 20

// Clock is safe for concurrent use.
type Clock struct {
	rt       sched.Runtime
	physical atomic.Int64
	last     atomic.Int64
	setAt    atomic.Int64

	mu sync.Mutex
	// Physical time is base plus the monotonic clock, which read ticked at the last tick.
	base, ticked int64
	// slew is the correction still to be made. The time up to slewed has had its share.
	slew, slewed int64
}

// New returns a clock that knows no time until Set gives it one.
func New(rt sched.Runtime) *Clock {
	mono := rt.Mono().Microseconds()
	return &Clock{rt: rt, base: -mono, ticked: mono}
}

// Tick reads the monotonic clock and advances physical time to it. Between ticks physical time
// stands still, so one reading serves a whole batch of requests.
func (c *Clock) Tick() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	mono := c.rt.Mono()
	c.ticked = mono.Microseconds()
	if c.slew != 0 {
		most := (c.ticked - c.slewed) / SlewShare
		by := min(max(c.slew, -most), most)
		c.base, c.slew, c.slewed = c.base+by, c.slew-by, c.slewed+most*SlewShare
	}
	c.setPhysical(c.ticked + c.base)
	return mono
}

func (c *Clock) setPhysical(t int64) {
	if t > c.physical.Load() {
		c.physical.Store(t)
		c.Forward(t)
	}
}

// Physical returns physical time as of the last tick.
func (c *Clock) Physical() int64 { return c.physical.Load() }

// Read returns physical time as of now.
func (c *Clock) Read() int64 {
	c.Tick()
	return c.Physical()
}

// Now returns the highest timestamp seen. Every later Stamp is above it.
func (c *Clock) Now() int64 { return c.last.Load() }

// Stamp issues a new timestamp.
func (c *Clock) Stamp() int64 { return c.last.Add(1) }

// Forward moves the clock to a timestamp that came from another node.
func (c *Clock) Forward(t int64) {
	for last := c.last.Load(); t > last && !c.last.CompareAndSwap(last, t); last = c.last.Load() {
	}
}

// Observe moves the clock to a timestamp that a request's sender has seen, unless that is more than
// MaxOffset ahead of physical time. It reports whether the clock is now at or past t.
func (c *Clock) Observe(t int64) bool {
	if t > c.Now() {
		if t > c.Physical()+MaxOffset {
			return false
		}
		c.Forward(t)
	}
	return true
}

// Await waits for a time that a user has named, if it is at most MaxOffset away, and reports whether
// it has come. Moving the clock there would stamp this node's writes after others' later ones.
func (c *Clock) Await(ctx context.Context, t int64) bool {
	for c.Tick(); t > c.Now(); c.Tick() {
		early := t - c.Physical()
		if early > MaxOffset || !sched.Sleep(ctx, c.rt, time.Duration(early)*time.Microsecond) {
			return false
		}
	}
	return true
}

// Lift raises physical time to one that a neighbour, or this node before a restart, has reached.
func (c *Clock) Lift(physical int64) {
	if physical <= c.Physical() {
		return
	}
	c.Tick() // or the time since the last tick would be counted on top
	c.mu.Lock()
	defer c.mu.Unlock()
	if ahead := physical - (c.ticked + c.base); ahead > 0 {
		c.base += ahead
		c.slew = min(c.slew, max(0, c.slew-ahead))
		c.setPhysical(physical)
	}
}

// Set is Lift to a time that is known to be the cluster's present one.
func (c *Clock) Set(physical int64) {
	c.Lift(physical)
	c.setAt.CompareAndSwap(0, max(c.Physical(), 1))
}

// IsSet reports whether physical time names the present. Until it does, it is only known to be
// above what came before a restart, and nothing may be stamped.
func (c *Clock) IsSet() bool { return c.SetAt() != 0 }

// SetAt returns physical time as the first call of Set left it, or 0 before that.
func (c *Clock) SetAt() int64 { return c.setAt.Load() }

// Slew has physical time gain on the monotonic clock, or with a negative number lose, gradually.
// It replaces what is left of an earlier call.
func (c *Clock) Slew(by int64) {
	c.Tick()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slew, c.slewed = by, c.ticked
}

// Format shows a timestamp in a message, as a number and as an instant.
func Format(t int64) string {
	return strconv.FormatInt(t, 10) + " (" + time.UnixMicro(t).UTC().Format("2006-01-02 15:04:05.000000") + " UTC)"
}
