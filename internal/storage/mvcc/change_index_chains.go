package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A walk with Walk.Chains builds its keys' chains from the index, if that has every write and every rewind back to their floor.
// It then moves its iterator only if a visit asks for a version.
//
// The index cannot know a chain's base, since a put does not read what it replaces. But most bases are cheap to find:
//
//	the visit can do without      see ForgoBase
//	the first write is an add     its result less its amount, unless that is 0, which may stand for an absent key
//	the key is new                an iterator that skips the blocks of later versions finds nothing beneath it
//	otherwise                     the base is read; and so is a short chain, which lies in the same blocks

// indexedChains is the part of a Cursor that does so.
type indexedChains struct {
	floor   int64
	rewinds []indexedRewind
	// chain is the present key's. Until it is based, it has no base and starts at floor.
	chain   chain.Chain
	beneath int64
	state   chainState
	// older is the iterator that looks for versions up to floor. olderAt is the timestamp that it is on, of the key in olderPrefix.
	older       iterator
	olderPrefix []byte
	olderAt     int64
	// overwritten counts the latest keys that it found, less those that have since been taken to be old without asking.
	overwritten int
	// unindexed counts the chains that have been left to the versions.
	unindexed int
	// counted is how many merged changes are in the cursor's work. begun says that the walk has got past a key.
	counted int
	begun   bool
	// paused says that it has ended before a key, whose writes are as the merge left them.
	paused  bool
	seekKey []byte
}

type chainState uint8

const (
	unbased chainState = iota
	based
	// unindexed is for a chain that is to be read from the versions, or that has been handed over.
	unindexed
)

const (
	// mergedPerStep is how many changes are merged and judged in the time of one step.
	mergedPerStep = 4
	// shortChain is the most writes that are read again from the versions rather than seeking past them.
	shortChain = 32
	// olderSteps is how many versions the older iterator steps over before a seek is the better bet. Its seeks are dear: see sieveSeeks.
	olderSteps = 24
	// After oldRun keys in a row that were not new, none is looked for until oldGuesses in a row have had no value beneath.
	oldRun, oldGuesses = 2, 30
	// Past sparseRatio changes for each one selected, loading them costs more than it saves: an overwritten key is read either way.
	sparseRatio = 32
	// For memory's sake a walk loads at most denseRatio changes for each that it selects, and spareChanges more.
	denseRatio, spareChanges = 4, 128 << 10
)

// isSparse reports whether the versions of the keys that have some selected changes are better read than all the changes of their time.
func isSparse(selected, all int) bool {
	return selected > 0 && all > min(sparseRatio*selected, denseRatio*selected+spareChanges)
}

// listChains lists the chunks for a walk's chains, or returns nil if they must be read from the versions.
func (r *Reader) listChains(w *Walk, spans []*pb.Span) (*writesListing, *indexedChains, error) {
	floor, rewinds, known := r.view.chainFloor(w.After, w.UpTo)
	if !known || !r.view.indexed(floor, w.UpTo, true) {
		return nil, nil, nil
	}
	s := Selection{After: w.After, UpTo: w.UpTo}
	if len(w.Only) > 0 {
		s = w.Only[max(slices.IndexFunc(w.Only, func(s Selection) bool { return s.Times != nil }), 0)]
	}
	if s, known = r.view.writesOf(s); !known {
		return nil, nil, nil
	}
	if s.Filter != nil && s.Times == nil {
		if l, err := r.list(s, keys.Hull(spans), math.MaxInt, math.MaxInt); err != nil || isSparse(l.selected, l.passed) {
			return nil, nil, err
		}
	}
	most := longestChain(r.engine.options.Memory)
	room := most
	if len(w.Only) == 0 {
		most, room = spareChanges, spareChanges
	} else if w.Only[0].Undone && s.Times == nil { // an undo has every seat of the node load a part of a range at once
		if room = max(int(r.engine.options.Memory/memoryPerListedChange), spareChanges); !w.FewBases {
			most = room // the versions are read for their bases anyway, so sifting would gain nothing
		}
	}
	l, err := r.listWrites(spans, floor, w.UpTo, s, false, most)
	if l != nil && isSparse(l.wanted, l.size) {
		l = nil
	} else if l != nil {
		l.room = l.size * room / max(l.weight, 1)
	}
	return l, &indexedChains{floor: floor, rewinds: rewinds}, err
}

