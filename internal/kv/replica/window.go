package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// unknownRetention is what a node serves until it has heard the policy.
	unknownRetention = int64(5 * time.Second / time.Microsecond)
	// policyWait is how long after one policy the next is expected.
	policyWait = 2 * time.Second
)

// Window is the node's copy of the retention policy.
type Window struct {
	Policy *pb.Policy // nil until heard
	// Pins is the index of its pins.
	Pins keys.PinIndex
	// Heard is when it arrived, in monotonic time.
	Heard time.Duration
	// Saved says that it is the one that the node started with, whose horizon may be far behind.
	Saved bool
}

// Earliest returns the start of the retention window. It goes by the policy alone, so nodes agree however long each has run.
// It leads the horizon by no more than that can move until the next policy, so a step of the clock does not make history unreadable.
func (w Window) Earliest(now int64, mono time.Duration) int64 {
	if w.Policy == nil {
		return now - unknownRetention
	}
	fastest := w.Policy.Horizon + 2*max(policyWait, mono-w.Heard).Microseconds()
	return max(w.Policy.Horizon, min(now-w.Policy.Settings.GetRetention(), fastest))
}

// inDoubt reports whether a time may have left the window while the node was down, and it has heard no policy since.
// Any may have, if it does not know how long that was.
func (w Window) inDoubt(at int64, clock *hlc.Clock) bool {
	return w.Saved && (!clock.IsSet() || at < clock.Now()-w.Policy.GetSettings().GetRetention())
}

// stillPinned reports whether pins that have not expired hold spans at a time. It is for a node whose policy is overdue, and so may list some that have.
func (w Window) stillPinned(spans []*pb.Span, at, now int64) bool {
	for _, pin := range w.Policy.GetPins() {
		if pin.At <= at && (pin.Expires == 0 || now <= pin.Expires) && keys.Meet(pin.Spans, spans) {
			spans = keys.Subtract(spans, pin.Spans)
		}
	}
	return len(spans) == 0
}

// earliest returns the oldest time at which all of spans may be read.
func (r *Replica) earliest(spans []*pb.Span) int64 {
	if r.desc.Id == pb.MetaRange {
		return r.applied.Threshold
	}
	edge := r.env.Window.Earliest(r.env.Clock.Now(), r.now())
	return max(r.env.Window.Pins.From(spans, edge), r.thresholds().Of(spans...))
}

// checkHistory refuses a read that reaches back further than is promised. The threshold is what
// keeps answers right. The window is checked too so that a refusal does not depend on how far
// collection happens to have got.
func (r *Replica) checkHistory(q *Request, at int64) error {
	states := statesRead(q.GetPage(), at)
	if err := cmp.Or(r.checkRestored(states[:]...), r.gaps.checkRead(q, at)); err != nil {
		return err
	}
	if p := q.GetPage(); p.GetPlan() == nil && keys.AfterRewindOf(p) != nil { // only the previewed keys are read as far back as that rewind goes
		if previewed := keys.Common(keys.AfterRewindOf(p).Spans, p.Spans); len(previewed) > 0 {
			if err := r.checkHistoryOf(q, func() []*pb.Span { return previewed }, min(at, keys.Oldest(p))); err != nil {
				return err
			}
		}
		at = min(at, cmp.Or(p.GetDiff().GetFrom(), at))
	} else if from := keys.Oldest(p); from > 0 {
		at = min(at, from)
	}
	return r.checkHistoryOf(q, q.Keys, at)
}

// checkHistoryOf does so for some of a request's keys, which it asks for only near the window's edge.
func (r *Replica) checkHistoryOf(q *Request, spans func() []*pb.Span, at int64) error {
	if at < r.applied.Threshold {
		if err := r.checkThreshold(at, r.thresholds(), spans()); err != nil {
			return err
		}
	}
	if w := &r.env.Window; !q.Pinned && r.desc.Id != pb.MetaRange && w.inDoubt(at, r.env.Clock) {
		if r.now()-w.Heard < policyWait || !w.stillPinned(spans(), at, r.env.Clock.Now()) {
			return r.unknownPins(at)
		}
	}
	if q.Pinned || at >= r.env.Window.Earliest(r.env.Clock.Now(), r.now()) {
		return nil
	}
	if earliest := r.earliest(spans()); at >= earliest {
		if w := &r.env.Window; r.desc.Id != pb.MetaRange && r.now()-w.Heard >= policyWait && !w.stillPinned(spans(), at, r.env.Clock.Now()) {
			return r.unknownPins(at)
		}
		return nil
	} else if r.env.Window.Policy != nil && at < r.env.Window.Policy.Horizon {
		return r.tooOld(at, earliest)
	}
	// Only below the horizon is the node's list of pins sure to be complete.
	return r.unknownPins(at)
}

// unknownPins has a read outside the window wait for the next policy, or refuses it for now if that is overdue.
func (r *Replica) unknownPins(at int64) error {
	if r.env.Window.Policy != nil && r.now()-r.env.Window.Heard < policyWait {
		return errHorizon
	}
	return pb.Errorf(pb.Code_NOT_LEADER, "%s may be outside the retention window, and node %d cannot learn whether the window or a pin holds it", hlc.Format(at), r.env.Node)
}

// errHorizon says that the next policy will tell whether a read is allowed.
var errHorizon = errors.New("word of the newest pins")

// refuse answers a read that checkHistory has not allowed.
func (q *Request) refuse(err error) (answered bool) {
	if errors.Is(err, errHorizon) {
		return q.wait(err.Error())
	}
	return q.fail(err)
}

// checkThreshold refuses a time whose history some of spans have lost, or are about to.
func (r *Replica) checkThreshold(at int64, t mvcc.Thresholds, spans []*pb.Span) error {
	if threshold := t.Of(spans...); at < threshold {
		return r.tooOld(at, max(threshold, r.earliest(spans)))
	}
	return nil
}

func (r *Replica) tooOld(at, edge int64) error {
	return keys.TooOld(at, edge, r.env.Window.Policy.GetBegan())
}
