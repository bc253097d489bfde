package mvcc

import (
	"errors"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A split of release 0.2.0 could miss a record that had just been made or switched, on each replica by itself. The left
// half then has the whole record, which reaches past its end. The right half has none, or the one from before the switch:
//
//	ranges     a──────m──────z
//	mislaid       c───────p        in the left half

// Mislaid returns what a range's records have past its end, in pieces of a bounded size. Any reader of the engine will do.
func (r *Reader) Mislaid(of *pb.Range) (found []*pb.SpanDelete, err error) {
	if len(of.Span.GetEnd()) == 0 {
		return nil, nil
	}
	past := &pb.Span{Start: of.Span.End}
	err = r.eachRecord(spanDeletesFrom(of.Id, 0), spanDeletesFrom(of.Id, math.MaxInt64), noSets, func(_ []byte, _ int64, d *pb.SpanDelete) error {
		// A shared set stays within its range.
		d.Parts = slices.DeleteFunc(d.Parts, shares)
		if d = clipped(d, past); len(d.Parts) > 0 {
			found = append(found, divided(d.CloneVT())...)
		}
		return nil
	})
	return found, err
}

func shares(p *pb.SpanDelete_Part) bool { return p.Within != 0 }

// MendSpanDelete gives a replica those keys of a mislaid record that it has no record for, or only one from before a switch.
// The record's UnsureUntil is the last rewind that should perhaps have switched it. If that one's planner asked a replica
// that lacked the record, it may have spared the range, so a replica's own record is in doubt too.
// Like a split, it reads what is in the engine and in this batch.
func (b *Batch) MendSpanDelete(v View, bounds *pb.Span, mislaid *pb.SpanDelete) {
	d := clipped(mislaid, bounds)
	d.Parts = slices.DeleteFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { // it may have been collected
		return lastChange(d, p) <= v.thresholds().Clip(keys.Hull(p.Spans)).Lowest()
	})
	if len(d.Parts) == 0 {
		return
	}
	var current []*pb.Span
	b.check(b.eachPending(spanDeletesFrom(v.Range, d.At), spanDeletesFrom(v.Range, math.MaxInt64), func(key, value []byte) error {
		_, name, _ := splitRecordKey(key)
		changed, made := timesOf(name)
		if made != d.At {
			return nil
		}
		own := new(pb.SpanDelete)
		if err := pb.DecodeStored(own, value); err != nil || own.Client != d.Client || own.Sequence != d.Sequence {
			return err
		}
		outdated := v.dropOutdated(own, d)
		for _, p := range own.Parts {
			current = append(current, p.Spans...)
			meets := func(o *pb.SpanDelete_Part) bool { return keys.Meet(p.Spans, o.Spans) }
			if max(lastChange(own, p), own.UnsureUntil) < d.UnsureUntil && slices.ContainsFunc(d.Parts, meets) {
				own.UnsureUntil, outdated = d.UnsureUntil, true
			}
		}
		if !slices.ContainsFunc(own.Parts, shares) { // a shared set is found by the time in its record's name
			changed = max(changed, own.UnsureUntil)
		}
		if !outdated {
			return nil
		} else if len(own.Parts) == 0 {
			return b.batch.Delete(key, nil)
		}
		return errors.Join(b.batch.Delete(key, nil), setSpanDelete(b.batch, v.Range, changed, own))
	}))
	current = keys.Normalize(current)
	for _, p := range d.Parts {
		if p.Spans = keys.Subtract(p.Spans, current); len(p.Spans) == 0 {
			continue
		}
		// Which rewinds have settled differs between replicas, so any that is later than the record counts as missed.
		one, changed := clipped(d, bounds), lastChange(d, p)
		if one.Parts, one.UnsureUntil = []*pb.SpanDelete_Part{p}, max(v.Rewound, d.UnsureUntil); one.UnsureUntil <= changed {
			one.UnsureUntil = 0
		}
		b.check(setSpanDelete(b.batch, v.Range, max(changed, one.UnsureUntil), one))
	}
}

// lastChange returns when a part of a span delete was made or last switched.
func lastChange(d *pb.SpanDelete, p *pb.SpanDelete_Part) int64 {
	return slices.Max(append(slices.Clip(p.Switched), d.At))
}

// dropOutdated takes from a replica's own record the keys in which it lacks a switch that another copy has, and that no
// marker has yet to make. It reports whether there were any.
func (v *View) dropOutdated(own, other *pb.SpanDelete) (dropped bool) {
	for _, p := range own.Parts {
		missed := func(at int64) bool {
			return !slices.Contains(p.Switched, at) && !slices.ContainsFunc(v.Markers, func(m *pb.Marker) bool { return m.At == at })
		}
		for _, o := range other.Parts {
			if p.Within == 0 && keys.Meet(p.Spans, o.Spans) && slices.ContainsFunc(o.Switched, missed) {
				p.Spans, dropped = keys.Subtract(p.Spans, o.Spans), true
			}
		}
	}
	own.Parts = slices.DeleteFunc(own.Parts, func(p *pb.SpanDelete_Part) bool { return len(p.Spans) == 0 })
	return dropped
}
