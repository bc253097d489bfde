package check

import (
	"slices"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// horizon returns the latest timestamp that can have left the window by the time a call returned.
func (r *Record) horizon(c *Call) int64 { return c.Clock - r.Retention }

// oldest returns the earliest timestamp that a read needs, or 0 if it needs only the present.
func (r *Read) oldest() int64 {
	if r.Query == Diff || r.Query == Plan || r.Query == Activity || r.Query == Transactions {
		return r.Since
	}
	return r.AsOf
}

// checkRetention demands that history is refused outside the window, and never inside it or under a pin. It leaves to checkUnrestored what that judges.
func (j *judge) checkRetention() error {
	for _, r := range j.Reads {
		at := r.oldest()
		switch {
		case at == 0, j.readsUnrestored(r):
		case r.Outcome == TooOld && at > j.horizon(&r.Call):
			return violation("refused in the window", "%v at %d, when no clock was past %d", r, at, r.Clock)
		case r.Outcome == TooOld && j.surelyPinned(r):
			return violation("refused under a pin", "%v at %d, under %v at %d", r, at, r.Pin, r.Pin.At)
		case r.Outcome == OK && r.Expired:
			return violation("answered past the window", "%v at %d, with the clock near %d", r, at, r.Clock)
		}
	}
	for _, r := range j.Rewinds {
		if _, to := r.Target(); r.Outcome == TooOld && !j.rewindsToUnrestored(r) && (to > j.horizon(&r.Call) || r.FindsTo) {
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
		!slices.ContainsFunc(j.keysIn(r.Spans...), func(key string) bool { return !eager.Covers(p.Spans, key) })
}
