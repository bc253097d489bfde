package mvcc

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The chunks list writes, and a chain also needs to know which of them rewinds have switched. That follows from each
// rewind's marker and exceptions, whether or not it has settled. So the index keeps those of the latest rewinds in memory.
// A chain that reaches back past one that it has forgotten is read from the versions.

// indexedRewind is a rewind of format 2 that has committed in the range. It is not modified.
type indexedRewind struct {
	marker     *pb.Marker
	exceptions chain.Exceptions
	// rule is the marker's, with the ids of its list.
	rule  *pb.Rule
	bytes int
}

func (r *indexedRewind) covers(key []byte) bool {
	return keys.Has(r.marker.Spans, key) && (!r.marker.Rule.GetListed() || lists(r.exceptions, key))
}

// The index forgets its oldest rewinds once they pass any of these. An undo or a second repair usually follows within minutes.
const (
	mostRewinds     = 16
	mostRewindBytes = 1 << 20
	rewindLife      = int64(time.Hour / time.Microsecond)
)

// LastRewound tells an index that has just been opened of View.Rewound. Otherwise it takes any write before that for a rewind.
func (x *ChangeIndex) LastRewound(at int64) { x.forgotten = at }

// NoteRewind is told of every rewind of format 2 as it commits, and of the pieces that the range then has.
func (x *ChangeIndex) NoteRewind(m *pb.Marker, staged []HeldPiece) {
	r := indexedRewind{marker: m, exceptions: (&View{Staged: staged}).exceptions(m), bytes: m.SizeVT()}
	r.rule = r.exceptions.WithIDs(m.Rule)
	for _, piece := range r.exceptions {
		r.bytes += piece.SizeVT() + piece.Shelved.Bytes()
	}
	// Rewinds of different keys may commit out of order.
	i := len(x.rewinds)
	for i > 0 && x.rewinds[i-1].marker.At > m.At {
		i--
	}
	x.rewinds = slices.Insert(slices.Clip(x.rewinds), i, r)
	if excess := len(x.rewinds) - mostRewinds; excess > 0 {
		x.forgetRewinds(x.rewinds[excess-1].marker.At)
	}
}

// ExpireRewinds gives back the memory of those that are old at a timestamp, or too large.
// While the range has markers, it holds their exceptions anyway.
func (x *ChangeIndex) ExpireRewinds(now int64, hasMarkers bool) {
	x.forgetRewinds(now - rewindLife)
	bytes := 0
	for _, r := range slices.Backward(x.rewinds) {
		if bytes += r.bytes; bytes > mostRewindBytes && !hasMarkers {
			x.forgetRewinds(r.marker.At)
			return
		}
	}
}

func (x *ChangeIndex) forgetRewinds(upTo int64) {
	for len(x.rewinds) > 0 && x.rewinds[0].marker.At <= upTo {
		x.forgotten, x.rewinds = max(x.forgotten, x.rewinds[0].marker.At), slices.Clone(x.rewinds[1:])
	}
}

// rewindsIn returns the rewinds that committed in (after, upTo], oldest first, unless the index may lack some. It always
// lacks one of format 1, and one that a view only imagines.
func (v *View) rewindsIn(after, upTo int64) (found []indexedRewind, known bool) {
	x, latest := &v.ChangeIndex, v.ChangeIndex.forgotten
	for _, r := range x.rewinds {
		if latest = max(latest, r.marker.At); after < r.marker.At && r.marker.At <= upTo {
			found = append(found, r)
		}
	}
	lacks := func(m *pb.Marker) bool {
		same := func(r indexedRewind) bool {
			return r.marker.At == m.At && r.marker.Job == m.Job && r.marker.Attempt == m.Attempt
		}
		return after < m.At && m.At <= upTo && !slices.ContainsFunc(found, same)
	}
	return found, (after >= x.forgotten || upTo <= after) && v.Rewound <= latest && !slices.ContainsFunc(v.Markers, lacks)
}

// chainFloor returns the floor that all chains from a timestamp may share, and the rewinds above it.
func (v *View) chainFloor(after, upTo int64) (floor int64, rewinds []indexedRewind, known bool) {
	for floor = after; ; {
		rewinds, known = v.rewindsIn(floor, upTo)
		lowest := floor
		for _, r := range rewinds {
			lowest = min(lowest, r.marker.To)
		}
		if lowest == floor || !known {
			return floor, rewinds, known
		}
		floor = lowest
	}
}

// applyRewinds adds to a chain that has only its writes the switches that some rewinds made.
func applyRewinds(c *chain.Chain, rewinds []indexedRewind) {
	all := c.Writes
	for i := range rewinds {
		r, m := &rewinds[i], rewinds[i].marker
		if all[0].At >= m.At || !r.covers(c.Key) {
			continue
		}
		c.Writes = all[:c.After(m.At-1)]
		c.Rewind(m.At, m.To, r.rule, r.exceptions)
		c.Writes = all
	}
}

// TallyUnlisted passes add the versions in (after, upTo] that rewinds have made and the index has yet to list, so that Tally
// with writesOnly has all the rest. It reports whether it has, which it cannot if those rewinds are unknown, or one takes more than a budget.
func (r *Reader) TallyUnlisted(spans []*pb.Span, after, upTo int64, budget int, add func(Run) bool) (all bool, _ error) {
	x := &r.view.ChangeIndex
	if x.covers(after, upTo) {
		return true, nil
	}
	rewinds, known := r.view.rewindsIn(max(after, x.whole), upTo)
	if !known || !r.view.indexed(after, upTo, true) {
		return false, nil
	}
	for _, found := range rewinds {
		m := found.marker
		tag, walk := pb.RewindTag(m.Job), Walk{Spans: keys.Common(spans, m.Spans), After: m.At - 1, UpTo: m.At, Budget: budget, Awaited: true, OnlyWindow: true}
		walk.Only = []Selection{{After: walk.After, UpTo: walk.UpTo, Undone: true}}
		run := Run{Tag: []byte(tag), Rewound: true, Count: 1, First: m.At, Last: m.At}
		if resume, err := r.Each(walk, func(c *Cursor) bool { return c.tag(c.Newest()) != tag || add(run) }); resume != nil || err != nil {
			return false, err
		}
	}
	return true, nil
}
