package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Walk describes a pass over keys.
type Walk struct {
	Spans []*pb.Span // a set
	// From leaves out the keys below it.
	From []byte
	// The pass visits the keys that have a logical version in (After, UpTo]. It may not see later ones,
	// unless SeesLater is set.
	After, UpTo int64
	SeesLater   bool
	Reverse     bool
	// Only lets the pass leave out a key, if for one of these it has no version that is selected. After must not be 0.
	Only []Selection
	// Live leaves out the keys that do not exist as of UpTo. After must be 0.
	Live bool
	// Budget ends the pass early, after about this many steps from one stored version to the next.
	// The pass always gets past at least one key or span.
	Budget int
	// Awaited says that a request waits for the pass. It then reads ahead on a slow disk, and ends early if it is late: see Reader.EndWhen.
	Awaited bool
	// StoredOnly leaves out the versions that markers make.
	StoredOnly bool
	// OnlyWindow says that the visits want nothing of a version at or below After, not even its timestamp. Unless the window has an
	// unsettled marker, the pass then reads no table or block that lies outside it. That leaves out the last level, and so most reads.
	OnlyWindow bool
	// Chains says that the visits want each key's Chain from After as of UpTo, and little else.
	Chains bool
	// ChainsAfter, unless it is 0, says the same of the chains from an earlier time. Chains and Only must not be set.
	ChainsAfter int64
	// FewBases says that most visits will call ForgoBase.
	FewBases bool
	// onlyChains ends the pass at once, unless those come from the index. pass, if set, is the one that the walk is a step of.
	onlyChains bool
	pass       *SettlePass
	// listed, if set, has all the keys that the pass is to look at, in order.
	listed [][]byte
	// inSteps says that the walk is one step of a long pass, which goes on where it ends.
	inSteps bool
	// onlyLiveCount spares Budget and the reader's ration the keys that Live leaves out, and the values of the others.
	onlyLiveCount bool
}

// Cursor is a Walk in progress, and the History of the key that it is on.
type Cursor struct {
	History
	walk Walk
	// spans are those not yet begun. The first and the last may reach beyond bounds.
	spans  []*pb.Span
	bounds *pb.Span
	inSpan bool
	upper  []byte // of the present span
	newest Version
	// The present span is walked in pieces, between dead spans. This one ends at far, and rest is what follows, if anything.
	far        []byte
	rest       *pb.Span
	restIsDead bool
	finder     deadFinder
	// top is the timestamp of the present key's first version in the iterator, or 0 if that has not been reached.
	top int64
	// spared is the work that does not count.
	spared int
	// resume is set when the pass has ended early.
	resume []byte
	// In reverse, passed is where the part that has been walked ends, and held is climb's copy of a value.
	passed, held []byte

	// changed is set once the pass follows the index. end is what it needs to, and indexTried that it has looked.
	// listing is what it found then, if anything.
	changed    *changedKeys
	listing    *listing
	end        []byte
	indexTried bool
	ahead      readingAhead
	// apart counts the latest changed keys that each took a seek.
	apart int
	// chains is set if the pass takes those from the index too.
	chains *indexedChains

	// timeFilteredIter skips the blocks that have nothing in the window.
	timeFilteredIter iterator
	scouting         bool // it has been given the present span
	misses           int

	// sieving means that the iterator itself skips the blocks that have only versions above UpTo.
	sieving bool
	// newer counts the keys that had such a version.
	newer int

	yield   func()
	yieldAt int // in work
}

// The filtered iterator costs two seeks, so it is sent only when the keys sought seem sparse: when misses, less
// hitWeight for each hit, reach scoutAfter.
const (
	scoutAfter = 16
	hitWeight  = 6
)

// Sieving costs a seek to begin, so it waits for sieveAfter keys that have newer versions. It also makes
// every seek dear, since each level passes again over all that it skips, so it ends after sieveSeeks.
const (
	sieveAfter = 16
	sieveSeeks = 32
)

