package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/expr"
)

// A secondary index is kept by each node for itself, as postings. A posting says that some version of a key has, or had, a tuple of
// values. It proves nothing, since a lookup reads the key to see. But none may be missing. A rewind gives a key the value of a version that is
// still stored, so postings know nothing of markers.
//
// They are kept in segments, each for one span of keys, which is usually a replica's:
//
//	key     regionPostings | family | segment (uvarints) | livePart or pastPart | tuple | user's key | 0x00
//	value   the length of the user's key, and in pastPart a timestamp, until (uvarints)
//
// From the moment that a segment is begun, every batch adds to its live part the postings of the versions that it stores or stages.
// Building adds those of the versions that were there before, and then the segment is ready. A posting may be in the past
// part only if, in the stored versions as they were when it was put there, the key does not have its tuple from until on.
//
// A write never removes a posting. Lookups have stale ones moved to the past part (postings_tidy.go), and a segment with
// much garbage is replaced by a new one (postings_build.go). One whose keys are replaced or erased is dropped in the same batch.

const (
	livePart = 'l'
	pastPart = 'p'
	// segmentPart, in regionOwn, is followed by a family and a segment. Its value is a pb.PostingSegment.
	segmentPart = 'p'
)

// Postings is all of an engine's. Only one task may build and tidy them.
type Postings struct {
	engine *Engine
	// any is false while there is no family.
	any atomic.Bool

	// What follows changes only under both mu and the whole of deadIndex.commits. So a batch that is committing may read it.
	mu       sync.RWMutex
	families []*family
	lastID   uint64
	// watched has the keys that are being tidied, and notes which have been written meanwhile.
	watched map[string]*atomic.Bool

	// arriving has the snapshots that are about to be ingested, and so pass by the batches. It is under mu.
	arriving []*Incoming
	stale    staleQueue
}

// family is the segments of one expression.
type family struct {
	id      uint64
	on      string
	columns *expr.Expr
	// ready are in order, and their spans are disjoint. building is nil, or overlaps any of them.
	ready    []*segment
	building *segment
}

type segment struct {
	family *family
	// name is the family's id and its own, as they are in keys.
	name []byte
	// span is the part of extent that no later segment has taken over.
	span, extent   *pb.Span
	ready, dropped bool
	// visibleFrom is the count of the engine's commits from which a reader sees all of it.
	visibleFrom atomic.Uint64
	// pastUntil is the latest until in the past part.
	pastUntil atomic.Int64
	// versions counts those that have been posted. garbage counts those since collected, and the postings that have been moved.
	versions, garbage atomic.Int64
	savedGarbage      int64
}

// Postings returns those of the engine.
func (e *Engine) Postings() *Postings { return &e.postings }

// Any reports whether there are any.
func (p *Postings) Any() bool { return p.any.Load() }

// open loads the ready segments, and drops the others.
func (p *Postings) open(e *Engine) error {
	p.engine = e
	lower, upper := regionBounds(regionOwn, keys.Prefix([]byte{segmentPart}))
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	b := e.NewBatch()
	for it.First(); it.Valid(); it.Next() {
		name, record := bytes.Clone(nameOf(it.Key())[1:]), new(pb.PostingSegment)
		familyID, n := binary.Uvarint(name)
		id, m := binary.Uvarint(name[max(n, 0):])
		if n <= 0 || m <= 0 || pb.DecodeStored(record, bytes.Clone(it.Value())) != nil {
			return errors.Join(fmt.Errorf("it holds the malformed segment of postings %q: %w", it.Key(), pb.ErrUnknown), it.Close())
		}
		p.lastID = max(p.lastID, id)
		columns, err := expr.CompileAccepted(record.On, expr.Values, expr.Columns)
		if err != nil || !record.Ready || record.Encoding != columns.Edition() {
			b.dropPostings(name)
			continue
		}
		s := &segment{family: p.familyFor(familyID, record.On, columns), name: name, span: record.Span, extent: record.Extent, ready: true, savedGarbage: record.Garbage}
		s.pastUntil.Store(record.PastUntil)
		s.versions.Store(record.Versions)
		s.garbage.Store(record.Garbage)
		s.family.insert(s)
	}
	e.commits.Add(1)
	return errors.Join(it.Close(), b.err, b.batch.Commit(pebble.NoSync))
}

