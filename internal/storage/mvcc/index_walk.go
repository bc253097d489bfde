package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	// Times, unless it is nil, leaves only those that have one of these timestamps. It is sorted.
	Times []int64
	// Partition, unless it is nil, leaves only the versions that it has.
	Partition *pb.Partition
}

// WrittenAt selects the writes that have one of some timestamps, which are sorted and at least one.
func WrittenAt(times []int64) Selection {
	return Selection{After: times[0] - 1, UpTo: times[len(times)-1], Writes: true, Times: times}
}

// SwitchedBy selects a version of every key of which a rewind that commits just after upTo could switch a write.
func SwitchedBy(rule *pb.Rule, to, upTo int64) Selection {
	s := Selection{After: to, UpTo: upTo, Writes: !rule.GetFilter().Empty()}
	if undone := rule.GetUndoes(); undone != 0 {
		s.After, s.UpTo = undone-1, undone
	} else if s.Writes && rule.Dependents != pb.Rule_UNDO {
		s.Filter = rule.Filter
	}
	return s
}

// matches reports whether a run may have a version that is selected.
func (s *Selection) matches(run *Run) bool {
	return s.After < run.Last && run.First <= s.UpTo && (s.Filter == nil || s.Filter.Matches(string(run.Tag), string(run.User), run.First))
}

func (s *Selection) hasTime(at int64) bool {
	if s.Times == nil {
		return s.After < at && at <= s.UpTo
	}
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
	for !v.indexed(s.After, s.UpTo, s.Writes) {
		i := slices.IndexFunc(v.Markers, func(m *pb.Marker) bool {
			return m.At == s.UpTo && s.UpTo-s.After == 1 && len(keys.Subtract(keys.Clip(spans, v.Span), m.Spans)) == 0
		})
		if i < 0 {
			return s, false
		}
		s = SwitchedBy(v.Markers[i].Rule, v.Markers[i].To, s.After)
	}
	return s, true
}

// listing is the part of the index that a selection needs.
type listing struct {
	Selection
	chunks []listedChunk
	// recent has the tail's changes that are selected.
	recent []change
	// selected is about how many changes are, and size how many must be decoded to find them.
	selected, size int
	// last is no earlier than any of them.
	last int64
	// prefix starts every key of the chunks and of recent. It is nil until there is one.
	prefix []byte
}

func (l *listing) enclose(key []byte) {
	if l.prefix == nil {
		l.prefix = append([]byte{}, key...)
	}
	l.prefix = l.prefix[:sharedBytes(l.prefix, key)]
}

type listedChunk struct {
	summaryKey       []byte
	earliest, latest int64
	// writers says which are selected, or is nil if all are.
	writers []bool
}

// list reads the summaries for a selection. It returns nil as soon as they show more than the most that may be selected, or decoded.
func (r *Reader) list(s Selection, hull *pb.Span, mostSelected, mostSize int) (*listing, error) {
	l, c := &listing{Selection: s}, chunks{reader: r}
	fits := func() bool { return l.selected <= mostSelected && l.size <= mostSize }
	err := c.each(hull, s.After, s.UpTo, func(sum *summary) bool {
		r.ration--
		selected := 0
		for i := range sum.runs {
			if s.matches(&sum.runs[i]) {
				selected, l.last = selected+int(sum.runs[i].Count), max(l.last, sum.runs[i].Last)
			}
		}
		if s.Times != nil {
			selected = min(selected, len(s.during(sum.earliest, sum.latest).Times))
		}
		if selected == 0 {
			return true
		}
		chunk := listedChunk{summaryKey: bytes.Clone(sum.key), earliest: sum.earliest, latest: sum.latest}
		for i := 0; i < len(sum.runs) && s.Filter != nil; i++ {
			chunk.writers = append(chunk.writers, s.matches(&sum.runs[i]))
		}
		l.chunks, l.selected, l.size = append(l.chunks, chunk), l.selected+selected, l.size+sum.count
		l.enclose(sum.firstKey)
		l.enclose(sum.lastKey)
		r.ration -= sum.count / changesPerStep
		return fits()
	})
	if err != nil || !fits() {
		return nil, err
	}
	buffered := 0
	for change := range r.view.Index.tail.all() {
		if buffered++; s.hasTime(change.at) && keys.Contains(hull, change.key) {
			run := readWriter(&rows.Fields{Rest: change.writer})
			if run.First, run.Last = change.at, change.at; s.matches(&run) {
				l.recent, l.last = append(l.recent, change), max(l.last, change.at)
				l.enclose(change.key)
			}
		}
	}
	r.ration, l.selected = r.ration-buffered/changesPerStep, l.selected+len(l.recent)
	return l, nil
}

// changedKeys is the keys of a listing, in order. It merges the chunks' bodies, in a heap.
type changedKeys struct {
	bodies []placedBody
	// shared is how many bytes all the keys start with.
	shared    int
	malformed bool
	// ahead has the keys that have been merged, each after its length, of which so many bytes are passed. They are merged many at a time, since the
	// blocks that a walk reads between two keys would push the bodies out of the processor's cache.
	ahead         []byte
	passed, batch int
}

// placedBody has beside a body the bytes of its key that follow those that all share, which decide most comparisons.
type placedBody struct {
	lead uint64
	*selectedBody
}

