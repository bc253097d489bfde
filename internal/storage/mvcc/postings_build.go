package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/expr"
)

// StepVersions is how many a step of a build should post. Every other batch waits for its own to reach the memtable.
const StepVersions = 256

// Wanted is the segments that a node should have for one expression. Their spans are in order and disjoint, and may abut.
type Wanted struct {
	On    string
	Spans []*pb.Span
}

// Piece is one segment to build.
type Piece struct {
	On   string
	Span *pb.Span
}

// Plan drops the postings that are not wanted, and returns what is to be built. Lookups scan the missing pieces.
// The worn ones are served, but by a segment that has other keys too, or is over half garbage.
func (p *Postings) Plan(wanted []Wanted) (missing, worn []Piece, err error) {
	if p.any.Load() {
		err = p.change(true, func(b *Batch) { p.prune(b, wanted) })
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range wanted {
		f := p.family(w.On)
		for _, span := range w.Spans {
			if !f.covers(span) {
				missing = append(missing, Piece{w.On, span})
			} else if s := f.holding(span.Start); !keys.Encloses(span, s.extent) || !keys.Encloses(s.span, span) || 2*s.garbage.Load() > s.versions.Load() {
				worn = append(worn, Piece{w.On, span})
			}
		}
	}
	return missing, worn, err
}

func (p *Postings) prune(b *Batch, wanted []Wanted) {
	p.families = slices.DeleteFunc(p.families, func(f *family) bool {
		i := slices.IndexFunc(wanted, func(w Wanted) bool { return w.On == f.on })
		if i < 0 {
			for _, s := range append(f.ready, f.building) {
				if s != nil {
					s.dropped = true
				}
			}
			b.dropPostings(binary.AppendUvarint(nil, f.id))
			return true
		}
		f.dropIf(b, func(s *segment) bool { return len(keys.Overlapping(wanted[i].Spans, s.span)) == 0 })
		for _, s := range f.ready { // or a node that restarts often would never rebuild one
			if 16*(s.garbage.Load()-s.savedGarbage) > s.versions.Load() {
				s.save(b)
			}
		}
		return false
	})
	p.any.Store(len(p.families) > 0)
}

// covers reports whether ready segments answer for all of a span. f may be nil.
func (f *family) covers(span *pb.Span) bool {
	for next := span.Start; f != nil; {
		s := f.holding(next)
		if s == nil {
			break
		}
		if next = s.span.End; len(next) == 0 || !keys.Below(next, span.End) {
			return true
		}
	}
	return false
}

// Covers reports whether lookups in a span have postings to go by.
func (p *Postings) Covers(on string, span *pb.Span) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.family(on).covers(span)
}

// DiskBytes estimates what an expression's postings take in the engine's tables.
func (p *Postings) DiskBytes(on string) (uint64, error) {
	p.mu.RLock()
	f := p.family(on)
	p.mu.RUnlock()
	if f == nil {
		return 0, nil
	}
	return p.engine.db.EstimateDiskUsage(regionBounds(regionPostings, keys.Prefix(binary.AppendUvarint(nil, f.id))))
}

// ShortOfRoom reports whether the disk has none to spare for building.
func (p *Postings) ShortOfRoom() bool { return p.engine.upkeep.short.Load() }

// Backlogged reports whether building should wait for flushes or compactions.
func (p *Postings) Backlogged() bool { return p.engine.Flooded() || p.engine.Pressure() >= 0.5 }

// Build is a segment that is being filled. It is lost if the engine is closed, or if another is begun for its expression.
type Build struct {
	postings *Postings
	segment  *segment
	poster   poster
	// next and end are the Pebble keys that enclose what is left of the present region.
	next, end []byte
	// key is the last user's key read. Its newest versions, back to the one at heldFrom, all have the tuples in held.
	// older says that a version with other tuples has been met since.
	key, held, tuples []byte
	heldFrom          int64
	older             bool
}

