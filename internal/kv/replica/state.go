package replica

import (
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The keys of a range's records. The last six are followed by an id.
const (
	appliedKey   = "a"
	erasureKey   = "e"
	commitsKey   = "c"
	countersKey  = "n"
	gapsKey      = "g"
	pinnedKey    = "p"
	rangeKey     = "r"
	tombstoneKey = "t"
	decisionKey  = "d"
	freezeKey    = "f"
	lockKey      = "l"
	markerKey    = "m"
	stagedKey    = "s"
	fixKey       = "w"
)

// state is everything but versions that a replica stores. All of it is also kept in memory.
type state struct {
	desc    *pb.Range
	applied *pb.Applied

	gaps      gapSet
	commits   commitSet
	locks     lockRecords
	decisions decisionRecords
	markers   markerSet
	staged    stagedSet
	fixes     fixSet
	freezes   freezeSet
	pinned    pinnedSet
	erasures  erasureSet
	counters  counterRecord

	// dividingWith is the right half of a division that was under way when the state was read.
	dividingWith *pb.Range
}

// newState returns the state of a range before its first entry. The log starts after a position
// that no entry has, so that a member without the state cannot be caught up from the log.
func newState(desc *pb.Range) state {
	return state{desc: desc, applied: &pb.Applied{Index: 1, Term: 1}}
}

// Bootstrap puts the records of a new, empty range in a batch.
func Bootstrap(b *mvcc.Batch, desc *pb.Range) {
	s := newState(desc)
	s.setRange(b, desc)
	s.saveApplied(b)
}

// WriteTombstone replaces a replica's data with a tombstone: the descriptor that removed it. A restarted
// member may yet ask this node what it knows.
func WriteTombstone(b *mvcc.Batch, desc, by *pb.Range) {
	b.Clear(desc.Id, Space(desc.Id), desc.Span)
	b.SetRecord(desc.Id, tombstoneKey, encode(by))
}

// Tombstone returns the descriptor that WriteTombstone left in records, or nil if they are a live replica's.
func Tombstone(records []mvcc.Record) (*pb.Range, error) {
	if len(records) != 1 || records[0].Key != tombstoneKey {
		return nil, nil
	}
	by := &pb.Range{}
	return by, pb.DecodeStored(by, records[0].Value)
}

func decodeState(records []mvcc.Record) (state, error) {
	s := state{desc: &pb.Range{}, applied: &pb.Applied{}}
	for len(records) > 0 {
		rec, rest, err := cutRecord(records)
		if err == nil {
			err = s.loadRecord(rec.Key[:1], rec.Value)
		}
		if err != nil {
			return s, fmt.Errorf("decoding record %q: %w", rec.Key, err)
		}
		records = rest
	}
	if s.desc.Id == 0 || s.applied.Index == 0 {
		return s, fmt.Errorf("range %d lacks its descriptor or its applied index", s.desc.Id)
	}
	return s, nil
}

func (s *state) loadRecord(prefix string, value []byte) error {
	switch prefix {
	case appliedKey:
		return s.loadApplied(value)
	case rangeKey:
		return pb.DecodeStored(s.desc, value)
	case divisionKey:
		s.dividingWith = &pb.Range{}
		return pb.DecodeStored(s.dividingWith, value)
	case mvcc.SpanDeleteRecord: // there may be millions, so they stay on disk: see division.go
		return nil
	case tombstoneKey: // a build of format 2 could start a half beside it, which its range will remove again
		return nil
	}
	for _, kind := range recordKinds {
		if kind.prefix == prefix {
			return kind.load(s, value)
		}
	}
	return fmt.Errorf("its kind is unknown: %w", pb.ErrUnknown)
}

// saveApplied stores the applied record, with the locks that it carries.
func (s *state) saveApplied(b *mvcc.Batch) {
	s.decisions.storeCarried(s.writer(b))
	s.applied.Locks = s.locks.stillCarried(s.writer(b), s.applied.Stamp)
	b.RewriteRecord(s.desc.Id, appliedKey, func(value []byte) []byte {
		size := s.applied.SizeVT()
		value = slices.Grow(value, size)[:size]
		encodeInto(value, s.applied)
		return value
	})
	s.applied.Locks = nil
}

func (s *state) setRange(b *mvcc.Batch, desc *pb.Range) {
	s.desc = desc
	b.SetRecord(desc.Id, rangeKey, encode(desc))
}

// save puts the applied record in the batch that holds the effects it counts.
func (r *Replica) save() {
	if r.unsaved {
		r.saveApplied(r.env.Batch)
		r.unsaved = false
	}
}
