package mvcc

import (
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// View is what a reader must know of one replica besides its stored versions.
type View struct {
	Range uint64
	Space Space
	Span  *pb.Span
	// Markers are the unsettled rewinds, oldest first and clipped to Span. They are not modified.
	Markers []*pb.Marker
	// Staged has the markers' exceptions, and perhaps others. It is not modified.
	Staged []HeldPiece
	// Fixes are those that have staged versions in Span, committed or not. They are not modified.
	Fixes []*pb.StagedFix
	// Threshold is the earliest timestamp at which every key can be read. The keys in Pinned have lower ones.
	Threshold int64
	Pinned    []*pb.Pinned_Part
	// Rewound is the timestamp of the latest marker with a rule, settled or not.
	Rewound int64
	// ReceiptsFrom is the timestamp from which collection keeps every receipt, whatever the threshold.
	ReceiptsFrom int64
	// Dividing says that SplitSpanDeletes has yet to finish with the range, so its span deletes cannot be read.
	Dividing bool
	// ChangeIndex is a copy of the replica's, or zero if it keeps none.
	ChangeIndex ChangeIndex
}

func (v *View) thresholds() Thresholds { return Thresholds{v.Threshold, v.Pinned} }

// Reader reads one replica as it was when the reader was made. It is for one goroutine at a time.
type Reader struct {
	engine *Engine
	view   View
	// Until its first read a reader has only a share of a sharedIterator. Then it has an iterator, or an error in key.
	sharedIterator *sharedIterator
	it             *pebble.Iterator
	key            History // for point reads, on it
	// dead is the spans that are dead in the reader's state, or nil. That has every batch up to seen.
	deadIndex *deadIndex
	dead      *deadSet
	seen      *written
	// commits is how many of the engine's are surely in that state.
	commits uint64
	// threshold is that of the spans that the reader is confined to.
	threshold int64
	// stepsLeft is the work left; see LimitSteps.
	stepsLeft int
	// yield is called between the steps of a long pass.
	yield func()
	// late, if set, is asked then whether the pass must end.
	late func() bool
	// longestChain is set by BoundChains.
	longestChain int
	// abridgeAfter is set by AbridgeAfter, and obstacles are the last that a leap has asked for.
	abridgeAfter int
	obstacles    *obstacles
	// listed is the last listing of a filter. A page asks for it again, to choose its way and then to take it.
	listed     *listing
	sets       spanSets
	settlePass *SettlePass
	valueRoom  valueRoom
}

// bytesPerStep is how much of a value can be copied in the time of one step.
const bytesPerStep = 1 << 10

// NewReader returns a reader of every batch committed so far. It must be closed.
func (e *Engine) NewReader(view View) (*Reader, error) {
	m, err := e.now()
	if err != nil {
		return nil, err
	}
	r := &Reader{engine: e, view: view, sharedIterator: m, commits: m.commits, stepsLeft: math.MaxInt, yield: e.yield, abridgeAfter: chain.Short}
	if r.deadIndex = &e.dead; view.Space == User {
		r.dead, r.seen = m.dead, m.seen
	}
	r.key.init(iterator{}, r)
	r.key.point, r.threshold = true, view.Threshold
	return r, nil
}

// begin reports whether the reader has an iterator, and gets it one on the first call.
func (r *Reader) begin() bool {
	if r.sharedIterator != nil {
		r.it, r.key.err = r.engine.sharedIterators.take(r.sharedIterator)
		if r.sharedIterator = nil; r.it != nil {
			r.key.it, r.key.err = r.overlaid(r.it, &pebble.IterOptions{})
			r.it = r.key.it.Iterator
		}
	}
	return r.it != nil
}

// versions returns another iterator over the same state of the engine, for reading versions.
func (r *Reader) versions(options *pebble.IterOptions) (iterator, error) {
	if !r.begin() {
		return iterator{}, r.key.err
	}
	it, err := r.it.Clone(pebble.CloneOptions{IterOptions: options})
	if err != nil {
		return iterator{}, err
	}
	return r.overlaid(it, options)
}

// clone returns another iterator over the same state of the engine. A nil bound is none.
func (r *Reader) clone(lower, upper []byte) (*pebble.Iterator, error) {
	if !r.begin() {
		return nil, r.key.err
	}
	return r.it.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}})
}

// Close releases the reader. It does not repeat an error that a read has returned.
func (r *Reader) Close() error {
	r.seen = nil // it keeps every later batch's keys in memory
	defer r.valueRoom.release()
	switch {
	case r.sharedIterator != nil:
		return r.engine.sharedIterators.leave(r.sharedIterator)
	case r.it == nil:
		return nil
	}
	if err := r.key.it.Close(); r.key.err == nil {
		return err
	}
	return nil
}

// LimitSteps makes Get, ChangedSince and EachLive fail with LIMIT once they have together taken about
// this many steps.
func (r *Reader) LimitSteps(steps int) { r.stepsLeft = steps }

// KeySteps returns the steps that the reads of single keys have taken.
func (r *Reader) KeySteps() int { return r.key.work }

// ExpectAbsent has reads of single keys ask the last level's filters too. That spares a key that is absent its
// one read of the disk. It is not the default, since a key that is present may have to read the filter as well.
func (r *Reader) ExpectAbsent() {
	if !r.begin() {
		return
	}
	it, err := r.versions(&pebble.IterOptions{UseL6Filters: true}) // SetOptions would ignore it
	if r.key.fail(err); err == nil {
		r.key.fail(r.key.it.Close())
		r.it, r.key.it = it.Iterator, it
	}
}