func (k *changedKeys) place(b *selectedBody) placedBody {
	var lead [8]byte
	copy(lead[:], b.key[min(k.shared, len(b.key)):])
	return placedBody{binary.BigEndian.Uint64(lead[:]), b}
}

func (a placedBody) before(b placedBody) bool {
	return a.lead < b.lead || a.lead == b.lead && bytes.Compare(a.key, b.key) < 0
}

// selectedBody steps through the changes of a body that are selected.
type selectedBody struct {
	*bodyReader
	Selection
	writers []bool
}

// open reads a listing's bodies, and moves to its first key at or above from.
func (r *Reader) open(l *listing, from []byte) (*changedKeys, error) {
	k, c := &changedKeys{shared: len(l.prefix)}, chunks{reader: r}
	add := func(b *selectedBody) {
		if k.advance(b, from) {
			k.bodies = append(k.bodies, k.place(b))
		}
	}
	for i, chunk := range l.chunks {
		if i%chunksPerYield == chunksPerYield-1 {
			r.yield()
		}
		add(&selectedBody{c.body(chunk.summaryKey, chunk.earliest), l.during(chunk.earliest, chunk.latest), chunk.writers})
	}
	if len(l.recent) > 0 {
		slices.SortStableFunc(l.recent, compareTimes)
		b := &bodyReader{earliest: l.recent[0].at}
		_, b.body = encodeChunk(l.recent)
		add(&selectedBody{b, l.Selection, nil})
	}
	for i := len(k.bodies)/2 - 1; i >= 0; i-- {
		k.sink(i)
	}
	return k, c.close()
}

// advance moves a body to its next selected change whose key is at least from.
func (k *changedKeys) advance(b *selectedBody, from []byte) bool {
	for b.next() {
		// A writer that the summary lacks is not trusted to be one that can be left out.
		if (b.writer >= uint64(len(b.writers)) || b.writers[b.writer]) && b.hasTime(b.at) && bytes.Compare(b.key, from) >= 0 && b.Partition.Has(b.key, b.at) {
			return true
		}
	}
	k.malformed = k.malformed || b.malformed
	return false
}

// sink restores the heap below a body whose key has risen. container/heap takes twice as long.
func (k *changedKeys) sink(i int) {
	for h := k.bodies; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// seek returns the first key at or above from, which must not fall from one call to the next. It is valid until then.
func (k *changedKeys) seek(from []byte) (key []byte, found bool) {
	for k.passed < len(k.ahead) || k.merge(from) {
		key, rest, _ := rows.CutField(k.ahead[k.passed:])
		if bytes.Compare(key, from) >= 0 {
			return key, true
		}
		k.passed = len(k.ahead) - len(rest)
	}
	return nil, false
}

// merge fills ahead with keys at or above from, and reports whether there are any. It takes twice as many each time.
func (k *changedKeys) merge(from []byte) bool {
	const fewest, most = 64, 4096 // changes
	k.ahead, k.passed, k.batch = k.ahead[:0], 0, min(max(2*k.batch, fewest), most)
	var last []byte
	for left := k.batch; len(k.bodies) > 0 && (left > 0 || len(k.ahead) == 0); left-- {
		b, end := k.bodies[0].selectedBody, len(k.bodies)-1
		if last == nil && bytes.Compare(b.key, from) >= 0 || last != nil && !bytes.Equal(b.key, last) {
			k.ahead = rows.AppendField(k.ahead, b.key)
			last = k.ahead[len(k.ahead)-len(b.key):]
		}
		if k.advance(b, from) {
			k.bodies[0] = k.place(b)
		} else {
			k.bodies[0], k.bodies = k.bodies[end], k.bodies[:end]
		}
		k.sink(0)
	}
	return len(k.ahead) > 0
}

// A walk merges its changes from the start if they are few. Otherwise it steps from key to key, which is quickest where
// most are wanted, and merges them once it has missed some. Each page loads them again, so there may be only so
// many for each step of its budget as take the time of that step.
const (
	fewChanges     = 2000
	changesPerStep = 30
	mostChanges    = 2_000_000
	chunksPerYield = 16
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

// LastSelected returns a timestamp after which the walk's window has no write that all its selections have.
func (c *Cursor) LastSelected() int64 {
	if c.listing == nil {
		return c.walk.UpTo
	}
	return c.listing.last
}

// nextChanged puts in seekKey the prefix of the first changed key at or above from, if the present span has one.
func (c *Cursor) nextChanged(from []byte) bool {
	key, found := c.changed.seek(from)
	if c.changed.malformed {
		c.fail(errMalformedIndex)
	}
	c.seekKey = appendPrefix(c.seekKey[:0], c.view.Space.region(), key)
	return found && compare(c.seekKey, c.upper) < 0
}

// followIndex moves the iterator to the next changed key of the present span.
func (c *Cursor) followIndex() bool {
	if !c.nextChanged(c.prefix[1:]) { // the key and a zero byte, which is the next there can be
		return false
	}
	if c.at != 0 {
		c.it.NextPrefix()
	}
	if !c.it.Valid() || compare(c.it.Key(), c.seekKey) >= 0 {
		return c.it.Valid()
	}
	c.work += seekWork
	return c.it.SeekGE(c.seekKey)
}
