package control

import (
	"bytes"
	"time"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// settleTime is how long a range may go unreported or unled before that counts as a fault rather
// than as a split or a change of leader that is still being reported.
const settleTime = 1500 * time.Millisecond

// directory is the latest word on every range. A split leaves a range its first key, so that key
// names the range for life.
type directory struct {
	byStart *btree.BTreeG[*entry]
	// led holds, by node, the entries that name it as leader.
	led map[uint32]map[*entry]struct{}
	// vouched holds the ids of the ranges that a leader has reported.
	vouched map[uint64]bool
}

type entry struct {
	start []byte
	state *pb.RangeState // replaced, never modified
	since time.Duration  // when the route last changed
}

func newDirectory() directory {
	return directory{
		byStart: btree.NewG(32, func(a, b *entry) bool { return bytes.Compare(a.start, b.start) < 0 }),
		led:     map[uint32]map[*entry]struct{}{},
		vouched: map[uint64]bool{},
	}
}

// record takes in what a node says of its ranges, and reports whether any route changed.
// A full list also unseats the node from the ranges that it leaves out.
func (d *directory) record(now time.Duration, node uint32, states []*pb.RangeState, full bool) (changed bool) {
	claimed := make(map[*entry]bool, len(states))
	for _, state := range states {
		e := d.entryFor(state.GetRoute().GetRange())
		if e == nil {
			continue
		}
		if claimed[e] = state.Route.Leader == node; claimed[e] {
			d.vouched[state.Route.Range.Id] = true
		}
		if supersedes(node, state.Route, e.state.GetRoute()) {
			changed = d.set(now, e, state) || changed
		}
	}
	if full {
		for e := range d.led[node] {
			if !claimed[e] {
				unled := e.state.CloneVT()
				unled.Route.Leader = 0
				changed = d.set(now, e, unled) || changed
			}
		}
	}
	return changed
}

// entryFor finds or makes the entry of a descriptor. It returns nil if that is missing, or from a copy of a folder.
func (d *directory) entryFor(desc *pb.Range) *entry {
	if desc == nil {
		return nil
	}
	e := &entry{start: desc.Span.GetStart()}
	known, ok := d.byStart.Get(e)
	if ok && sameGeneration(known.state.Route.Range, desc) { // as nearly all are, and that one has been weeded for
		return known
	}
	if !d.dropReplaced(desc) || !d.weedOut(desc) {
		return nil
	}
	if known, ok = d.byStart.Get(e); ok {
		return known
	}
	d.byStart.ReplaceOrInsert(e)
	return e
}

// sameGeneration is false for descriptors with one voter, since a copy of a folder numbers its own.
func sameGeneration(a, b *pb.Range) bool {
	return a.Id == b.Id && a.Generation == b.Generation && !sole(a) && !sole(b)
}

func sole(rg *pb.Range) bool {
	voters := 0
	for _, m := range rg.Members {
		if !m.Learner {
			voters++
		}
	}
	return voters == 1
}

// dropReplaced drops the entries of the ranges that a recovered one has replaced, and reports whether it has not been replaced itself.
func (d *directory) dropReplaced(desc *pb.Range) (current bool) {
	at, current := &entry{start: desc.Span.GetStart()}, true
	d.byStart.DescendLessOrEqual(at, func(e *entry) bool {
		current = !keys.Replaces(e.state.Route.Range, desc)
		return false
	})
	d.dropWithin(desc, func(other *pb.Range) bool { return keys.Replaces(desc, other) })
	return current
}

// weedOut drops the entries that a descriptor shows to be from a copy of a folder, and reports whether it is not such a one itself.
// No range goes back to one voter, so a range with one cannot start within a range with more, whatever their generations.
func (d *directory) weedOut(desc *pb.Range) (sound bool) {
	at, sound := &entry{start: desc.Span.GetStart()}, true
	if sole(desc) {
		d.byStart.DescendLessOrEqual(at, func(e *entry) bool {
			around := e.state.Route.Range
			sound = sole(around) || !keys.Contains(around.Span, at.start)
			return false
		})
		return sound
	}
	d.dropWithin(desc, sole)
	return true
}

// dropWithin drops chosen entries of those that start within a range.
func (d *directory) dropWithin(desc *pb.Range, chosen func(*pb.Range) bool) {
	var dropped []*entry
	d.byStart.AscendGreaterOrEqual(&entry{start: desc.Span.GetStart()}, func(e *entry) bool {
		within := keys.Contains(desc.Span, e.start)
		if within && chosen(e.state.Route.Range) {
			dropped = append(dropped, e)
		}
		return within
	})
	for _, e := range dropped {
		d.byStart.Delete(e)
		delete(d.led[e.state.Route.Leader], e)
	}
}

// supersedes lets a follower's word count only where it tells of a newer descriptor. A leader's own word counts
// against any route that names no leader, whose term may be that of a candidate that has since lost its disk.
func supersedes(node uint32, r, old *pb.Route) bool {
	if r.Range.Generation != old.GetRange().GetGeneration() || old == nil {
		return r.Range.Generation >= old.GetRange().GetGeneration()
	}
	return r.Leader != 0 && r.Term >= old.Term || r.Leader == node && old.Leader == 0
}

func (d *directory) set(now time.Duration, e *entry, state *pb.RangeState) (changed bool) {
	old, leader := e.state.GetRoute(), state.Route.Leader
	e.state = state
	if old != nil && old.Leader == leader && old.Range.Generation == state.Route.Range.Generation {
		return false
	}
	e.since = now
	delete(d.led[old.GetLeader()], e)
	if d.led[leader] == nil {
		d.led[leader] = map[*entry]struct{}{}
	}
	d.led[leader][e] = struct{}{}
	return true
}

// walk visits states that tile span, in key order, until visit returns false. Keys that nobody has
// spoken for come as range 0. settled is false while a split or a change of leader is half reported.
func (d *directory) walk(now time.Duration, span *pb.Span, visit func(state *pb.RangeState, settled bool) bool) {
	first := &entry{start: span.GetStart()}
	last := &entry{}
	d.byStart.DescendLessOrEqual(first, func(e *entry) bool {
		first, last = e, e
		return false
	})
	// upTo visits what lies between the start of last and end, the start of the next entry.
	upTo := func(end []byte) bool {
		settled, from := now-last.since > settleTime, last.start
		if state := last.state; state != nil {
			own := state.Route.Range.Span
			if len(end) > 0 && keys.Below(end, own.GetEnd()) {
				state = state.CloneVT()
				state.Route.Range.Span = &pb.Span{Start: from, End: end}
			}
			fine := state == last.state && state.Route.Leader != 0
			if keys.Overlap(own, span) && !visit(state, settled || fine) {
				return false
			}
			if from = own.GetEnd(); len(from) == 0 {
				return true
			}
		}
		if !keys.Below(from, end) {
			return true
		}
		gap := &pb.Span{Start: from, End: end}
		return !keys.Overlap(gap, span) || visit(&pb.RangeState{Route: &pb.Route{Range: &pb.Range{Span: gap}}}, settled)
	}
	more := true
	d.byStart.AscendGreaterOrEqual(first, func(e *entry) bool {
		if e != last {
			more = upTo(e.start) && keys.Below(e.start, span.GetEnd())
			last = e
		}
		return more
	})
	if more {
		upTo(nil)
	}
}
