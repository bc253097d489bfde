package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

const (
	// A receiver that has its snapshot is forgotten once it has kept up for keptUpTime, or fetched no entry for stalledTime.
	keptUpTime, stalledTime = 3 * time.Second, 30 * time.Second
	// memoryPerHeldEntry lets the log's index of the entries that chasers need take a sixteenth of the memory.
	memoryPerHeldEntry = 16 * 24
)

// chaser is the receiver of a snapshot, from when that is taken until it has the entries logged since. If it
// found them gone it would need another snapshot, and under steady writes would never catch up.
type chaser struct {
	transfer
	copying bool
	// match is how far it has got, since moved.
	match uint64
	moved time.Duration
	// last is where the log ended at looked, and behind is when the chaser was last more than a second short of that.
	last           uint64
	looked, behind time.Duration
}

// needsLog reports whether the chaser, which has its snapshot, has neither kept up nor stopped.
func (c *chaser) needsLog(now time.Duration, match, last uint64) bool {
	if c.last == 0 || match > c.match {
		c.match, c.moved = max(c.match, match), now
	}
	if c.last == 0 || now-c.looked >= time.Second {
		if c.last == 0 || match < c.last {
			c.behind = now
		}
		c.last, c.looked = last, now
	}
	return now-c.behind <= keptUpTime && now-c.moved <= stalledTime
}

// endCopy is told whether a snapshot has arrived.
func (s *snapshotSender) endCopy(t transfer, arrived bool) {
	i := slices.IndexFunc(s.chasers, func(c *chaser) bool { return c.copying && c.transfer == t })
	if i >= 0 && arrived {
		s.chasers[i].copying = false
	} else if i >= 0 {
		s.chasers = slices.Delete(s.chasers, i, i+1)
	}
}

// holdForChasers has the log keep what the chasers need, and forgets those that have caught up or stopped.
// It gives them all up once that takes half of the room that the disk would have, or too much memory.
func (s *snapshotSender) holdForChasers() {
	holds, entries := map[*raftlog.Group]uint64{}, uint64(0)
	s.chasers = slices.DeleteFunc(s.chasers, func(c *chaser) bool {
		if c.replica.Stopped() {
			return true
		}
		match, last := c.replica.Group().Progress(c.to)
		if !c.copying && !c.needsLog(s.loop.now(), match, last) {
			return true
		}
		log := c.replica.Group().Log()
		if after, held := holds[log]; !held || c.match < after {
			holds[log] = c.match
		}
		entries += last - min(c.match, last)
		return false
	})
	r := s.space.room
	if r.short() || r.reserve > 0 && uint64(s.log.AsideBytes()) > r.free || entries > uint64(s.cfg.Memory/memoryPerHeldEntry) {
		s.chasers, holds = nil, nil
	}
	s.log.Retain(holds)
}
