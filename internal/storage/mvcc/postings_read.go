package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Segment is a reader's way into the postings of some keys.
type Segment struct {
	reader  *Reader
	segment *segment
}

// Posting is valid until its walk moves on.
type Posting struct {
	// Position is a tuple and then Key.
	Position, Key []byte
	// Until, unless it is 0, is a time from which no stored version gives the key that tuple.
	Until  int64
	stored []byte
}

// Segment returns the postings of an expression for the keys from one on, or nil if the reader has none for that key.
// Either answer holds up to end, which is empty for no end.
func (r *Reader) Segment(on string, key []byte) (_ *Segment, end []byte) {
	p := &r.engine.postings
	p.mu.RLock()
	defer p.mu.RUnlock()
	f := p.family(on)
	if f == nil || r.view.Space != User || f.from(key) == len(f.ready) {
		return nil, nil
	}
	// A segment leaves the list before the batch that drops it commits, so the reader's state has all of one that is listed.
	switch s := f.ready[f.from(key)]; {
	case !keys.Contains(s.span, key):
		return nil, s.span.Start
	case s.visibleFrom.Load() > r.commits:
		return nil, s.span.End
	default:
		return &Segment{r, s}, s.span.End
	}
}

// Rewinds reports whether an unsettled marker may give a key, as of a timestamp, the value of an earlier version than its newest.
func (r *Reader) Rewinds(at int64) bool {
	for _, m := range r.view.Markers {
		if m.At <= at {
			return true
		}
	}
	return false
}

// Late reports whether the request that waits for the reader is running out of time.
func (r *Reader) Late() bool { return r.late != nil && r.late() }

// Each visits the postings in a set of positions, each once and in order, until visit returns false. It may leave out those whose
// Until is at or below asOf.
func (s *Segment) Each(positions []*pb.Span, reverse bool, asOf int64, visit func(Posting) bool) (err error) {
	walks := []partWalk{{part: livePart}, {part: pastPart}}
	if s.segment.pastUntil.Load() <= asOf {
		walks = walks[:1]
	}
	for i := range walks {
		it, cloneErr := s.reader.clone(nil, nil)
		if cloneErr != nil {
			return cloneErr
		}
		defer func() { err = errors.Join(err, it.Close()) }()
		walks[i].it, walks[i].segment, walks[i].reverse = it, s.segment, reverse
	}
	for n := range positions {
		if reverse {
			n = len(positions) - 1 - n
		}
		for i := range walks {
			walks[i].begin(positions[n])
		}
		for {
			next := &walks[0]
			if past := &walks[len(walks)-1]; past != next && past.valid {
				if order := bytes.Compare(past.Position, next.Position); !next.valid || order != 0 && order < 0 != reverse {
					next = past
				} else if order == 0 {
					past.step()
				}
			}
			if err := errors.Join(walks[0].err, walks[len(walks)-1].err); err != nil {
				return err
			} else if !next.valid {
				break
			} else if !visit(next.Posting) {
				return nil
			}
			next.step()
		}
	}
	return nil
}

// Stale reports that a posting's key lacked its tuple.
func (s *Segment) Stale(p Posting) {
	if p.Until == 0 {
		s.reader.engine.postings.stale.add(s.segment, p)
	}
}

// partWalk goes through one part of a segment.
type partWalk struct {
	Posting
	it             *pebble.Iterator
	segment        *segment
	part           byte
	reverse, valid bool
	err            error
}

func (w *partWalk) begin(positions *pb.Span) {
	if w.it.SetBounds(w.segment.appendKey(nil, w.part, positions.Start, nil), w.segment.appendKey(nil, w.part, positions.End, nil)); w.reverse {
		w.land(w.it.Last())
	} else {
		w.land(w.it.First())
	}
}

func (w *partWalk) step() {
	if w.reverse {
		w.land(w.it.Prev())
	} else {
		w.land(w.it.Next())
	}
}

func (w *partWalk) land(valid bool) {
	if w.valid = valid; !valid {
		w.err = errors.Join(w.err, w.it.Error())
		return
	}
	in := rows.Fields{Rest: w.it.Value()}
	w.stored = w.it.Key()
	w.Position = nameOf(w.stored)[len(w.segment.name)+1:]
	keyBytes := in.Uvarint()
	if w.part == pastPart {
		w.Until = int64(in.Uvarint())
	}
	if in.Malformed || keyBytes >= uint64(len(w.Position)) {
		w.valid, w.err = false, errMalformed
		return
	}
	w.Key = w.Position[len(w.Position)-int(keyBytes):]
}
