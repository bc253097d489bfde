package route

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// failoverOver is the age of a probe by which an ordinary failover has ended.
const failoverOver = 1500 * time.Millisecond

// lateness is what a link knows of whether its node is swamped.
type lateness struct {
	// since is when the node's answers began to be late or missing, on the monotonic clock, or 0 if the last was prompt.
	// last is when the latest of them was.
	since, last atomic.Int64
	// Late answers do not count before excused, and no greeting is sent before nextCheck.
	excused, nextCheck atomic.Int64
}

func (l *lateness) observe(now time.Duration, late bool) {
	if late {
		l.last.Store(int64(now))
	}
	if since := l.since.Load(); late && since == 0 {
		l.since.Store(int64(now))
	} else if !late && since != 0 {
		l.since.Store(0)
	}
}

func (l *lateness) lasted(now time.Duration) time.Duration {
	if since := l.since.Load(); since != 0 {
		return max(now-time.Duration(since), 0)
	}
	return 0
}

// proven is lasted as of the latest late answer, and is 0 only if the node is not late. A quiet client that had one a minute ago knows little.
func (l *lateness) proven() time.Duration { return l.lasted(time.Duration(l.last.Load() + 1)) }

// noteLateness learns from how long the call's last try took. It reports whether the answer was late, or missing.
func (c *call) noteLateness(s *search, node uint32, resp *pb.Response, now time.Duration) (late, missing bool) {
	r, l, all := c.r, c.r.link(node), &c.r.links.distress
	switch code := resp.GetError().GetCode(); {
	case code == pb.Code_INTERRUPTED && errors.Is(c.ctx.Err(), context.Canceled): // a node answers before a deadline, but cannot foresee this
	case code == pb.Code_INTERRUPTED:
		missing = true
		l.late.observe(now, true)
		all.late.observe(now, true)
		l.distance.reset()
	case code == pb.Code_UNREACHABLE:
		all.late.observe(now, true)
	case resp.GetClock() != 0:
		took := now - c.sent
		if resp.Error == nil { // a node that has only refused may never have been seen without a queue
			l.quickest.with(took)
		}
		late = r.congestion.isLate(l, took)
		// However far a node is, it is not swamped while it serves as quickly as ever.
		slowed := late && took > lateBy+l.quickest.get()
		// In a failover, a follower keeps a probe until it has a leader. A node that says that it is busy has the queue itself, which is for its throttle.
		if !slowed || s.probe == nil || resp.Error != nil && c.sent-s.probe.began > failoverOver {
			slowed = slowed && !resp.Busy && !r.isExcused(node, l, now)
			l.late.observe(now, slowed)
			if slowed || resp.Error == nil || !r.congestion.isQueued(took) {
				all.late.observe(now, slowed)
			}
		}
		switch {
		case !late || resp.Error != nil || resp.Busy:
			l.distance.reset()
		case s.probe == nil:
			if r.congestion.seen.Load() == 0 {
				l.probes.earn()
				all.probes.earn()
			}
			l.distance.observe(now, took)
		}
	}
	return late, missing
}

// A long path makes every answer late, as a queue does. But a queue's length keeps changing, and a full one loses packets and leaders.
// So if a node serves at least levelAnswers calls in levelLasts, refuses none, and takes nearly the same time for most, that is its distance.
const levelAnswers, levelLasts, levelWidth = 8, 5 * time.Second, 20 * time.Millisecond

// distance tells a long path from a queue.
type distance struct {
	// roundTrip is 0 unless late answers have shown one. broken says that the stretch must begin again.
	roundTrip atomic.Int64
	broken    atomic.Bool

	// The present stretch of late answers.
	mu            sync.Mutex
	began, lowest time.Duration
	all, level    int
}

// with takes in the time of any answer, and returns the round trip.
func (d *distance) with(took time.Duration) time.Duration {
	roundTrip := d.roundTrip.Load()
	if int64(took) < roundTrip {
		d.roundTrip.CompareAndSwap(roundTrip, int64(took))
	}
	return min(took, time.Duration(roundTrip))
}

func (d *distance) reset() {
	if !d.broken.Load() { // most calls write nothing, and so share no cache line
		d.broken.Store(true)
	}
}

// observe takes in a call that was served late.
func (d *distance) observe(now, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.broken.Swap(false) || d.all == 0 || took < d.lowest-levelWidth {
		d.began, d.lowest, d.all, d.level = now, took, 0, 0
	}
	if d.all++; took <= d.lowest+levelWidth {
		d.level++
	}
	if d.lowest = min(d.lowest, took); d.all >= levelAnswers && now-d.began >= levelLasts {
		if 2*d.level > d.all {
			d.roundTrip.Store(int64(d.lowest))
		}
		d.all = 0
	}
}
