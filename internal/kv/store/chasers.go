package store

import (
	"slices"
	"time"
)

// chaser is a receiver that has its snapshot, and is fetching the entries logged since.
type chaser struct {
	transfer
	// When it last moved, it was at match in a log that ended at last.
	match, last uint64
	moved       time.Duration
}

// needsLog reports whether the chaser has advanced within catchUpTime, and was then more than a second behind.
func (c *chaser) needsLog(now time.Duration, match, last uint64) bool {
	if c.last == 0 || now-c.moved >= time.Second && c.match < match && match < c.last {
		c.match, c.last, c.moved = match, last, now
	}
	return now-c.moved <= catchUpTime
}

// dropChasers forgets those that have caught up, or have stopped.
func (s *Store) dropChasers() {
	s.snapshots.chasers = slices.DeleteFunc(s.snapshots.chasers, func(c *chaser) bool {
		if c.replica.Stopped() {
			return true
		}
		match, last := c.replica.Group().Progress(c.to)
		return !c.needsLog(s.now(), match, last)
	})
}