// yieldWork is the work between yields: about a quarter of a millisecond.
const yieldWork = 512

// step returns the work between a pass's yields. Even one with a small budget has a few, as a simulation's pages do.
func (w *Walk) step() int { return min(yieldWork, w.Budget/4+1) }

// Each calls visit for every key of a pass, until it returns false or the budget is spent.
// If the pass ends early, resume is not nil, and the pass has covered only the keys below it
// (in reverse, at or above it). A key for which visit returned false is not covered.
func (r *Reader) Each(w Walk, visit func(*Cursor) bool) (resume []byte, err error) {
	w.After, w.Budget = max(w.After, 0), max(w.Budget, 1)
	options, inWindow := new(pebble.IterOptions), func(m *pb.Marker) bool { return w.After < m.At && m.At <= w.UpTo }
	if w.OnlyWindow = w.OnlyWindow && w.After < w.UpTo && !slices.ContainsFunc(r.view.Markers, inWindow); w.OnlyWindow {
		options.PointKeyFilters = timeFilter(w.After, w.UpTo)
	}
	it, err := r.versions(options)
	if err != nil {
		return nil, err
	}
	c := &Cursor{walk: w, yield: r.yield, yieldAt: w.step()}
	if from := (&pb.Span{Start: w.From}); w.After < w.UpTo && keys.Overlap(from, r.view.Span) {
		c.bounds = keys.Intersect(from, r.view.Span)
		c.spans = keys.Overlapping(w.Spans, c.bounds)
	}
	if c.init(it, r); w.OnlyWindow {
		c.oldestTo = math.MaxInt64 // no marker is applied to what the filter has left
	}
	c.longestChain, c.room = r.longestChain, &r.valueRoom
	if w.Live && r.view.Space == User {
		c.finder = deadFinder{reverse: w.Reverse, least: r.deadIndex.least}
	}
	switch {
	case w.listed != nil:
		c.changed, c.point = newChangedKeys(c.yield).only(w.listed), true
	case c.beginLaterChains(), c.beginChains():
	case w.onlyChains:
		c.resume = []byte{}
	case w.inSteps && c.resumePass():
	default:
		c.beginIndex()
	}
	for c.next() {
		if !visit(c) {
			c.stop()
		}
	}
	c.endFinding()
	if c.timeFilteredIter.Iterator != nil {
		c.fail(c.timeFilteredIter.Close())
	}
	c.fail(c.chains.close())
	if !w.pass.pause(c) && !c.pausePass() {
		c.changed.release()
	}
	c.fail(it.Close())
	r.stepsLeft -= c.work - c.spared
	return c.resume, c.err
}

// EachOf visits those of some keys, which are in order, that have a logical version in (after, upTo]. It suits keys that lie far apart.
func (r *Reader) EachOf(some [][]byte, after, upTo int64, visit func(*Cursor)) error {
	w := Walk{Spans: []*pb.Span{{Start: some[0], End: keys.Next(some[len(some)-1])}}, After: after, UpTo: upTo, Budget: math.MaxInt, Awaited: true, listed: some}
	late := r.late
	r.late = nil // it would end early
	_, err := r.Each(w, func(c *Cursor) bool { visit(c); return true })
	r.late = late
	return err
}

// Newest returns the present key's version as of Walk.UpTo.
func (c *Cursor) Newest() Version {
	if c.chains != nil && c.newest.At == 0 {
		c.newest = c.AsOf(c.walk.UpTo)
	}
	return c.newest
}

// Spent reports whether the walk has used up its budget. A visit that reads many versions of one key calls it
// between them, which also lets other work run.
func (c *Cursor) Spent() bool {
	if c.work >= c.yieldAt {
		c.yieldAt = c.work + c.walk.step()
		if c.yield(); c.walk.Awaited && c.reader.late != nil && c.reader.late() {
			c.walk.Budget = min(c.walk.Budget, c.work-c.spared)
		}
	}
	return c.work-c.spared >= c.walk.Budget
}

