package slow

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// series has the figures of the last ten seconds, the latest first. Those from before the first are 0.
type series [10]time.Duration

// recent is how many of them count as recent.
const recent = 5

func (s *series) add(d time.Duration) {
	copy(s[1:], s[:])
	s[0] = d
}

func (s *series) recentMedian() time.Duration {
	sorted := *s
	slices.Sort(sorted[:recent])
	return sorted[recent/2]
}

func (s *series) recentWorst() time.Duration { return slices.Max(s[:recent]) }

// cappedMean counts no second for more than mostStalled, so that an outage or two are not taken for many losses. If three
// seconds are over that, the least of them is the cap. A fixed one would hide a lossy node among neighbours that are merely busy.
func (s *series) cappedMean() (sum time.Duration) {
	sorted := *s
	slices.Sort(sorted[:])
	for _, d := range s {
		sum += min(d, max(mostStalled, sorted[len(s)-3]))
	}
	return sum / time.Duration(len(s))
}

// mostStalled is all that a lone outage counts for.
const mostStalled = 3 * lease.Interval

// link is what heartbeats have shown of the way to a neighbour and back.
type link struct {
	incarnation uint64
	// sent is the neighbour's clock in its latest heartbeat, which arrived at heard.
	sent, heard time.Duration
	figures     []int64
	// stalled is for how long its heartbeats have been overdue in all.
	stalled time.Duration
	// shed says that it has given up its leaderships, and that its links were slow when it did or have been since.
	shed bool
	// reluctant says that it leads nothing, for whatever reason.
	reluctant bool
	// overloaded says that its engine is behind with its writes.
	overloaded bool

	// A second ends only with a heartbeat, so an outage of any length spoils just one.
	second second
	// Either end notices an outage, in its own time, so the two ways are kept apart.
	roundTrips, inward, outward series
}

// second is the one being measured.
type second struct {
	began, quickest time.Duration
	// inward and outward are the totals of stalls, as measured at either end, when it began.
	inward, outward time.Duration
}

func newLink(incarnation uint64, h *pb.Heartbeat, now time.Duration) *link {
	return &link{incarnation: incarnation, heard: now, second: second{began: now, outward: time.Duration(h.Pace.GetStalled())}}
}

func (l *link) exceedsMargin(m measure) bool {
	return len(l.figures) > int(m) && time.Duration(l.figures[m]) > measured[m].margin
}

func (l *link) hear(h *pb.Heartbeat, now time.Duration) {
	if time.Duration(h.Sent) <= l.sent {
		return
	}
	if gap := now - l.heard; gap > late {
		l.stalled += gap - lease.Interval
	}
	l.sent, l.heard, l.figures = time.Duration(h.Sent), now, h.Pace.GetFigures()
	l.reluctant, l.overloaded = h.Reluctant, h.Overloaded
	l.shed = h.Reluctant && !h.Pace.GetResting() && (l.shed || l.exceedsMargin(roundTrip) || l.exceedsMargin(stalls))
	s := &l.second
	if returned := time.Duration(h.Pace.GetReturned()); returned != 0 {
		took := max(now-returned, 1) // the two clocks' rates differ
		s.quickest = min(cmp.Or(s.quickest, took), took)
	}
	if now-s.began >= time.Second-lease.Interval/2 {
		outward := time.Duration(h.Pace.GetStalled())
		l.roundTrips.add(s.quickest)
		l.inward.add(l.stalled - s.inward)
		l.outward.add(max(0, outward-s.outward))
		*s = second{began: now, inward: l.stalled, outward: outward}
	}
}
