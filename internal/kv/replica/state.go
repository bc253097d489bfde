package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The keys of a range's records. The last five are followed by an id.
const (
	appliedKey   = "a"
	pinnedKey    = "p"
	rangeKey     = "r"
	tombstoneKey = "t"
	decisionKey  = "d"
	freezeKey    = "f"
	lockKey      = "l"
	markerKey    = "m"
	stagedKey    = "s"
)

// state is everything but versions that a replica stores. All of it is also kept in memory.
type state struct {
	desc    *pb.Range
	applied *pb.Applied
	locks   []*lock
	// markers is oldest first. Readers share it, so it is replaced and never changed.
	markers []*pb.Marker
	// staged has the pieces of rewinds' exceptions, and is shared likewise.
	staged    []*pb.Stage
	decisions []*decision
	decided   map[lockID]*decision
	// receipts has the decisions by which retries find their earlier tries. There may be a million.
	receipts map[requestID]*decision
	freezes  []*pb.Freeze
	// pinned has the spans whose thresholds are below the one in applied. Readers share it too.
	pinned []*pb.Pinned_Part
	// dividingWith is the right half of a division that was under way when the state was read.
	dividingWith *pb.Range
}

type lockID struct{ high, low uint64 }

func idOf(id *pb.LockID) lockID { return lockID{id.GetHigh(), id.GetLow()} }

type decision struct {
	*pb.Decision
	// resolved says that no lock can still need the decision. It is a leader's knowledge, not logged.
	resolved  bool
	finishing bool
	dropped   bool
	// sweptBy is the leadership that has logged its removal, if any.
	sweptBy *leadership
}

type record interface{ MarshalVT() ([]byte, error) }

func encode(m record) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic("replica: encoding a record: " + err.Error())
	}
	return data
}

func keyOf(kind string, high, low uint64) string {
	var b strings.Builder
	b.Grow(len(kind) + 16)
	b.WriteString(kind)
	for _, n := range [...]uint64{high, low} {
		for shift := 56; shift >= 0; shift -= 8 {
			b.WriteByte(byte(n >> shift))
		}
	}
	return b.String()
}

func keyOfLock(l *pb.Lock) string         { return keyOf(lockKey, l.Id.GetHigh(), l.Id.GetLow()) }
func keyOfDecision(d *pb.Decision) string { return keyOf(decisionKey, d.Id.GetHigh(), d.Id.GetLow()) }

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
	for _, rec := range records {
		var err error
		switch rec.Key[:1] {
		case appliedKey:
			err = pb.DecodeStored(s.applied, rec.Value)
		case rangeKey:
			err = pb.DecodeStored(s.desc, rec.Value)
		case pinnedKey:
			p := &pb.Pinned{}
			err = pb.DecodeStored(p, rec.Value)
			s.pinned = p.Parts
		case lockKey:
			l := &pb.Lock{}
			err = pb.DecodeStored(l, rec.Value)
			s.locks = append(s.locks, newLock(l))
		case decisionKey:
			d := &pb.Decision{}
			err = pb.DecodeStored(d, rec.Value)
			s.remember(d)
		case freezeKey:
			f := &pb.Freeze{}
			err = pb.DecodeStored(f, rec.Value)
			s.freezes = append(s.freezes, kept(f))
		case markerKey:
			m := &pb.Marker{}
			err = pb.DecodeStored(m, rec.Value)
			s.markers = append(s.markers, m)
		case stagedKey:
			piece := &pb.Stage{}
			err = pb.DecodeStored(piece, rec.Value)
			s.staged = append(s.staged, piece)
		case divisionKey:
			s.dividingWith = &pb.Range{}
			err = pb.DecodeStored(s.dividingWith, rec.Value)
		case mvcc.SpanDeleteRecord:
		case tombstoneKey: // a build of format 2 could start a half beside it, which its range will remove again
		default:
			err = fmt.Errorf("its kind is unknown: %w", pb.ErrUnknown)
		}
		if err != nil {
			return s, fmt.Errorf("decoding record %q: %w", rec.Key, err)
		}
	}
	if s.desc.Id == 0 || s.applied.Index == 0 {
		return s, fmt.Errorf("range %d lacks its descriptor or its applied index", s.desc.Id)
	}
	return s, nil
}

func (s *state) saveApplied(b *mvcc.Batch) { b.SetRecord(s.desc.Id, appliedKey, encode(s.applied)) }

func (s *state) setRange(b *mvcc.Batch, desc *pb.Range) {
	s.desc = desc
	b.SetRecord(desc.Id, rangeKey, encode(desc))
}

func (s *state) lock(id *pb.LockID) *lock {
	for _, l := range s.locks {
		if idOf(l.Id) == idOf(id) {
			return l
		}
	}
	return nil
}

func (s *state) addLock(b *mvcc.Batch, l *pb.Lock) {
	s.locks = append(s.locks, newLock(l))
	b.SetRecord(s.desc.Id, keyOfLock(l), encode(l))
}

func (s *state) dropLock(b *mvcc.Batch, l *lock) {
	l.dropped = true
	s.locks = slices.DeleteFunc(s.locks, func(other *lock) bool { return other == l })
	b.DeleteRecord(s.desc.Id, keyOfLock(l.Lock))
}

func (s *state) remember(d *pb.Decision) {
	if s.decided == nil {
		s.decided, s.receipts = map[lockID]*decision{}, map[requestID]*decision{}
	}
	known := &decision{Decision: d, resolved: len(d.Prepared) == 0}
	if old := s.decided[idOf(d.Id)]; old != nil {
		old.dropped = true
	}
	s.decisions = append(s.decisions, known)
	if s.decided[idOf(d.Id)] = known; d.Client != 0 {
		s.receipts[requestID{d.Client, d.Sequence}] = known
	}
}

// addDecision takes d over, so d must not point into a log entry, all of which it would keep in memory.
func (s *state) addDecision(b *mvcc.Batch, d *pb.Decision) {
	s.remember(d)
	b.SetRecord(s.desc.Id, keyOfDecision(d), encode(d))
}

func (s *state) dropDecisions(b *mvcc.Batch, ids []*pb.LockID) {
	for _, id := range ids {
		if d := s.decided[idOf(id)]; d != nil {
			d.dropped = true
			delete(s.decided, idOf(id))
			if request := (requestID{d.Client, d.Sequence}); s.receipts[request] == d {
				delete(s.receipts, request)
			}
			b.DeleteRecord(s.desc.Id, keyOfDecision(d.Decision))
		}
	}
	// Usually just the oldest of very many have gone.
	for len(s.decisions) > 0 && s.decisions[0].dropped {
		s.decisions[0], s.decisions = nil, s.decisions[1:]
	}
	if len(s.decisions) > len(s.decided) {
		s.decisions = slices.DeleteFunc(s.decisions, func(d *decision) bool { return d.dropped })
	}
}

// save puts the applied record in the batch that holds the effects it counts.
func (r *Replica) save() {
	if r.unsaved {
		r.saveApplied(r.env.Batch)
		r.unsaved = false
	}
}
