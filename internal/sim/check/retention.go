package check

import (
	"slices"
	"sort"
	"time"
)

// horizon returns the latest timestamp that can have left the window by the time a call returned.
func (r *Record) horizon(c *Call) int64 { return c.Clock - r.Retention }

// oldest returns the earliest timestamp that a read needs, or 0 if it needs only the present.
func (r *Read) oldest() int64 {
	if r.Query == Diff || r.Query == Plan {
		return r.Since
	}
	return r.AsOf
}

// checkRetention demands that history is refused outside the window, and never inside it or under a pin.
func (j *judge) checkRetention() error {
	for _, r := range j.Reads {
		at := r.oldest()
		switch {
		case at == 0:
		case r.Outcome == TooOld && at > j.horizon(&r.Call):
			return violation("refused in the window", "%v at %d, when no clock was past %d", r, at, r.Clock)
		case r.Outcome == TooOld && j.surelyPinned(r):
			return violation("refused under a pin", "%v at %d, under %v at %d", r, at, r.Pin, r.Pin.At)
		case r.Outcome == OK && (r.Unpinned || !j.perhapsPinned(r) && j.longGone(at, r.Invoked)):
			return violation("answered past the window", "%v at %d, with the clock near %d", r, at, r.Clock)
		}
	}
	for _, r := range j.Rewinds {
		if _, to, _ := r.Target(); r.Outcome == TooOld && to > j.horizon(&r.Call) {
			return violation("refused in the window", "%v to %d, when no clock was past %d", r, to, r.Clock)
		}
	}
	return nil
}

// surelyPinned reports whether the reader's pin covered the read from its start to its end.
func (j *judge) surelyPinned(r *Read) bool {
	p := r.Pin
	return p != nil && p.Outcome == OK && p.Returned < r.Invoked && p.At <= r.oldest() &&
		(p.Dropped == 0 || p.Dropped > r.Returned) && (p.Expires == 0 || p.Expires > r.Clock) &&
		!slices.ContainsFunc(j.keysIn(r.Spans...), func(key string) bool { return !inAny(p.Spans, key) })
}

// perhapsPinned reports whether anyone had asked to keep any of what a read needs. A pin counts
// even after it is dropped, since a node that is cut off does not hear of that.
func (j *judge) perhapsPinned(r *Read) bool {
	keys := j.keysIn(r.Spans...)
	keeps := func(c *Call, spans []Span, at int64) bool {
		return c.Invoked < r.Returned && at <= r.oldest() &&
			(len(keys) == 0 || slices.ContainsFunc(keys, func(key string) bool { return inAny(spans, key) }))
	}
	return r.Pin != nil ||
		slices.ContainsFunc(j.Pins, func(p *Pin) bool { return keeps(&p.Call, p.Spans, p.At) }) ||
		slices.ContainsFunc(j.Rewinds, func(w *Rewind) bool {
			spans, to, _ := w.Target()
			return keeps(&w.Call, spans, to)
		})
}

// longGone reports whether a timestamp had left the window on every node's clock by a true time.
// Clocks may drift and be slowed, so it allows a tenth more, and a second for them to disagree.
func (j *judge) longGone(at int64, now time.Duration) bool {
	i := sort.Search(len(j.Timeline), func(i int) bool { return j.Timeline[i].Clock >= at })
	window := time.Duration(j.Retention) * time.Microsecond
	return i < len(j.Timeline) && now-j.Timeline[i].Time > window+window/10+time.Second
}
