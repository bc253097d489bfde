package replica

import (
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Besides versions, a replica stores records: its descriptor, its applied state, and one set for each of the kinds below.
// Each set keeps its records in memory, and puts every change in the batch that holds the entry's other effects.

// recordSet is the records of one kind in one range. T is the implementing type.
type recordSet[T any] interface {
	// load adds a stored record. Records are loaded in key order.
	load(value []byte) error
	// split moves or copies into right, which is empty, what belongs to the right half of a split, and keeps the left half's.
	split(right T, toLeft, toRight recordWriter)
}

// recordKinds lists the sets. To add one, give it a field in state, a key prefix, and a line here.
var recordKinds = []recordKind{
	kindOf(gapsKey, func(s *state) *gapSet { return &s.gaps }),
	kindOf(commitsKey, func(s *state) *commitSet { return &s.commits }),
	kindOf(lockKey, func(s *state) *lockRecords { return &s.locks }),
	kindOf(pinnedKey, func(s *state) *pinnedSet { return &s.pinned }),
	kindOf(markerKey, func(s *state) *markerSet { return &s.markers }),
	kindOf(stagedKey, func(s *state) *stagedSet { return &s.staged }),
	kindOf(fixKey, func(s *state) *fixSet { return &s.fixes }),
	kindOf(freezeKey, func(s *state) *freezeSet { return &s.freezes }),
	kindOf(erasureKey, func(s *state) *erasureSet { return &s.erasures }),
	kindOf(countersKey, func(s *state) *counterRecord { return &s.counters }),
	kindOf(decisionKey, func(s *state) *decisionRecords { return &s.decisions }),
}

// recordKind applies the methods of recordSet to one field of state.
type recordKind struct {
	prefix string
	load   func(s *state, value []byte) error
	split  func(left, right *state, toLeft, toRight recordWriter)
}

func kindOf[T recordSet[T]](prefix string, field func(*state) T) recordKind {
	return recordKind{
		prefix: prefix,
		load:   func(s *state, value []byte) error { return field(s).load(value) },
		split: func(left, right *state, toLeft, toRight recordWriter) {
			field(left).split(field(right), toLeft, toRight)
		},
	}
}

// splitRecords shares the records of left with right, by their present ranges.
func (r *Replica) splitRecords(left, right *state) {
	toLeft, toRight := left.writer(r.env.Batch), right.writer(r.env.Batch)
	for _, kind := range recordKinds {
		kind.split(left, right, toLeft, toRight)
	}
}

// recordWriter puts one range's records in a batch.
type recordWriter struct {
	batch *mvcc.Batch
	desc  *pb.Range
}

func (s *state) writer(b *mvcc.Batch) recordWriter {
	return recordWriter{batch: b, desc: s.desc}
}

func (r *Replica) records() recordWriter { return r.writer(r.env.Batch) }

func (w recordWriter) set(key string, m record) { w.batch.SetRecord(w.desc.Id, key, encode(m)) }
func (w recordWriter) delete(key string)        { w.batch.DeleteRecord(w.desc.Id, key) }

type record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func encode(m record) []byte {
	data := make([]byte, m.SizeVT())
	encodeInto(data, m)
	return data
}

// encodeInto fills a buffer of just the record's size.
func encodeInto(data []byte, m record) {
	if n, err := m.MarshalToSizedBufferVT(data); err != nil || n != len(data) {
		panic(fmt.Sprintf("replica: encoding a record of %d bytes gave %d: %v", len(data), n, err))
	}
}

func keyOfAttempt(kind string, id *pb.LockID) string { return keyOf(kind, id.GetHigh(), id.GetLow()) }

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
