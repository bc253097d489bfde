package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Most locks and decisions last for milliseconds. A record for each would cost two insertions in the engine, which is
// more than the transaction's versions cost. So the applied record, which every batch rewrites anyway, carries them.
// One that lasts, or does not fit, moves to a record of its own.
//
// Each is in exactly one of the two places after every batch. So the engine always holds a whole state of the
// range, and a restart or a snapshot needs nothing else. Whatever changes a carried set must save the applied record.

const (
	// The applied record carries at most carriedBytes of each kind, and nothing that is larger than a quarter of that.
	carriedBytes = 8 << 10
	// carriedFor is how long, in microseconds of the log's time, it carries one at most.
	carriedFor = int64(time.Second / time.Microsecond)
)

// carriedKind says how a kind of record is stored: as a field of pb.Applied, or under a key.
type carriedKind struct {
	field  protowire.Number
	prefix string
}

var carriedLocks, carriedDecisions = carriedKind{280, lockKey}, carriedKind{281, decisionKey}

func (k carriedKind) keyOf(id lockID) string { return keyOf(k.prefix, id.high, id.low) }

// carriedSet is the records of one kind that the applied record carries, oldest first.
type carriedSet struct {
	// fields has them as they are appended to the applied record.
	fields  []byte
	records []carriedRecord
}

type carriedRecord struct {
	id lockID
	// size is that of its field.
	size  int
	since int64
}

// set stores a record that has no stored version.
func (c *carriedSet) set(w recordWriter, kind carriedKind, id lockID, m record) {
	if size := m.SizeVT(); w.mayCarry && size <= carriedBytes/4 {
		encodeInto(c.add(kind, id, size, w.stamp), m)
	} else {
		w.set(kind.keyOf(id), m)
	}
}

// add returns the room for a new record's value.
func (c *carriedSet) add(kind carriedKind, id lockID, size int, since int64) []byte {
	start := len(c.fields)
	head := protowire.AppendVarint(protowire.AppendTag(c.fields, kind.field, protowire.BytesType), uint64(size))
	c.fields = slices.Grow(head, size)[:len(head)+size]
	c.records = append(c.records, carriedRecord{id: id, size: len(c.fields) - start, since: since})
	return c.fields[len(head):]
}

// find returns the place of a record in records and in fields. i is -1 if it is not carried.
func (c *carriedSet) find(id lockID) (i, offset int) {
	for i, r := range c.records {
		if r.id == id {
			return i, offset
		}
		offset += r.size
	}
	return -1, 0
}

// valueAt returns the encoding of the record whose field begins at an offset.
func (c *carriedSet) valueAt(offset int) []byte {
	_, _, tag := protowire.ConsumeTag(c.fields[offset:])
	value, _ := protowire.ConsumeBytes(c.fields[offset+tag:])
	return value
}

func (c *carriedSet) remove(i, offset int) {
	c.fields = append(c.fields[:offset], c.fields[offset+c.records[i].size:]...)
	c.records = append(c.records[:i], c.records[i+1:]...)
}

// delete removes a record from wherever it is stored.
func (c *carriedSet) delete(w recordWriter, kind carriedKind, id lockID) {
	if i, offset := c.find(id); i >= 0 {
		c.remove(i, offset)
	} else {
		w.delete(kind.keyOf(id))
	}
}

// overfull reports whether the oldest should move to a record of its own.
func (c *carriedSet) overfull(stamp int64) bool {
	return len(c.fields) > carriedBytes || len(c.records) > 0 && c.records[0].since < stamp-carriedFor
}

// shed moves those that should.
func (c *carriedSet) shed(w recordWriter, kind carriedKind) {
	for c.overfull(w.stamp) {
		w.batch.SetRecord(w.desc.Id, kind.keyOf(c.records[0].id), c.valueAt(0))
		c.remove(0, 0)
	}
	if len(c.records) == 0 && cap(c.fields) > carriedBytes/8 { // an idle range keeps little
		*c = carriedSet{}
	}
}

// loadApplied decodes the applied record, and gives the tables what it carries.
func (s *state) loadApplied(value []byte) error {
	a := s.applied
	if err := pb.DecodeStored(a, value); err != nil {
		return err
	}
	for _, l := range a.Locks {
		s.locks.remember(l)
		encodeInto(s.locks.carried.add(carriedLocks, idOf(l.Id), l.SizeVT(), a.Stamp), l)
	}
	for _, d := range a.Decisions {
		s.decisions.remember(d)
		encodeInto(s.decisions.carried.add(carriedDecisions, idOf(d.Id), d.SizeVT(), a.Stamp), d)
	}
	a.Locks, a.Decisions = nil, nil
	return nil
}
