package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A walk uses the index only to choose which key to look at next, and then reads the key's own versions. So the index may
// name too many keys, such as those of the other half of a split, and must name every key that is wanted.

// Selection is some of the logical versions in (After, UpTo].
type Selection struct {
	After, UpTo int64
	// Writes leaves out the versions that rewinds of format 2 have made.
	Writes bool
	// Filter, unless it is nil, leaves only the versions that it matches.
	Filter *pb.Filter
	// Suspects, unless it is nil, adds to those the versions that it has. Conditional adds those that may have premises
	// about other keys, and then a nil Filter matches only the versions of rewinds.
	Suspects    *pb.Suspects
	Conditional bool
	// Times, unless it is nil, leaves only those that have one of these timestamps. It is sorted.
	Times []int64
	// Partition, unless it is nil, leaves only the versions that it has.
	Partition *pb.Partition
	// Undone says that only the versions of a rewind at UpTo matter.
	Undone bool
	// expired says that the time may be below the threshold.
	expired bool
}

// WrittenAt selects the writes that have one of some timestamps, which are sorted and at least one.
func WrittenAt(times []int64) Selection {
	return Selection{After: times[0] - 1, UpTo: times[len(times)-1], Writes: true, Times: times}
}

// SwitchedBy selects a version of every key of which a rewind that commits just after upTo could switch a write.
func SwitchedBy(rule *pb.Rule, to, upTo int64) Selection {
	s := Selection{After: to, UpTo: upTo, Writes: !rule.GetFilter().Empty()}
	if undone := rule.GetUndoes(); undone != 0 {
		s.After, s.UpTo, s.Undone = undone-1, undone, true
	} else if s.Writes && (rule.Dependents != pb.Rule_UNDO || rule.Suspects != nil) {
		s.Filter, s.Suspects = rule.Filter, rule.Suspects
	}
	return s
}

func (s *Selection) equal(t *Selection) bool {
	return s.After == t.After && s.UpTo == t.UpTo && s.Filter == t.Filter && s.Suspects == t.Suspects && s.Conditional == t.Conditional && s.Times == nil && t.Times == nil
}

// matches reports whether a run may have a version that is selected for its writer.
func (s *Selection) matches(run *Run) bool {
	switch {
	case s.After >= run.Last || run.First > s.UpTo:
		return false
	case s.Conditional && !run.Rewound && run.premises == anyPremises:
		return true
	case s.Filter == nil:
		return !s.Conditional || run.Rewound
	}
	return s.Filter.Matches(string(run.Tag), string(run.User), run.First)
}

// among returns about how many of a run's versions are selected. It is 0 only if none is.
func (s *Selection) among(run *Run) int {
	if s.matches(run) {
		return int(run.Count)
	} else if s.Suspects == nil || s.After >= run.Last || run.First > s.UpTo {
		return 0
	}
	return s.Suspects.Among(int(run.Count), run.First, run.Last)
}

// suspects reports whether a version is selected for its timestamp, whoever wrote it.
func (s *Selection) suspects(at int64) bool { return s.Suspects != nil && s.Suspects.Has(at) }

func (s *Selection) hasTime(at int64) bool {
	if s.Times == nil {
		return s.After < at && at <= s.UpTo
	}
	return s.listsTime(at)
}

func (s *Selection) listsTime(at int64) bool {
	_, found := slices.BinarySearch(s.Times, at)
	return found
}

// during returns the selection with only those of its times that are from first to last.
func (s Selection) during(first, last int64) Selection {
	from, _ := slices.BinarySearch(s.Times, first)
	to, _ := slices.BinarySearch(s.Times, last+1)
	s.Times = s.Times[from:to]
	return s
}

// listable returns a selection that the index has, and that names at least the same keys of some spans, if there is one.
// The index lacks the versions of a marker, but those are of keys that have a write to switch.
func (v *View) listable(s Selection, spans []*pb.Span) (Selection, bool) {
	if s.expired {
		return s, s.After >= v.ChangeIndex.kept && v.ChangeIndex.covers(s.After, s.UpTo)
	}
	for !v.indexed(s.After, s.UpTo, s.Writes) {
		i := slices.IndexFunc(v.Markers, func(m *pb.Marker) bool {
			return m.At == s.UpTo && s.UpTo-s.After == 1 && len(keys.Subtract(keys.Clip(spans, v.Span), m.Spans)) == 0
		})
		if i < 0 {
			return s, false
		}
		m := v.Markers[i]
		s = SwitchedBy(v.exceptions(m).Narrow(m.Rule, m.To, m.At), m.To, s.After)
	}
	return s, true
}

