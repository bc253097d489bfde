package hlc

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Leap is the largest lift, in microseconds, that clocks of different rates give each other from one heartbeat to the next.
	Leap = 10_000
	// maxLeaps bounds the larger ones that are remembered. Past it the oldest two become one.
	maxLeaps = 16
	// bearable is how far time may leap in all, and still count as steady.
	bearable = int64(DateError / 2 / time.Microsecond)
)

type leap struct{ to, by int64 }

// leaps is the record of a clock's larger lifts, oldest first.
type leaps struct {
	// began is the time that the clock was set to. It knows of no leap before that.
	began int64
	// inherited is the steady time of the clock that it was set by, or 0.
	inherited int64
	list      []leap
	// crept is the sum of the smaller lifts since the last leap. Slewing gives those back first.
	crept int64
}

func (l *leaps) note(lift leap, set bool) {
	switch {
	case !set:
		l.began = lift.to
	case lift.by > Leap:
		l.list, l.crept = append(l.list, lift), 0
	default:
		l.crept += lift.by
	}
	if len(l.list) > maxLeaps {
		l.list[1].by += l.list[0].by
		l.list = l.list[1:]
	}
}

// giveBack takes what the clock has been slewed back off the latest leaps.
func (l *leaps) giveBack(slewed int64) {
	crept := min(max(slewed, 0), l.crept)
	slewed, l.crept = slewed-crept, l.crept-crept
	for slewed > 0 && len(l.list) > 0 {
		last := &l.list[len(l.list)-1]
		if last.by > slewed {
			last.by -= slewed
			return
		}
		slewed, l.list = slewed-last.by, l.list[:len(l.list)-1]
	}
}

// SetBy is Set to another node's time, which has been steady since steady if that is not 0.
func (c *Clock) SetBy(physical, steady int64) {
	if !c.IsSet() && physical >= c.Read()-bearable {
		c.mu.Lock()
		c.leaps.inherited = steady
		c.mu.Unlock()
	}
	c.Set(physical)
}

// Steady returns since when physical time has run on by itself, but for leaps that dates can bear. It is 0 until the clock is set.
func (c *Clock) Steady() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.IsSet() {
		return 0
	}
	var by int64
	for _, l := range slices.Backward(c.leaps.list) {
		if by += l.by; by > bearable {
			return l.to
		}
	}
	return cmp.Or(c.leaps.inherited, c.leaps.began)
}