// Begin starts to build a piece. It returns nil if that cannot be done yet.
func (p *Postings) Begin(piece Piece) (*Build, error) {
	columns, err := expr.CompileAccepted(piece.On, expr.Values, expr.Columns)
	if err != nil {
		return nil, err
	}
	build := &Build{postings: p}
	if err := p.change(true, func(b *Batch) { build.segment = p.newSegment(b, piece.On, columns, piece.Span) }); err != nil || build.segment == nil {
		return nil, err
	}
	build.next, build.end = regionBounds(regionUser, piece.Span)
	return build, nil
}

// Step posts about so many versions, and calls yield between them. It reports whether the build is over, which it also is if its segment has been dropped.
func (d *Build) Step(versions int, yield func()) (over bool, err error) {
	p, s := d.postings, d.segment
	posted := p.engine.NewBatch()
	defer posted.batch.Close()
	for versions > 0 && d.next != nil && err == nil {
		versions, err = d.read(posted, versions, yield)
	}
	if err = errors.Join(err, posted.err); err != nil {
		return true, err
	}
	err = p.change(false, func(b *Batch) {
		if over = s.dropped; !over {
			b.check(b.batch.Apply(posted.batch, nil))
		}
	})
	if over || err != nil || d.next != nil {
		return over || err != nil, err
	}
	err = p.change(true, s.finish)
	s.visibleFrom.Store(p.engine.commits.Load())
	return true, err
}

// read posts the next versions of one region, and returns how many more the step may take.
func (d *Build) read(b *Batch, versions int, yield func()) (int, error) {
	it, err := d.postings.engine.db.NewIter(&pebble.IterOptions{LowerBound: d.next, UpperBound: d.end})
	if err != nil {
		return 0, err
	}
	d.poster.row.Yield = yield
	for it.First(); it.Valid() && versions > 0 && err == nil; it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = d.post(b, it.Key(), value)
		}
		if versions -= 1 + len(value)/bytesPerStep; versions%64 == 0 {
			yield()
		}
	}
	switch {
	case it.Valid():
		d.next = bytes.Clone(it.Key())
	case d.next[0] == regionUser:
		d.next, d.end = regionBounds(regionStaged, d.segment.extent)
	default:
		d.next = nil
	}
	return versions, errors.Join(err, it.Close())
}

// post takes a key's versions newest first. Those that a later one has replaced go in the past part.
func (d *Build) post(b *Batch, pebbleKey, encoded []byte) error {
	s, key := d.segment, nameOf(pebbleKey[:split(pebbleKey)])
	s.versions.Add(1)
	exists, err := d.poster.load(key, encoded)
	if d.tuples = d.tuples[:0]; exists {
		d.tuples = d.poster.appendTuples(d.tuples, s.family.columns)
	}
	var until int64
	switch _, at, isStored := splitVersion(pebbleKey); {
	case !isStored:
	case d.heldFrom == 0 || !bytes.Equal(key, d.key):
		d.key, d.held, d.heldFrom, d.older = append(d.key[:0], key...), append(d.held[:0], d.tuples...), at, false
	case !bytes.Equal(d.tuples, d.held):
		d.older, until = true, d.heldFrom
	case !d.older:
		d.heldFrom = at
		return err
	default:
		return err
	}
	for tuple := range eachField(d.tuples) {
		s.post(b, tuple, key, until)
	}
	return err
}

// finish makes a segment ready, in place of those that answered for its keys.
func (s *segment) finish(b *Batch) {
	if s.dropped {
		return
	}
	f := s.family
	first := f.from(s.span.Start)
	last := first
	for ; last < len(f.ready) && keys.Overlap(f.ready[last].span, s.span); last++ {
	}
	kept := []*segment{s}
	for _, old := range f.ready[first:last] {
		rest := keys.Subtract([]*pb.Span{old.span}, []*pb.Span{s.span})
		if old.dropped = len(rest) == 0; old.dropped {
			b.dropPostings(old.name)
			continue
		}
		old.span, kept = rest[len(rest)-1], append(kept, old) // pieces are built in order
		old.save(b)
	}
	slices.SortFunc(kept, func(a, b *segment) int { return bytes.Compare(a.span.Start, b.span.Start) })
	f.ready, f.building, s.ready = slices.Replace(f.ready, first, last, kept...), nil, true
	s.save(b)
}