// listing is the part of the index that a selection needs.
type listing struct {
	Selection
	chunks []listedChunk
	// recent has the tail's changes that are selected.
	recent []change
	// selected is about how many changes are, and size the weight of those that must be decoded to find them.
	selected, size int
	// passed is how many changes all the chunks of its time have, and hull what it was made for.
	passed int
	hull   *pb.Span
}

type listedChunk struct {
	summaryKey       []byte
	earliest, latest int64
	// writers says which are selected, or is nil if all are.
	writers []bool
}

// list reads the summaries for a selection. It returns nil as soon as they show more than the most that may be selected, or decoded.
func (r *Reader) list(s Selection, hull *pb.Span, mostSelected, mostSize int) (*listing, error) {
	l, c := &listing{Selection: s, hull: hull}, chunks{reader: r}
	fits := func() bool { return l.selected <= mostSelected && l.size <= mostSize }
	if last := r.listed; last != nil && s.Filter != nil && last.equal(&s) && keys.Encloses(last.hull, hull) {
		if l = last; !fits() {
			return nil, nil
		}
		return l, nil
	}
	err := c.each(hull, s.After, s.UpTo, func(sum *summary) bool {
		r.stepsLeft, l.passed = r.stepsLeft-1, l.passed+sum.count
		selected := 0
		for i := range sum.runs {
			selected += s.among(&sum.runs[i])
		}
		if s.Times != nil {
			selected = min(selected, len(s.during(sum.earliest, sum.latest).Times))
		}
		if selected == 0 {
			return true
		}
		chunk := listedChunk{summaryKey: bytes.Clone(sum.key), earliest: sum.earliest, latest: sum.latest}
		for i := 0; i < len(sum.runs) && (s.Filter != nil || s.Conditional); i++ {
			chunk.writers = append(chunk.writers, s.matches(&sum.runs[i]))
		}
		l.chunks, l.selected, l.size = append(l.chunks, chunk), l.selected+selected, l.size+sum.weight()
		r.stepsLeft -= sum.count / changesPerStep
		return fits()
	})
	if err != nil || !fits() {
		return nil, err
	}
	buffered := 0
	for change := range r.view.ChangeIndex.tail.all() {
		if buffered++; s.hasTime(change.at) && keys.Contains(hull, change.key) {
			run := readWriter(&rows.Fields{Rest: change.writer})
			if run.First, run.Last = change.at, change.at; s.matches(&run) || s.suspects(change.at) {
				l.recent = append(l.recent, change)
			}
		}
	}
	r.stepsLeft, l.selected = r.stepsLeft-buffered/changesPerStep, l.selected+len(l.recent)
	if s.Filter != nil {
		r.listed = l
	}
	return l, nil
}

// open reads a listing's bodies, and moves to its first key at or above from.
func (r *Reader) open(l *listing, from []byte) (*changedKeys, error) {
	k, c := newChangedKeys(r.yield), chunks{reader: r}
	for i, chunk := range l.chunks {
		if i%chunksPerYield == chunksPerYield-1 {
			r.yield()
		}
		k.bodies = append(k.bodies, selectedBody{bodyReader: k.keep(c.body(chunk.summaryKey, chunk.earliest)), Selection: l.during(chunk.earliest, chunk.latest), writers: chunk.writers})
	}
	if len(l.recent) > 0 {
		b := bodyReader{body: encodeChunk(l.recent).body, earliest: slices.MinFunc(l.recent, compareTimes).at}
		k.bodies = append(k.bodies, selectedBody{bodyReader: b, Selection: l.Selection})
	}
	k.start(from, r.yield)
	return k, c.close()
}

// A walk merges its changes from the start if they are few. Otherwise it steps from key to key, which is quickest where
// most are wanted, and merges them once it has missed some. Each page loads them again, so there may be only so
// many for each step of its budget as take the time of that step.
const (
	fewChanges     = 2000
	changesPerStep = 30
	mostChanges    = 2_000_000
	chunksPerYield = 16
	// After apartKeys in a row that each took a seek, a walk seeks the rest through the bloom filters.
	apartKeys = 16
)