// beginChains reports whether the walk takes its chains from the index.
func (c *Cursor) beginChains() bool {
	if !c.walk.Chains || c.walk.After == 0 || len(c.spans) == 0 {
		return false
	}
	spans := keys.Clip(c.spans, c.bounds)
	hull := keys.Hull(spans)
	k, chains := c.walk.pass.resume(c)
	if k == nil {
		if k, chains = c.openChains(spans); k == nil {
			return false
		}
		k.start(hull.Start, c.yield)
	}
	c.spans, c.changed, c.chains = spans, k, chains
	lower, upper := c.view.Space.bounds(hull)
	c.upper = upper
	c.it.SetBounds(lower, upper)
	return true
}

// openChains loads the chunks, or returns nil.
func (c *Cursor) openChains(spans []*pb.Span) (*changedKeys, *indexedChains) {
	l, chains, err := c.reader.listChains(&c.walk, spans)
	if c.fail(err); l == nil {
		return nil, nil
	}
	if l.wanted == 0 {
		l.chunks = nil
	}
	k, store := newChangedKeys(c.yield), chunks{reader: c.reader}
	var few *sifter
	if len(l.chunks) > 1 && l.timed {
		few = newSifter(&store, l)
	} else if l.size > l.room {
		few = &sifter{span: keys.Hull(spans)}
	}
	fits := func() bool { return few == nil || few.kept <= l.room }
	for i := 0; i < len(l.chunks) && store.err == nil && fits(); i++ {
		if few != nil || i%chunksPerYield == chunksPerYield-1 {
			c.yield()
		}
		k.load(few.sift(store.withFacts(&l.chunks[i])), &l.chunks[i], chains.floor, c.walk.UpTo)
	}
	if err = store.close(); errors.Is(err, errNoFacts) || err == nil && !fits() {
		k.release()
		return nil, nil
	}
	c.fail(err)
	return k, chains
}

// nextChain is next for such a walk.
func (c *Cursor) nextChain() bool {
	x, k := c.chains, c.changed
	for c.err == nil && c.resume == nil && len(c.spans) > 0 {
		next := k.seek(c.spans[0].Start)
		if next == nil {
			break
		}
		if !keys.Below(next.key, c.spans[0].End) {
			c.spans = c.spans[1:]
			continue
		}
		steps := (k.merged - x.counted) / mergedPerStep
		c.work, x.counted = c.work+steps, x.counted+steps*mergedPerStep
		c.prefix = appendPrefix(c.prefix[:0], c.view.Space.region(), next.key)
		c.at, c.clear, c.decodedAt, c.serial, c.newest = 0, -1, 0, c.serial+1, Version{}
		if c.Spent() && x.begun {
			c.stop()
			x.paused = true
			return false
		}
		c.readAhead()
		k.passed++
		x.chain.Reset(next.key, chain.Value{From: x.floor})
		x.chain.Writes, x.beneath, x.state, x.begun = k.writes[next.first:next.end:next.end], next.beneath, unbased, true
		if applyRewinds(&x.chain, x.rewinds); max(k.writes[next.end-1].At, x.chain.LastSwitch()) > c.walk.After {
			return true
		}
	}
	if k.malformed {
		c.fail(errMalformedIndex)
	}
	return false
}

// FromIndex reports whether the walk takes its keys and their writes from the index, so that any slice of their time is cheap to read.
func (c *Cursor) FromIndex() bool { return c.chains != nil }

