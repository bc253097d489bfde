package meta

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The meta range's leader reads every pin each second, and every node holds them all. So a pin that would be large is
// widened: it holds more keys than it was asked to, and takes fewer bytes to say so.
const (
	maxPinSpans = 256
	// A pin's spans may take largePin bytes while all pins take under roomForLargePins, and otherwise smallPin.
	smallPin, largePin = 1 << 10, 64 << 10
	roomForLargePins   = 2 << 20
	// shortKey is what longer keys are cut to. One span of them is under smallPin.
	shortKey = 256
	// roomForPins matters only to a pin outside the window, which can be widened no further than the others reach.
	roomForPins = 8 << 20
)

func sizeOf(spans []*pb.Span) int { return (&pb.Pin{Spans: spans}).SizeVT() }

// fit returns the spans to store for a pin. They enclose its own, and are within held unless that is nil.
func (tx *Tx) fit(pin *pb.Pin, held []*pb.Span) ([]*pb.Span, error) {
	within := func(set []*pb.Span) []*pb.Span {
		if held == nil {
			return set
		}
		return keys.Common(set, held)
	}
	spans := within(widen(pin.Spans, maxPinSpans))
	if sizeOf(spans) <= smallPin {
		return spans, nil
	}
	entries, err := tx.peekPins()
	if err != nil {
		return nil, err
	}
	others, allowed := 0, largePin
	for _, e := range entries {
		if e.Key != pinPrefix+pin.Name {
			others += len(e.Value)
		}
	}
	if others >= roomForLargePins {
		allowed = smallPin
	}
	if sizeOf(spans) > allowed {
		spans = within(shrink(pin.Spans, allowed))
	}
	if size := sizeOf(spans); size > smallPin && others+size > roomForPins {
		return nil, pb.Errorf(pb.Code_LIMIT, "the cluster's pins have reached their limit of %d MiB; release some, or pin fewer spans", roomForPins>>20)
	}
	return spans, nil
}

// HasLargePins reports whether ShrinkPins may have work to do.
func HasLargePins(policy *pb.Policy) bool {
	return slices.ContainsFunc(policy.GetPins(), func(p *pb.Pin) bool { return p.At >= policy.Horizon && p.SizeVT() > 2*largePin })
}

// ShrinkPins widens the large pins that release 0.2.0 stored, of which there may be too many to read at once.
// It takes a few at a time, and allows each step a timeout. A pin outside the window stays as it is, unless it has expired.
func (db *DB) ShrinkPins(ctx context.Context, timeout time.Duration) error {
	const few = 8
	for opts := []Option{Reverse(), Limit(few)}; ; {
		step, cancel := db.rt.WithTimeout(ctx, timeout)
		entries, err := db.List(step, pinPrefix, opts...)
		cancel()
		for _, e := range entries {
			if err == nil && len(e.Value) > 2*largePin {
				step, cancel := db.rt.WithTimeout(ctx, timeout)
				err = db.Update(step, func(tx *Tx) error { return tx.shrinkPin(e.Key) })
				cancel()
			}
		}
		if err != nil || len(entries) < few {
			return err
		}
		opts = append(opts[:2], Below(entries[few-1].Key))
	}
}

func (tx *Tx) shrinkPin(key string) error {
	w, err := tx.peekWindow()
	if err != nil {
		return err
	}
	e, err := tx.Get(key)
	if err != nil || e.At == 0 {
		return err
	}
	r, err := Decode[pb.PinRecord](e)
	switch {
	case err != nil:
	case w.expired(r):
		tx.Delete(key)
	case r.Pin.At >= w.horizon:
		tx.needHorizonBy(r.Pin.At)
		r.Pin.Spans = shrink(r.Pin.Spans, smallPin)
		tx.PutMessage(key, r)
	}
	return err
}

// widen returns a set of at most so many spans that encloses set.
func widen(set []*pb.Span, most int) []*pb.Span {
	var wide []*pb.Span
	for run := range slices.Chunk(set, max(1, (len(set)+most-1)/most)) {
		wide = append(wide, keys.Hull(run))
	}
	return wide
}

// shrink returns a set of at most so many bytes, which must be smallPin or more, that encloses set.
func shrink(set []*pb.Span, bytes int) []*pb.Span {
	set = widen(set, maxPinSpans)
	for i, span := range set {
		set[i] = &pb.Span{Start: span.Start[:min(len(span.Start), shortKey)], End: span.End}
		if len(span.End) > shortKey {
			set[i].End = keys.Prefix(span.End[:shortKey]).End
		}
	}
	for set = keys.Normalize(set); sizeOf(set) > bytes; {
		set = widen(set, (len(set)+1)/2)
	}
	return set
}
