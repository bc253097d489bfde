package sim

import (
	"slices"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A pin holds only its own keys, so old history is read, and rewound to, right beside keys that have lost theirs.
func init() {
	reading = append(reading, work{3, "look back under a pin", (*actor).lookBackUnderPin})
	repairing = append(repairing, work{2, "rewind to a pin", func(a *actor) {
		if len(a.pins) > 0 {
			r, p := a.anyRewind(), pick(a.world, a.pins...)
			if r.Undoes == nil && r.Until == 0 {
				r.Spans, r.To, r.Leave = p.Spans, p.At, nil
				a.rewind(r)
			}
		}
	}})
}

func (a *actor) lookBackUnderPin() {
	if len(a.pins) == 0 {
		return
	}
	p := pick(a.world, a.pins...)
	r := &check.Read{Query: pick(a.world, check.Scan, check.Diff, check.Activity), Spans: p.Spans, AsOf: max(p.At+1, a.timestamp()), Pin: &p.Pin}
	if r.Query != check.Scan {
		r.Since = p.At
	}
	if a.world.OneIn(4) { // which it may not cover
		if r.Spans = a.spans(); !encloses(p.Spans, r.Spans) {
			r.Pin = nil
		}
	}
	a.read(r, a.world.Rand.IntN(4))
}

// encloses reports whether each of the inner spans lies within one of the outer.
func encloses(outer, inner []check.Span) bool {
	return !slices.ContainsFunc(inner, func(in check.Span) bool {
		return !slices.ContainsFunc(outer, func(out check.Span) bool {
			return out.Start <= in.Start && (out.End == "" || in.End != "" && in.End <= out.End)
		})
	})
}
