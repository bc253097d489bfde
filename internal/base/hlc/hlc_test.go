package hlc

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	start = int64(1e15)
	day   = int64(24 * time.Hour / time.Microsecond)
)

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

func TestOnlyAMajorityOfWallClocksMovesTime(t *testing.T) {
	for _, tc := range []struct {
		name    string
		offsets []int64
		size    int
		want    int64 // after a second
	}{
		{"one of three a day ahead", []int64{day, 0, 0}, 3, 1e6},
		{"one of three a day behind", []int64{-day, 0, 0}, 3, 1e6},
		{"a day ahead, and the others silent", []int64{day}, 3, 1e6},
		{"one of two ahead", []int64{day, 0}, 2, 1e6},
		{"most ahead", []int64{day, 5e6, 0}, 3, 6e6},
		{"most behind: slows, never steps", []int64{-day, -day, 0}, 3, 1e6 - 1e6/slewShare},
	} {
		c, rt := started()
		c.Steer(tc.offsets, tc.size, time.Second)
		rt.mono += time.Second
		c.Tick()
		if got := c.Physical() - start; got != tc.want {
			t.Errorf("%s: time moved %d µs, want %d", tc.name, got, tc.want)
		}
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