// Peek returns the present key's chain without its base, or nil if that would take any reading. It may be given roles.
func (c *Cursor) Peek() *chain.Chain {
	if x := c.chains; x != nil && x.state == unbased {
		return &x.chain
	}
	return nil
}

// HasChain reports whether Chain, as of the walk's own times, will leave the key's versions unread.
func (c *Cursor) HasChain() bool {
	if x := c.chains; x != nil && x.state == unbased {
		if x.state = c.findBase(); x.state == unindexed {
			x.unindexed++
			c.approach()
		}
	}
	return c.chains != nil && c.chains.state == based
}

// Chain is History.Chain.
func (c *Cursor) Chain(after, upTo int64) *chain.Chain {
	if indexed := c.indexedChain(after, upTo); indexed != nil {
		return indexed
	}
	return c.noteBase(c.History.Chain(after, upTo))
}

// indexedChain hands over the present key's chain, or returns nil if it must be read from the versions.
func (c *Cursor) indexedChain(after, upTo int64) *chain.Chain {
	if after != c.walk.After || upTo != c.walk.UpTo || !c.HasChain() {
		return nil
	}
	x := c.chains
	x.state = unindexed
	x.chain.Trim(after)
	return &x.chain
}

// noteBase follows that reading.
func (c *Cursor) noteBase(read *chain.Chain) *chain.Chain {
	if x := c.chains; x != nil && read.Base.Kind != chain.Absent { // a guess that proves right is not counted
		x.overwritten = min(x.overwritten, oldRun)
	}
	return read
}

func (c *Cursor) findBase() chainState {
	x := c.chains
	base, writes := &x.chain.Base, x.chain.Writes
	switch {
	case writes[0].Kind == chain.Add && x.beneath != 0:
		base.Kind, base.Number = chain.Number, x.beneath
	case len(writes) > shortChain:
		s := c.Load(c.AsOf(x.floor))
		base.Kind, base.Number = chain.KindOf(s.Exists, s.Value)
	case x.overwritten >= oldRun:
		x.overwritten = (x.overwritten + 1) % (oldRun + oldGuesses)
		return unindexed
	case c.isOld():
		x.overwritten++
		return unindexed
	default:
		x.overwritten = 0
	}
	return based
}

// approach steps to the present key if the iterator was last on the one before, as it is where most keys are damaged. That spares a seek.
func (c *Cursor) approach() {
	if c.clear >= 0 || !c.it.Valid() {
		return
	}
	if c.work++; compare(c.it.Key(), c.prefix) < 0 && !c.it.NextPrefix() {
		c.fail(c.it.Error())
	} else if compare(c.it.Key(), c.prefix) >= 0 {
		c.arrive(true, math.MaxInt64)
	}
}

// isOld reports whether the present key has a stored version at or below the floor. A skipped block may hold a
// deletion, but only of a version that is itself above the floor.
func (c *Cursor) isOld() bool {
	x := c.chains
	arrive := func(valid bool) { x.olderPrefix, x.olderAt = c.position(x.older, valid) }
	seek := func() {
		c.work, c.seeks, x.seekKey = c.work+seekWork, c.seeks+1, appendSuffix(append(x.seekKey[:0], c.prefix...), x.floor)
		arrive(x.older.SeekGE(x.seekKey))
	}
	if x.older.Iterator == nil {
		var err error
		if x.older, err = c.reader.versions(&pebble.IterOptions{UpperBound: c.upper, PointKeyFilters: timeFilter(0, x.floor)}); err != nil {
			c.fail(err)
			return true
		}
		seek()
	}
	for steps := 0; x.olderPrefix != nil; steps++ {
		if order := bytes.Compare(x.olderPrefix, c.prefix); order > 0 || order == 0 && x.olderAt <= x.floor {
			return order == 0
		}
		if steps == olderSteps {
			seek()
		} else {
			arrive(x.older.Next())
		}
	}
	return false
}

func (x *indexedChains) close() error {
	if x == nil || x.older.Iterator == nil {
		return nil
	}
	return x.older.Close()
}
