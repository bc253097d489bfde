package chain

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A later job that finds a write as it wants it switches nothing, and so is not its author. An undo must not go against it even so:
//
//	             rewind 1, to 15    rewind 2, to 5    undo 1
//	put at 10    on                 off               off
//	put at 20    off                off already       stays off
//
// Such a job may leave no trace in the key, so the planner says what each has asked for: see pb.Ruling.

// Heed follows Overrule. It sets Moved on each write that an undo sets out to switch, and that a ruling wants as it is.
func (c *Chain) Heed(rulings []*pb.Ruling) {
	for _, r := range rulings {
		if !c.isRuledBy(r) {
			continue
		}
		for i := range c.Writes {
			if w := &c.Writes[i]; w.Role.Open() && !w.Moved {
				w.Moved = c.wantsAsItIs(r, i)
			}
		}
	}
}

// RulingOn returns the latest ruling for which Heed has found a write, or nil.
func (c *Chain) RulingOn(w Write, rulings []*pb.Ruling) *pb.Ruling {
	for _, r := range slices.Backward(rulings) {
		if w.Overruled() && c.isRuledBy(r) && c.wantsAsItIs(r, c.Find(w.At, w.Txn)) {
			return r
		}
	}
	return nil
}

// isRuledBy reports whether a ruling covers the key. The spans of a plain rewind may be only an outline of its keys, but it has a switch in each that matters.
func (c *Chain) isRuledBy(r *pb.Ruling) bool {
	return keys.Has(r.Spans, c.Key) && (r.Restore || r.Filter != nil || c.switchAt(r.At) >= 0) && (r.RevivedAt == 0 || c.switchAt(r.RevivedAt) >= 0)
}

func (c *Chain) wantsAsItIs(r *pb.Ruling, i int) bool {
	switch w := &c.Writes[i]; {
	case w.At > r.At:
		return false
	case r.Restore:
		return w.On || r.Until == 0 || w.At <= r.Until
	case r.Filter != nil:
		return !w.On && w.At > r.To && w.Chosen(r.Filter)
	default:
		return w.On == c.wasOn(i, r.To)
	}
}

// wasOn reports whether a write was on at a timestamp.
func (c *Chain) wasOn(i int, ts int64) bool {
	on := c.Writes[i].On
	for n := len(c.Switches) - 1; n >= 0 && c.Switches[n].At > ts; n-- {
		_, switched := slices.BinarySearch(c.flips[c.Switches[n].first:c.Switches[n].end], int32(i))
		on = on != switched
	}
	return on && c.Writes[i].At <= ts
}
