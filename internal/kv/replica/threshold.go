package replica

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A leader raises its range's thresholds through the log, so that every replica refuses the same reads. Each
// key's follows the horizon, or the oldest pin over that key. Applied has the highest, which is usually the only one.

// metaRetention is the meta range's own history, in microseconds.
const metaRetention = int64(time.Minute / time.Microsecond)

// stepsPerWindow is how often a range is collected in the time of its retention. On average it then keeps an eighth more
// history than it must. Twice as often would halve that, and cost up to twice the reading.
const stepsPerWindow = 4

// CollectEvery returns how often a range that is written has history to collect.
func (w Window) CollectEvery() time.Duration {
	return time.Duration(w.Policy.GetSettings().GetRetention()/stepsPerWindow) * time.Microsecond
}

func (s *state) thresholds() mvcc.Thresholds {
	return mvcc.Thresholds{Highest: s.applied.Threshold, Pinned: s.pinned}
}

func thresholdsOf(c *pb.Command) mvcc.Thresholds {
	return mvcc.Thresholds{Highest: c.Threshold, Pinned: c.Pinned.GetParts()}
}

// proposedThresholds returns those at the end of a leader's log.
func (r *Replica) proposedThresholds() mvcc.Thresholds {
	for _, p := range slices.Backward(r.lead.inflight) {
		if p.command.Threshold != 0 {
			return thresholdsOf(p.command)
		}
	}
	return r.thresholds()
}

// collectable returns how far the thresholds may rise, pins aside, and how far they usually rise at once.
func (r *Replica) collectable() (limit, step int64, pins []*pb.Pin) {
	limit, retention := r.env.Clock.Now()-metaRetention, metaRetention
	if policy := r.env.Window.Policy; r.desc.Id != pb.MetaRange {
		limit, retention, pins = policy.GetHorizon(), policy.GetSettings().GetRetention(), r.env.Window.Pins.Oldest()
	}
	// A lock will write just above its stamp, and a fence will read at its To.
	hold := func(l *pb.Lock) {
		if limit = min(limit, l.Stamp); l.Fence != nil {
			limit = min(limit, l.Fence.To)
		}
	}
	for _, l := range r.lockTable().All() {
		hold(l.Lock)
	}
	for _, p := range r.lead.inflight {
		if p.command.Lock != nil {
			hold(p.command.Lock)
		}
	}
	return limit, retention / stepsPerWindow, pins
}

// nextRound returns the first time after another to which a range's threshold is due to rise. Those are a step apart,
// and each range has its own, or else the halves of a split, and ranges that were loaded together, would always be collected together.
func nextRound(rangeID uint64, after, step int64) int64 {
	const goldenRatio = 0x9e3779b97f4a7c15 // whose multiples spread any run of ids evenly
	step = max(step, 1)
	offset, _ := bits.Mul64(rangeID*goldenRatio, uint64(step))
	return after + step - (after+int64(offset))%step
}

// RaiseThreshold logs higher thresholds if enough writes have left the window, or a pin has let go.
// A range that nobody writes or pins never has any.
func (r *Replica) RaiseThreshold() {
	if r.noticeTerm(); r.applied.FirstWrite == 0 && len(r.pinned) == 0 || !r.mayLog() {
		return
	}
	limit, step, pins := r.collectable()
	due := func(threshold int64) bool {
		return r.applied.FirstWrite != 0 && threshold >= min(nextRound(r.desc.Id, r.applied.FirstWrite, step), r.applied.LastWrite)
	}
	old := r.proposedThresholds()
	if len(old.Pinned) == 0 && !due(limit) {
		return
	}
	next := old.Raise(r.desc.Span, limit, pins)
	if _, released := old.Released(next); !released && (next.Highest == old.Highest || !due(next.Highest)) {
		return
	}
	r.env.Clock.Forward(next.Highest)
	c := &pb.Command{Stamp: r.env.Clock.Stamp(), Threshold: next.Highest}
	if len(next.Pinned) > 0 {
		c.Pinned = &pb.Pinned{Parts: next.Pinned}
	}
	r.log(c, nil, nil)
}

func (r *Replica) noteWrite(at int64) {
	a := r.applied
	if a.LastWrite = max(a.LastWrite, at); a.FirstWrite == 0 || at < a.FirstWrite {
		a.FirstWrite = at
	}
}

func (r *Replica) applyThresholds(c *pb.Command) {
	next := mvcc.Thresholds{Highest: c.Threshold, Pinned: c.Pinned.CloneVT().GetParts()} // it points into its entry
	if from, released := r.thresholds().Released(next); released {
		r.Maintenance.collectAgain(from)
	}
	a := r.applied
	a.Threshold, a.FirstWrite = next.Highest, max(a.FirstWrite, next.Highest)
	// The threshold's own time can still be read, so a write there has yet to expire.
	if a.LastWrite < next.Highest {
		a.FirstWrite = 0
	}
	r.pinned.set(r.records(), next.Pinned)
	r.freezes.dropExpired(r.records(), r.applied.Stamp)
	r.Maintenance.check()
}

// pinnedSet is the spans whose thresholds are below the one in Applied. It is stored as one record. Readers share the slice.
type pinnedSet []*pb.Pinned_Part

// set keeps the parts that are within the writer's range.
func (s *pinnedSet) set(w recordWriter, parts []*pb.Pinned_Part) {
	had := len(*s) > 0
	if *s = (mvcc.Thresholds{Pinned: parts}).Clip(w.desc.Span).Pinned; len(*s) > 0 {
		w.set(pinnedKey, &pb.Pinned{Parts: *s})
	} else if had {
		w.delete(pinnedKey)
	}
}

func (s *pinnedSet) load(value []byte) error {
	p := &pb.Pinned{}
	err := pb.DecodeStored(p, value)
	*s = p.Parts
	return err
}

func (s *pinnedSet) split(right *pinnedSet, toLeft, toRight recordWriter) {
	right.set(toRight, *s)
	s.set(toLeft, *s)
}