// BoundChains makes a pass fail with LIMIT if it asks for a chain that would not fit in the node's memory. Reading a
// key's versions never does, and nor must settling.
func (r *Reader) BoundChains() { r.longestChain = longestChain(r.engine.options.Memory) }

// AbridgeAfter has an abridged chain keep more than so many of its newest writes as they are. So it is longer than that if the whole one is.
func (r *Reader) AbridgeAfter(writes int) { r.abridgeAfter = writes }

func (r *Reader) checkSteps() error {
	if r.stepsLeft > 0 {
		return nil
	}
	return pb.Errorf(pb.Code_LIMIT, "the conditions and deleted spans read too much of one range: use fewer or narrower ones")
}

// Confine promises that passes and visits stay within some spans, so that those of a pin can be read as far back as it holds.
func (r *Reader) Confine(spans []*pb.Span) { r.threshold = r.view.thresholds().Of(spans...) }

// Threshold returns the earliest timestamp that passes and visits can read.
func (r *Reader) Threshold() int64 { return r.threshold }

// Readable fails with TOO_OLD if history at ts may have been collected.
func (r *Reader) Readable(ts int64) error { return readable(ts, r.threshold) }

// ReadableIn is Readable for only some of the keys.
func (r *Reader) ReadableIn(spans []*pb.Span, ts int64) error {
	return readable(ts, r.view.thresholds().Of(spans...))
}

func readable(ts, threshold int64) error {
	if ts >= threshold {
		return nil
	}
	err := pb.Errorf(pb.Code_TOO_OLD, "timestamp %d is older than the history kept, which starts at %d", ts, threshold)
	err.Earliest = threshold
	return err
}

// Visit calls f with the history of one key.
func (r *Reader) Visit(key []byte, f func(*History)) error {
	h := &r.key
	if !r.begin() {
		return h.err
	}
	if size := len(key) + keyOverhead; cap(h.seekKey) < size {
		buf := make([]byte, 2*size)
		h.prefix, h.seekKey = buf[:0:size], buf[size:]
	}
	h.prefix = appendPrefix(h.prefix[:0], r.view.Space.region(), key)
	h.clear = -1
	h.serial++
	f(h)
	return h.err
}

// Get returns a key's logical version as of at.
func (r *Reader) Get(key []byte, at int64) (*pb.Version, error) {
	return r.GetReserved(key, at, func(int) error { return nil })
}

// GetReserved is Get for a caller that may have no memory for the value. It copies the value only if reserve accepts its length.
func (r *Reader) GetReserved(key []byte, at int64, reserve func(bytes int) error) (*pb.Version, error) {
	if err := cmp.Or(readable(at, r.view.thresholds().OfKey(key)), r.checkSteps()); err != nil {
		return nil, err
	}
	var v *pb.Version
	var refusal error
	err := r.Visit(key, func(h *History) {
		found := h.AsOf(at)
		loaded := h.Load(found)
		if refusal = reserve(len(loaded.Value)); refusal == nil {
			v = h.copyLoaded(found, loaded)
		}
	})
	if err = cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	r.stepsLeft -= len(v.Value) / bytesPerStep
	return v, nil
}

// Request names the request that wrote a version.
type Request struct{ Client, Sequence uint64 }

// FindRequests looks, in one pass, for the key's versions above after that some requests wrote.
// They are the keys of found, with the value 0, which it replaces with each version's timestamp.
func (r *Reader) FindRequests(key []byte, after int64, found map[Request]int64) error {
	missing := len(found)
	if missing == 0 {
		return nil
	}
	return r.Visit(key, func(h *History) {
		for ts := h.find(math.MaxInt64); missing > 0 && ts > max(after, 0) && h.decode(); ts = h.find(ts - 1) {
			by := Request{h.decoded.Client, h.decoded.Sequence}
			if at, sought := found[by]; sought && at == 0 {
				found[by] = ts
				missing--
			}
		}
	})
}

// ChangedSince reports whether a key in span has a logical version after since, deletions included.
// It fails with LIMIT if it cannot tell from about budget keys, and with TOO_OLD if such a
// deletion may have been collected.
func (r *Reader) ChangedSince(span *pb.Span, since int64, budget int) (bool, error) {
	changed := false
	walk := Walk{Spans: []*pb.Span{span}, After: since, UpTo: math.MaxInt64, Budget: budget + min(4*seekWork, math.MaxInt-budget)}
	if err := cmp.Or(readable(since, r.view.thresholds().Of(span)), r.checkSteps()); err != nil {
		return false, err
	}
	resume, err := r.Each(walk, func(*Cursor) bool {
		changed = true
		return false
	})
	if err == nil && !changed && resume != nil {
		err = pb.Errorf(pb.Code_LIMIT, "the condition on %s covers more than %d keys", keys.Format(span), budget)
	}
	return changed, err
}

// EachLive calls visit with the keys in span that exist now, which it must copy to keep. It fails with LIMIT if there are more than limit.
func (r *Reader) EachLive(span *pb.Span, limit int, visit func(key []byte)) error {
	found := 0
	walk := Walk{Spans: []*pb.Span{span}, UpTo: math.MaxInt64, Live: true, Budget: r.stepsLeft, onlyLiveCount: true}
	_, err := r.Each(walk, func(c *Cursor) bool {
		visit(c.Key())
		found++
		return found <= limit
	})
	if err = cmp.Or(err, r.checkSteps()); err == nil && found > limit {
		return pb.Errorf(pb.Code_LIMIT, "%s holds more than %d keys", keys.Format(span), limit)
	}
	return err
}