// next moves to the next key of the pass. It returns false at the end, once the budget is
// spent, or after a failure.
func (c *Cursor) next() bool {
	if c.chains != nil {
		return c.nextChain()
	}
	for c.err == nil && c.resume == nil {
		before, spent := c.work, c.Spent()
		if !c.inSpan && (len(c.spans) == 0 && c.rest == nil || spent) {
			c.stopBetweenSpans()
			return false
		}
		prefix, at := c.position(c.it, c.advance())
		if c.inSpan = prefix != nil; !c.inSpan {
			c.endPiece()
			continue
		}
		c.enter(prefix, at)
		if spent {
			c.stop()
			return false
		}
		if c.walk.StoredOnly {
			at = c.find(c.walk.UpTo)
			c.newest = Version{At: at, source: at}
		} else {
			c.newest = c.AsOf(c.walk.UpTo)
		}
		hit := c.newest.At > c.walk.After
		if hit {
			c.misses = max(c.misses-hitWeight, 0)
		} else {
			c.misses++
		}
		if c.walk.Live {
			hit = c.live()
		}
		if hit {
			return c.err == nil
		}
		if c.walk.onlyLiveCount {
			c.spared += c.work - before
		}
	}
	return false
}

// stop ends the pass early, leaving the present key for the next one.
func (c *Cursor) stop() {
	if c.walk.Reverse {
		c.resume = append([]byte{}, c.passed...)
	} else {
		c.resume = bytes.Clone(c.Key())
	}
}

func (c *Cursor) stopBetweenSpans() {
	switch span := c.nextSpan(); {
	case span == nil:
	case c.walk.Reverse:
		c.resume = span.End
	default:
		c.resume = span.Start
	}
}

// nextSpan takes the next of those not yet begun, or returns nil.
func (c *Cursor) nextSpan() (span *pb.Span) {
	switch last := len(c.spans) - 1; {
	case c.rest != nil || last < 0:
		return c.rest
	case c.walk.Reverse:
		span, c.spans = c.spans[last], c.spans[:last]
	default:
		span, c.spans = c.spans[0], c.spans[1:]
	}
	return span
}

// advance moves the iterator to the next key of the present span, or to the first of the next span.
// Going forward it lands on the key's newest version, and in reverse on its oldest.
func (c *Cursor) advance() bool {
	c.work++
	switch {
	case !c.inSpan:
		return c.beginSpan()
	case c.walk.Reverse:
		c.passed = append(c.passed[:0], c.Key()...)
		if c.detached {
			return c.it.Valid()
		}
		c.work += seekWork
		return c.it.SeekLT(c.prefix)
	case c.followsIndex():
		return c.followIndex()
	case c.sieving != (c.newer >= sieveAfter && c.seeks < sieveSeeks && !c.walk.SeesLater && !c.walk.OnlyWindow):
		return c.switchSieve()
	case c.misses >= scoutAfter:
		c.misses = scoutAfter - 2
		return c.followScout()
	case c.at == 0:
		return c.it.Valid()
	default:
		return c.it.NextPrefix()
	}
}

func (c *Cursor) beginSpan() bool {
	span := c.cutAtDead(keys.Intersect(c.nextSpan(), c.bounds))
	if span == nil {
		return false
	}
	lower, upper := c.view.Space.bounds(span)
	if c.upper, c.scouting, c.misses = upper, false, 0; c.changed != nil {
		if !c.nextChanged(nameOf(lower)) {
			return false
		}
		lower = bytes.Clone(c.seekKey)
	}
	c.work += seekWork
	if c.it.SetBounds(lower, upper); c.point {
		return c.seekChanged()
	} else if c.walk.Reverse {
		c.passed = append(c.passed[:0], span.End...)
		return c.it.Last()
	}
	return c.it.SeekGE(lower)
}

