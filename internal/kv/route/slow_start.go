package route

import (
	"math"
	"sync/atomic"
	"time"
)

// A new client gathers a backlog while it looks for its first routes, and its first calls are passed on, which costs the nodes
// up to three times the packets. If a thousand clients sent all that at once, heartbeats would wait behind it and ranges would
// lose their leaders, before any client had seen a sign of congestion. So a client of a large cluster starts slowly, as TCP does.
// Its small calls share a window, which doubles in each round trip that shows no queue, and creeps up while answers are prompt.

const (
	// An answer shows no queue if it takes at most queueSign more than two of the quickest.
	queueSign = 10 * time.Millisecond
	// The slow start ends with the first call after shortestStart that finds none waiting. It always ends after longestStart,
	// since answers may be late for some other reason.
	shortestStart, longestStart = 2 * time.Second, 10 * time.Second
)

type slowStart struct {
	window throttle
	ended  atomic.Bool
	// began is when the first call came, and prompt when the last answer did, or 0 if that was late. They are on the monotonic clock.
	began, prompt atomic.Int64
}

// lasts reports whether a call that comes now needs a place in the window.
func (s *slowStart) lasts() bool {
	if s.ended.Load() {
		return false
	}
	now := s.window.rt.Mono()
	s.began.CompareAndSwap(0, int64(now))
	waiting, prompt, age := s.window.waiting.Load() > 0, time.Duration(s.prompt.Load()), now-time.Duration(s.began.Load())
	// A network fills by degrees. If prompt answers stop dead, the calls are waiting for a lock, and must not hold up others.
	if waiting && prompt != 0 && now-prompt > windowAge || !waiting && age > shortestStart || age > longestStart {
		s.ended.Store(true)
		s.window.setLimit(math.Inf(1))
		s.window.stir()
	}
	return !s.ended.Load()
}

// hear notes whether an answer was late, even one to a lookup.
func (s *slowStart) hear(now time.Duration, late bool) {
	if late {
		now = 0
	}
	s.prompt.Store(int64(now))
}

// observe takes in the answer to a call.
func (s *slowStart) observe(now time.Duration, late, queued bool) {
	if s.ended.Load() {
		return
	}
	s.hear(now, late)
	if bits := s.window.limit.Load(); !queued && !late {
		s.window.rise(bits, math.Sqrt(math.Float64frombits(bits)))
	} else if !late && s.window.full() {
		s.window.rise(bits, windowRiseBy)
	}
}

// awaitStart reports whether the call has got a place in the window. It goes without one rather than wait for half of its time.
func (c *call) awaitStart() (_ place, placed, waited bool) {
	rt, s := c.r.rt, &c.r.start
	p, w := s.window.enter(false, c.age)
	if w == nil {
		return p, true, false
	}
	c.bound()
	for kept := rt.Remaining(c.ctx) / 2; c.ctx.Err() == nil && s.lasts(); {
		if spare := rt.Remaining(c.ctx) - kept; spare <= 0 || w.wake.Wait(c.ctx, min(spare, windowAge)) {
			break
		}
	}
	if w.settled.Swap(true) {
		return w.place, true, true
	}
	return p, false, true
}
