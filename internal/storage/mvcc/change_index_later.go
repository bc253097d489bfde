package mvcc

import (
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A walk with Walk.ChainsAfter wants the whole chains of the keys that have lately been written. Reading one such key takes several
// blocks, each from anywhere on the disk. So unless they are very few, it is less work to sift all the range's changes for theirs.

const (
	// So many changes are sifted in the time that it takes to read one key's versions, from memory and from a slow disk.
	siftedPerKey, siftedPerSlowKey = 512, 2048
	// A walk sifts at most mostSifted changes, which takes about a second.
	mostSifted = 8 << 20
	// It gives up once its keys have more than keptPerChange for each new one, and spareKept besides. The versions of a busy key can be abridged.
	keptPerChange, spareKept = 16, 8 << 10
)

// ForgoBase follows Peek, and lets the chain have an absent key as its base, whatever lies beneath it.
func (c *Cursor) ForgoBase() { c.chains.state = based }

// beginLaterChains is beginChains for such a walk.
func (c *Cursor) beginLaterChains() bool {
	w, v := &c.walk, c.view
	if w.ChainsAfter == 0 || len(c.spans) == 0 {
		return false
	}
	floor, rewinds, known := v.chainFloor(w.ChainsAfter, w.UpTo)
	// A rewind changes keys that it does not write.
	if !known || !v.indexed(floor, w.UpTo, true) || len(rewinds) > 0 && rewinds[len(rewinds)-1].marker.At > w.After {
		return false
	}
	spans := keys.Clip(c.spans, c.bounds)
	k, err := c.reader.siftLater(spans, floor, Selection{After: w.After, UpTo: w.UpTo, Writes: true})
	if c.fail(err); k == nil {
		return false
	}
	hull := keys.Hull(spans)
	k.start(hull.Start, c.yield)
	c.spans, c.changed, c.chains, w.After = spans, k, &indexedChains{floor: floor, rewinds: rewinds}, w.ChainsAfter
	lower, upper := v.Space.bounds(hull)
	c.upper = upper
	c.it.SetBounds(lower, upper)
	return true
}

// siftLater loads the changes above a floor of the keys that have a later one. It returns nil if their versions are better read.
func (r *Reader) siftLater(spans []*pb.Span, floor int64, later Selection) (k *changedKeys, err error) {
	most := max(int(r.engine.options.Memory/memoryPerListedChange), spareChanges)
	l, err := r.listWrites(spans, later.After, later.UpTo, later, true, most)
	if l == nil {
		return nil, err
	}
	store, worth := chunks{reader: r}, siftedPerKey
	defer func() {
		if closed := store.close(); closed != nil {
			if k = nil; !errors.Is(closed, errNoFacts) {
				err = closed
			}
		}
	}()
	few, changes := sifterOfWanted(&store, l, spans)
	if changes == 0 {
		return nil, nil
	} else if r.engine.slowReads.Load() {
		worth = siftedPerSlowKey
	}
	if l, err = r.listWrites(spans, floor, later.UpTo, later, false, min(worth*changes, mostSifted)); l == nil {
		return nil, err
	}
	k, most = newChangedKeys(r.yield), min(keptPerChange*changes+spareKept, 2*most)
	for i := 0; i < len(l.chunks) && store.err == nil; i++ {
		r.yield()
		if k.load(few.sift(store.withFacts(&l.chunks[i])), &l.chunks[i], floor, later.UpTo); few.kept > most {
			k.release()
			return nil, nil
		}
	}
	return k, nil
}

// load adds the writes in (floor, upTo] of a chunk's body to those that are to be merged.
func (k *changedKeys) load(body bodyReader, chunk *writesChunk, floor, upTo int64) {
	b := selectedBody{bodyReader: k.keep(body), Selection: Selection{After: floor, UpTo: upTo}, chunk: chunk}
	for _, w := range chunk.writers {
		b.writers = append(b.writers, w.by != nil)
	}
	k.bodies = append(k.bodies, b)
}