// switchSieve starts or stops sieving, and moves to the next key. It changes no answer: a skipped block
// may hold a deletion, but only of a version that is itself above UpTo.
func (c *Cursor) switchSieve() bool {
	c.seekKey = comparer.ImmediateSuccessor(c.seekKey[:0], c.prefix)
	options := &pebble.IterOptions{LowerBound: c.prefix, UpperBound: c.upper}
	if c.sieving = !c.sieving; c.sieving {
		options.PointKeyFilters = timeFilter(0, c.walk.UpTo)
	}
	c.work += seekWork
	c.it.SetOptions(options)
	return c.it.SeekGE(c.seekKey)
}

func (c *Cursor) enter(prefix []byte, at int64) {
	c.prefix = append(c.prefix[:0], prefix...)
	c.at, c.clear, c.decodedAt, c.detached = at, math.MaxInt64, 0, false
	c.serial, c.top = c.serial+1, at
	if at > c.walk.UpTo {
		c.newer++
	}
	if c.walk.Reverse {
		c.climb(at)
	}
}

// climb steps back through a key's versions from the oldest, keeping a copy of the last one at or
// below UpTo. That spares a short history two seeks. A long one is left to them.
func (c *Cursor) climb(at int64) {
	c.at, c.clear, c.top = 0, -1, 0
	for range maxSteps {
		if at <= c.walk.UpTo {
			if c.at = at; !c.decode() {
				return
			}
			d := &c.decoded
			n, m := len(d.Value), len(d.Value)+len(d.Switched)
			c.held = append(append(append(c.held[:0], d.Value...), d.Switched...), d.Links...)
			d.Value, d.Switched, d.Links, d.Premises = c.held[:n:n], c.held[n:m:m], c.held[m:], nil // no pass in reverse reads those
		}
		c.work++
		prefix, newer := c.position(c.it, c.it.Prev())
		if !bytes.Equal(prefix, c.prefix) {
			c.clear, c.detached, c.top = c.walk.UpTo, true, at
			return
		}
		at = newer
	}
}

// storedAfter returns a timestamp such that each key with a logical version in (after, upTo] has a stored
// version between it and upTo. A marker's versions come from keys written after its To.
func (v *View) storedAfter(after, upTo int64) int64 {
	for _, m := range slices.Backward(v.Markers) {
		if after < m.At && m.At <= upTo {
			after = min(after, m.To)
		}
	}
	return after
}

// followScout moves the iterator to the next key that may belong to the pass, or as far towards it
// as the budget allows. What the filtered iterator sees outside the window may be out of date, since the
// deletions there are skipped too, so it is used only to choose where to look.
func (c *Cursor) followScout() bool {
	after, upTo := c.view.storedAfter(c.walk.After, c.walk.UpTo), c.walk.UpTo
	if c.timeFilteredIter.Iterator == nil {
		var err error
		c.timeFilteredIter, err = c.reader.versions(&pebble.IterOptions{PointKeyFilters: timeFilter(after, upTo)})
		if err != nil {
			c.fail(err)
			return false
		}
	}
	if !c.scouting {
		c.timeFilteredIter.SetBounds(c.prefix, c.upper)
		c.scouting = true
	}
	c.work += 2 * seekWork
	c.seeks++
	c.seekKey = comparer.ImmediateSuccessor(c.seekKey[:0], c.prefix)
	prefix, at := c.position(c.timeFilteredIter, c.timeFilteredIter.SeekGE(c.seekKey))
	for steps := 0; prefix != nil && (at <= after || at > upTo) && c.work < c.walk.Budget; c.work++ {
		var valid bool
		switch steps++; {
		case at <= after:
			valid, steps = c.timeFilteredIter.NextPrefix(), 0
		case steps <= maxSteps:
			valid = c.timeFilteredIter.Next()
		default:
			c.seekKey = appendSuffix(append(c.seekKey[:0], prefix...), upTo)
			valid, steps = c.timeFilteredIter.SeekGE(c.seekKey), 0
		}
		prefix, at = c.position(c.timeFilteredIter, valid)
	}
	return prefix != nil && c.it.SeekGE(prefix)
}
