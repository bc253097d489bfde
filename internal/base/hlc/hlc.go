// Package hlc is a node's hybrid logical clock. A timestamp is an int64 of Unix microseconds.
//
// The clock has two layers. Physical time is the monotonic clock plus a base, so it never steps
// back. The timestamp is the highest of physical time and everything the node has seen or issued.
//
// No single wall clock is ever read into either. Physical time rises to any neighbour's, which
// keeps the cluster within a network delay of itself, and it is steered towards the time that
// most wall clocks agree on. Wall clocks thus give timestamps their meaning, never their safety.
package hlc

import (
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// MaxOffset is the furthest, in microseconds, that a time named by a client can drag a clock
// ahead of physical time.
const MaxOffset = 250_000

// slewShare: physical time that is ahead of the wall clocks runs slower by one part in this many.
const slewShare = 20

// Clock is safe for concurrent use, but only one task may call Lift, Steer and Tick.
type Clock struct {
	rt       sched.Runtime
	base     int64
	physical atomic.Int64
	last     atomic.Int64
}

// New returns a clock that knows no time until Lift or Steer gives it one.
func New(rt sched.Runtime) *Clock {
	return &Clock{rt: rt, base: -rt.Mono().Microseconds()}
}

// Tick reads the monotonic clock and advances physical time to it. Between ticks physical time
// stands still, so one reading serves a whole batch of requests.
func (c *Clock) Tick() time.Duration {
	mono := c.rt.Mono()
	c.setPhysical(mono.Microseconds() + c.base)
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

// Now returns the highest timestamp seen. Every later Stamp is above it.
func (c *Clock) Now() int64 { return c.last.Load() }

// Stamp issues a new timestamp.
func (c *Clock) Stamp() int64 { return c.last.Add(1) }

// Forward moves the clock to a timestamp that came from another node.
func (c *Clock) Forward(t int64) {
	for last := c.last.Load(); t > last && !c.last.CompareAndSwap(last, t); last = c.last.Load() {
	}
}

// Observe moves the clock to a timestamp that a client named, unless that is more than MaxOffset
// ahead of physical time. It reports whether the clock is now at or past t.
func (c *Clock) Observe(t int64) bool {
	if t > c.Now() {
		if t > c.Physical()+MaxOffset {
			return false
		}
		c.Forward(t)
	}
	return true
}

// Lift raises physical time to one that a neighbour, or this node before a restart, has reached.
func (c *Clock) Lift(physical int64) {
	if ahead := physical - c.Physical(); ahead > 0 {
		c.base += ahead
		c.setPhysical(physical)
	}
}

// Steer corrects physical time after elapsed has passed. offsets holds wall minus physical time for
// the nodes heard from, this one included, out of a neighbourhood of size nodes. Time steps forward
// as far as a majority of them is ahead, and slows while a majority is behind.
func (c *Clock) Steer(offsets []int64, size int, elapsed time.Duration) {
	majority := size/2 + 1
	if len(offsets) < majority {
		return
	}
	slices.Sort(offsets)
	if ahead := offsets[len(offsets)-majority]; ahead > 0 {
		c.Lift(c.Physical() + ahead)
	} else if behind := -offsets[majority-1]; behind > 0 {
		c.base -= min(behind, elapsed.Microseconds()/slewShare)
	}
}

// Format shows a timestamp in a message, as a number and as an instant.
func Format(t int64) string {
	return strconv.FormatInt(t, 10) + " (" + time.UnixMicro(t).UTC().Format("2006-01-02 15:04:05.000000") + " UTC)"
}
