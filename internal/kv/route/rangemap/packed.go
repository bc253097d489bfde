package rangemap

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Packed routes are entries that follow on from each other. Each has, as varints or as bytes after their length:
//
//	how much of the previous entry's key begins its own; the rest of its key; its record; its leader; its term
//
// The last entry reaches to the end of all keys, and so is usually one without a route.
// Clients of every later release read this form, so it must not change.

const (
	// packedBytes is the size at which Pack stops, counting whole keys. Only very long keys reach it.
	packedBytes = 4 << 20
	// usualBytes is a guess at one entry's.
	usualBytes = 40
)

var errMalformed = errors.New("the packed routes are malformed")

// Pack returns up to limit entries of a span, from the one that holds its start. Up to half as many of those before it
// come too. Otherwise a reader that asks for keys at random would be left with ever smaller holes, each of which costs a lookup.
func (m *Map[N]) Pack(span *pb.Span, limit int) []byte {
	var previous, end []byte
	packed, size := make([]byte, 0, usualBytes*min(limit+blockEntries, blockEntries*len(*m.blocks.Load()))), 0
	add := func(key []byte, r record, to lead) {
		shared := keys.SharedPrefix(previous, key)
		packed = protowire.AppendBytes(binary.AppendUvarint(packed, uint64(shared)), key[shared:])
		packed = binary.AppendUvarint(binary.AppendUvarint(protowire.AppendBytes(packed, r), uint64(to.node())), to.term())
		previous, size = key, size+len(key)+len(r)
	}
	first := m.Find(span.GetStart())
	for e := range m.From(first.b.key(max(0, first.i-limit/2))) {
		if add(e.Start(), e.record(), e.lead()); !keys.Below(span.GetStart(), e.End()) {
			continue
		}
		if end, limit = e.End(), limit-1; limit == 0 || size >= packedBytes || !keys.Below(end, span.GetEnd()) {
			break
		}
	}
	if len(end) > 0 {
		add(end, nil, 0)
	}
	return packed
}

// HasRoute reports whether some packed entries have a key's route.
func HasRoute(packed, key []byte) bool {
	run := newDraft()
	defer drafts.Put(run)
	return run.unpack(packed) == nil && len(run.record(run.search(key))) > 0
}

// LearnPacked is Learn for what Pack has returned. It also returns the keys from the first route to the last, or nil if there is none.
func (m *Map[N]) LearnPacked(packed []byte, yields func(*N) bool) (covered *pb.Span, affected []*N, err error) {
	run := newDraft()
	defer drafts.Put(run)
	if err := run.unpack(packed); err != nil {
		return nil, nil, err
	}
	first, end := 0, run.len()
	for first < end && len(run.record(first)) == 0 {
		first++
	}
	for first < end && len(run.record(end-1)) == 0 {
		end--
	}
	if first == end {
		return nil, nil, nil
	}
	return &pb.Span{Start: bytes.Clone(run.key(first)), End: bytes.Clone(run.key(end))}, m.merge(run, yields), nil
}

// unpack fills an empty list, so that it covers all keys.
func (l *list) unpack(packed []byte) error {
	in := rows.Fields{Rest: packed}
	for key := []byte(nil); len(in.Rest) > 0; {
		shared, suffix, r, node, term := in.Uvarint(), in.Bytes(), record(in.Bytes()), in.Uvarint(), in.Uvarint()
		if in.Malformed || shared > uint64(len(key)) || len(r) > 0 && !r.valid() || len(l.data) > 2*packedBytes ||
			len(l.slots) > 0 && bytes.Compare(suffix, key[shared:]) <= 0 {
			return errMalformed
		}
		if key = append(key[:shared], suffix...); len(l.slots) == 0 && len(key) > 0 {
			l.add(nil, nil, 0)
		}
		l.add(key, r, leadOf(uint32(node), term))
	}
	if len(l.slots) == 0 {
		l.add(nil, nil, 0)
	}
	l.add(nil, nil, 0)
	return nil
}