// beginIndex follows the index from the start if it has few changes for the walk. A condition's window has no end, and
// its span is most often too small to gain by that.
func (c *Cursor) beginIndex() {
	w := c.walk
	if c.indexTried = w.After == 0 || w.Reverse || len(c.spans) == 0; c.indexTried {
		return
	}
	hull := keys.Intersect(keys.Hull(c.spans), c.bounds)
	switch c.end, c.indexTried = hull.End, len(w.Only) > 0; {
	case c.indexTried:
		c.findChanges(hull.Start, mostChanges)
	case w.UpTo != math.MaxInt64:
		c.findChanges(hull.Start, fewChanges)
	}
	if l := c.listing; l != nil && (l.selected <= fewChanges || l.Times != nil) {
		c.openChanges(hull.Start)
		c.point = !w.StoredOnly
	}
}

// Miss says that the present key was not wanted, though it is in the walk's window.
func (c *Cursor) Miss() { c.misses += hitWeight + 2 }

// followsIndex reports whether the pass does, which it may begin to now.
func (c *Cursor) followsIndex() bool {
	if c.changed != nil || c.misses < scoutAfter {
		return c.changed != nil
	}
	if !c.indexTried {
		c.indexTried = true
		c.findChanges(c.Key(), mostChanges)
	}
	if c.listing != nil {
		c.openChanges(c.Key())
	}
	return c.changed != nil
}

// findChanges lists whichever selects fewest, of the walk's window and its selections.
func (c *Cursor) findChanges(from []byte, mostSize int) {
	w, hull, fewest := c.walk, &pb.Span{Start: from, End: c.end}, math.MaxInt
	mostSize = min(mostSize, changesPerStep*min(w.Budget, mostChanges))
	// The one with the shortest time goes first, since the reading of the others can stop once they select more.
	for _, s := range slices.SortedStableFunc(slices.Values(append(slices.Clip(w.Only), Selection{After: w.After, UpTo: w.UpTo})), byDuration) {
		if s, ok := c.view.listable(s, w.Spans); ok && fewest > 0 {
			l, err := c.reader.list(s, hull, fewest, mostSize)
			if c.fail(err); l != nil && l.selected < fewest {
				c.listing, fewest = l, l.selected
			}
		}
	}
}

func byDuration(a, b Selection) int { return cmp.Compare(a.UpTo-a.After, b.UpTo-b.After) }

func (c *Cursor) openChanges(from []byte) {
	var err error
	c.changed, err = c.reader.open(c.listing, from)
	c.fail(err)
}

// nextChanged puts in seekKey the prefix of the first changed key at or above from, if the present span has one.
func (c *Cursor) nextChanged(from []byte) bool {
	next := c.changed.seek(from)
	if c.changed.malformed {
		c.fail(errMalformedIndex)
	}
	if next == nil {
		return false
	}
	c.seekKey = appendPrefix(c.seekKey[:0], c.view.Space.region(), next.key)
	return compare(c.seekKey, c.upper) < 0
}

// followIndex moves the iterator to the next changed key of the present span.
func (c *Cursor) followIndex() bool {
	if !c.nextChanged(c.prefix[1:]) { // the key and a zero byte, which is the next there can be
		return false
	} else if c.point {
		return c.seekChanged()
	}
	if c.readAhead(); c.at != 0 {
		c.it.NextPrefix()
	}
	if !c.it.Valid() || compare(c.it.Key(), c.seekKey) >= 0 {
		c.apart = 0
		return c.it.Valid()
	}
	c.work, c.apart = c.work+seekWork, c.apart+1
	valid := c.it.SeekGE(c.seekKey)
	c.point = c.apart >= apartKeys && !c.walk.StoredOnly
	return valid
}

// seekChanged seeks the key in seekKey, or else the next changed one that has a version. The bloom filters spare it
// the levels that lack the key, but the iterator cannot step on to another.
func (c *Cursor) seekChanged() bool {
	for {
		c.readAhead()
		prefix := len(c.seekKey)
		if c.work, c.seekKey = c.work+seekWork, appendSuffix(c.seekKey, math.MaxInt64); c.it.SeekPrefixGE(c.seekKey) || c.it.Error() != nil {
			return c.it.Valid()
		} else if !c.nextChanged(c.seekKey[1:prefix]) {
			return false
		}
	}
}