func (p *Postings) family(on string) *family {
	for _, f := range p.families {
		if f.on == on {
			return f
		}
	}
	return nil
}

// familyFor adds one if there is none.
func (p *Postings) familyFor(id uint64, on string, columns *expr.Expr) *family {
	if p.family(on) == nil {
		p.families = append(p.families, &family{id: id, on: on, columns: columns})
		p.any.Store(true)
	}
	return p.family(on)
}

// from returns the index of the first ready segment that has a key or lies above it.
func (f *family) from(key []byte) int {
	return sort.Search(len(f.ready), func(i int) bool { return keys.Below(key, f.ready[i].span.End) })
}

// holding returns the ready segment that answers for a key, or nil.
func (f *family) holding(key []byte) *segment {
	if i := f.from(key); i < len(f.ready) && keys.Contains(f.ready[i].span, key) {
		return f.ready[i]
	}
	return nil
}

func (f *family) insert(s *segment) { f.ready = slices.Insert(f.ready, f.from(s.span.Start), s) }

// dropIf drops some segments.
func (f *family) dropIf(b *Batch, doomed func(*segment) bool) {
	drop := func(s *segment) bool {
		if s.dropped = doomed(s); s.dropped {
			b.dropPostings(s.name)
		}
		return s.dropped
	}
	if f.ready = slices.DeleteFunc(f.ready, drop); f.building != nil && drop(f.building) {
		f.building = nil
	}
}

// dropPostings deletes a segment, given its name, or a whole family.
func (b *Batch) dropPostings(name []byte) {
	b.clearVersions(regionBounds(regionPostings, keys.Prefix(name)))
	b.clearRegion(regionOwn, keys.Prefix(append([]byte{segmentPart}, name...)))
}

func (s *segment) save(b *Batch) {
	s.savedGarbage = s.garbage.Load()
	record, err := (&pb.PostingSegment{
		On: s.family.on, Encoding: s.family.columns.Edition(), Span: s.span, Extent: s.extent, Ready: s.ready,
		PastUntil: s.pastUntil.Load(), Versions: s.versions.Load(), Garbage: s.savedGarbage,
	}).MarshalVT()
	b.check(errors.Join(err, b.batch.Set(appendPrefix(nil, regionOwn, append([]byte{segmentPart}, s.name...)), record, nil)))
}

// appendKey appends the Pebble key of a position, which is given in pieces.
func (s *segment) appendKey(dst []byte, part byte, tuple, key []byte) []byte {
	return append(append(append(append(append(append(dst, regionPostings), s.name...), part), tuple...), key...), 0)
}

// post adds a posting, to the live part if until is 0.
func (s *segment) post(b *Batch, tuple, key []byte, until int64) {
	var room [2 * binary.MaxVarintLen64]byte
	part, value := byte(livePart), binary.AppendUvarint(room[:0], uint64(len(key)))
	if until > 0 {
		part, value = pastPart, binary.AppendUvarint(value, uint64(until))
		s.pastUntil.Store(max(s.pastUntil.Load(), until))
	}
	b.scratch = s.appendKey(b.scratch[:0], part, tuple, key)
	b.check(b.batch.Set(b.scratch, value, nil))
}

// poster works out the tuples of versions.
type poster struct {
	row     expr.Row
	version Stored
}

// load moves to an encoded version, and reports whether it has a value.
func (p *poster) load(key, encoded []byte) (exists bool, _ error) {
	if !p.version.decode(encoded) {
		return false, errMalformed
	}
	p.row.SetValue(key, p.version.Value)
	return p.version.Exists, nil
}

