package hlc

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

const start = int64(1e15)

type manual struct {
	sched.Runtime
	mono time.Duration
}

func (m *manual) Mono() time.Duration { return m.mono }

func started() (*Clock, *manual) {
	rt := &manual{mono: time.Hour}
	c := New(rt)
	c.Lift(start)
	return c, rt
}

func TestSlewingIsGradualAndEnds(t *testing.T) {
	for _, by := range []int64{100_000, -100_000} {
		c, rt := started()
		c.Slew(by)
		for _, want := range []int64{1e6 + by/2, 2e6 + by, 3e6 + by} {
			for range 100_000 { // ticks too short for a whole microsecond of correction
				rt.mono += 10 * time.Microsecond
				c.Tick()
			}
			if got := c.Physical() - start; got != want {
				t.Fatalf("slewing by %d, time moved %d µs, want %d", by, got, want)
			}
		}
	}
}

func TestLiftCountsTowardsASlew(t *testing.T) {
	c, rt := started()
	c.Slew(100_000)
	c.Lift(start + 80_000)
	rt.mono += 10 * time.Second
	if got := c.Read() - start; got != 10_100_000 {
		t.Fatalf("time moved %d µs", got)
	}
}

func TestClientCannotDragTheClockFar(t *testing.T) {
	c, _ := started()
	if !c.Observe(start+MaxOffset) || c.Observe(start+MaxOffset+1) || c.Now() != start+MaxOffset {
		t.Fatalf("the clock is %d µs ahead", c.Now()-start)
	}
}

func TestStampsRiseAboveAllThatWasSeen(t *testing.T) {
	c, _ := started()
	c.Forward(start + 7)
	c.Forward(start + 3)
	if first, second := c.Stamp(), c.Stamp(); first != start+8 || second != start+9 {
		t.Fatalf("stamped %d and %d", first-start, second-start)
	}
}
