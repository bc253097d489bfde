package mvcc

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

const testSteps = 10

// paced is the state of an engine while it writes a table.
type paced struct {
	flush, serving bool
	committed      uint64 // during each step
	pressure       float64
	sublevels      int32
	before         func(*Engine)
}

// write takes a millisecond over each step, and returns how often it yielded and how long it rested.
func (c paced) write() (yields int, rested time.Duration) {
	const blocks = 8
	e := &Engine{upkeep: newUpkeep(Options{Yield: func() { yields++ }})}
	u := e.upkeep
	u.written.Store(1 << 30)
	u.pressureBits.Store(math.Float64bits(c.pressure))
	u.sublevels.Store(c.sublevels)
	if e.Serving(c.serving); c.before != nil {
		c.before(e)
	}
	category := compactionCategory
	if c.flush {
		category = flushCategory
	}
	p, began := u.newPace(category), time.Now()
	for range testSteps * blocks {
		time.Sleep(time.Millisecond / blocks)
		u.written.Add(c.committed / blocks)
		p.wrote(stepBytes / blocks)
	}
	return yields, time.Since(began) - testSteps*time.Millisecond
}

func TestTableWritersGiveWayUnlessBehind(t *testing.T) {
	const full = testSteps * restPerWork * time.Millisecond
	standBy := func(e *Engine) { e.StandBy(time.Second + time.Millisecond) }
	overload := func(e *Engine) {
		e.Overloaded()
		time.Sleep(overloadTakes)
		e.Overloaded()
	}
	awaitFlush := func(e *Engine) { e.upkeep.awaitingFlush.Store(true) }
	for _, c := range []struct {
		name string
		paced
		yields int
		rest   time.Duration
	}{
		{"no requests", paced{}, testSteps, 0},
		{"a flush well ahead of the commits", paced{flush: true, serving: true, committed: stepBytes / leadFactor, pressure: 0.5}, testSteps, full},
		{"a flush not far enough ahead", paced{flush: true, serving: true, committed: stepBytes / 2}, 0, 0},
		{"a flush that is awaited", paced{flush: true, serving: true, before: awaitFlush}, testSteps, 0},
		{"a compaction meanwhile", paced{serving: true, before: awaitFlush}, testSteps, full},
		{"a compaction that is awaited", paced{serving: true, before: func(e *Engine) { e.upkeep.awaitingRoom.Store(true) }}, testSteps, 0},
		{"a compaction during a burst", paced{serving: true, committed: stepBytes, sublevels: easySublevels}, testSteps, full},
		{"a deeper level 0", paced{serving: true, sublevels: hardSublevels - 2}, testSteps, full * 2 / (hardSublevels - easySublevels)},
		{"a deep level 0", paced{serving: true, sublevels: hardSublevels + 1}, testSteps, 0},
		{"near the limit", paced{serving: true, pressure: hurryAt}, 0, 0},
		{"closing", paced{serving: true, before: (*Engine).StopWaiting}, testSteps, 0},
		{"an overload", paced{serving: true, sublevels: deepestRespite - 1, before: overload}, testSteps, overloadLasts},
		{"one stall", paced{serving: true, before: (*Engine).Overloaded}, testSteps, full},
		{"a flush in an overload", paced{flush: true, serving: true, before: overload}, testSteps, full},
		{"an overload with level 0 full", paced{serving: true, sublevels: deepestRespite, before: overload}, testSteps, 0},
		{"standing by", paced{before: standBy}, testSteps, time.Second},
		{"too far behind to stand by", paced{pressure: hurryAt, before: standBy}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			if yields, rest := c.write(); yields != c.yields || (rest-c.rest).Abs() > time.Microsecond {
				t.Errorf("%s: %d yields and %v of rest, want %d and %v", c.name, yields, rest, c.yields, c.rest)
			}
		})
	}
}

func TestAnOverloadGetsOneRespite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{upkeep: newUpkeep(Options{})}
		// stopped goes on with an overload, and returns for how much of it compactions stood still.
		stopped := func(d time.Duration, sublevels int32) (total time.Duration) {
			for range d / time.Second {
				if e.Overloaded(); e.upkeep.respite.lasts(sublevels) {
					total += time.Second
				}
				time.Sleep(time.Second)
			}
			return total
		}
		if got := stopped(3*longestRespite, 1); got != longestRespite {
			t.Errorf("a long overload stopped them for %v", got)
		}
		time.Sleep(overloadLasts)
		if got := stopped(5*time.Second, 1) + stopped(time.Second, deepestRespite) + stopped(10*time.Second, 1); got != 4*time.Second {
			t.Errorf("the next, which filled level 0 after 5 s, stopped them for %v", got)
		}
	})
}