// follow completes a batch that holds deadIndex.commits, which is the whole of it if the batch replaces spans.
func (p *Postings) follow(b *Batch) {
	if !p.any.Load() {
		return
	}
	if len(b.replaced) > 0 {
		replaced := keys.Normalize(b.replaced)
		p.mu.Lock()
		for _, f := range p.families {
			f.dropIf(b, func(s *segment) bool { return len(keys.Overlapping(replaced, s.extent)) > 0 })
		}
		p.mu.Unlock()
	}
	for entries := b.batch.Reader(); len(entries) > 0 && b.err == nil; { // what is added meanwhile lies beyond their end
		kind, key, value, _, err := entries.Next()
		if b.check(err); kind == pebble.InternalKeyKindSet && (key[0] == regionUser || key[0] == regionStaged) {
			p.postVersion(b, nameOf(key[:split(key)]), value)
		}
	}
}

func (p *Postings) postVersion(b *Batch, key, encoded []byte) {
	if written := p.watched[string(key)]; written != nil {
		written.Store(true)
	}
	for _, f := range p.families {
		segments := make([]*segment, 0, 2)
		for _, s := range [...]*segment{f.holding(key), f.building} {
			if s != nil && keys.Contains(s.span, key) {
				segments = append(segments, s)
				s.versions.Add(1)
			}
		}
		if len(segments) == 0 {
			continue
		}
		if b.poster == nil {
			b.poster = new(poster)
		}
		exists, err := b.poster.load(key, encoded)
		if b.check(err); exists {
			b.poster.row.EachTuple(f.columns, func(tuple []byte) {
				for _, s := range segments {
					s.post(b, tuple, key, 0)
				}
			})
		}
	}
}

// change commits a batch of nothing but postings and their records. If alone is set, fill may change the segments.
func (p *Postings) change(alone bool, fill func(b *Batch)) error {
	e := p.engine
	b := e.NewBatch()
	if alone {
		e.dead.commits.Lock()
		defer e.dead.commits.Unlock()
		p.mu.Lock()
		fill(b)
		p.mu.Unlock()
	} else {
		e.dead.commits.RLock()
		defer e.dead.commits.RUnlock()
		fill(b)
	}
	if size := uint64(b.batch.Len()); b.err == nil && !b.batch.Empty() {
		b.check(b.batch.Commit(pebble.NoSync))
		e.commits.Add(1)
		e.upkeep.committed(size, b.freed)
	}
	return errors.Join(b.err, b.batch.Close())
}

func (p *Postings) noteGarbage(key []byte, versions int) {
	if !p.any.Load() {
		return
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, f := range p.families {
		if s := f.holding(key); s != nil {
			s.garbage.Add(int64(versions))
		}
	}
}

// expect keeps any segment from being begun in a snapshot's span, until arrived is called.
func (p *Postings) expect(in *Incoming) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.arriving = append(p.arriving, in)
}

func (p *Postings) arrived(in *Incoming) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.arriving = slices.DeleteFunc(p.arriving, func(other *Incoming) bool { return other == in })
}

// newSegment begins one, or returns nil if a snapshot is in the way.
func (p *Postings) newSegment(b *Batch, on string, columns *expr.Expr, span *pb.Span) *segment {
	if slices.ContainsFunc(p.arriving, func(in *Incoming) bool { return in.space == User && keys.Overlap(in.span, span) }) {
		return nil
	}
	p.lastID++
	b.check(b.batch.Set(hadPostingsKey, nil, nil))
	f := p.familyFor(p.lastID, on, columns)
	if f.building != nil {
		f.dropIf(b, func(s *segment) bool { return !s.ready })
	}
	f.building = &segment{family: f, name: binary.AppendUvarint(binary.AppendUvarint(nil, f.id), p.lastID), span: span, extent: span}
	f.building.visibleFrom.Store(math.MaxUint64)
	f.building.save(b)
	return f.building
}
