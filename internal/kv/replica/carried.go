package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// Most locks and decisions last for milliseconds. A record for each would cost two insertions in the engine, which is
// more than the transaction's versions cost. So the applied record, which every batch rewrites anyway, carries them.
// One that lasts, or does not fit, moves to a record of its own.
//
// Each is in exactly one of the two places after every batch. So the engine always holds a whole state of the
// range, and a restart or a snapshot needs nothing else. Whatever changes a carried set must save the applied record.
//
// A follower seldom looks at a lock before its resolve, or at a decision at all. So it leaves them packed: they are
// in the carried set and not in their table. A table unpacks them before it answers any question.

const (
	// The applied record carries at most carriedBytes of each kind, and nothing that is larger than a quarter of that.
	carriedBytes = 32 << 10
	// carriedFor is how long, in microseconds of the log's time, it carries one at most.
	carriedFor = int64(time.Second / time.Microsecond)
)

// carriedKind says how a kind of record is stored: as a field of pb.Applied, or under a key.
type carriedKind struct {
	field  protowire.Number
	prefix string
}

var carriedLocks, carriedDecisions = carriedKind{280, lockKey}, carriedKind{281, decisionKey}

func (k carriedKind) keyOf(id concurrency.LockID) string { return keyOf(k.prefix, id.High, id.Low) }

// carriedSet is the records of one kind that the applied record carries, oldest first.
type carriedSet struct {
	// fields has them as they are appended to the applied record.
	fields  []byte
	records []carriedRecord
	// packed counts the records that are.
	packed int
}

type carriedRecord struct {
	id concurrency.LockID
	// size is that of its field.
	size  int
	since int64
	// packed is its encoding in its log entry, or nil if its table has it.
	packed []byte
}

func (w recordWriter) carries(size int) bool { return w.mayCarry && size <= carriedBytes/4 }

// pack stores a new record without its table's knowledge, unless it cannot be carried. value must never change.
func (c *carriedSet) pack(w recordWriter, kind carriedKind, id concurrency.LockID, value []byte) (ok bool) {
	if i, _ := c.find(id); i >= 0 || !w.carries(len(value)) {
		return false
	}
	copy(c.add(kind, id, len(value), w.stamp), value)
	c.records[len(c.records)-1].packed = value
	c.packed++
	return true
}

// takePacked removes a record and returns its encoding, if it is packed.
func (c *carriedSet) takePacked(id concurrency.LockID) (value []byte) {
	if c.packed == 0 {
		return nil
	}
	if i, offset := c.find(id); i >= 0 && c.records[i].packed != nil {
		value = c.records[i].packed
		c.packed--
		c.remove(i, offset)
	}
	return value
}

// loader is a table, as in recordSet.
type loader interface{ load(value []byte) error }

// unpack gives a table the records that it lacks.
func (c *carriedSet) unpack(table loader) {
	for i := 0; c.packed > 0; i++ {
		c.unpackOne(i, table)
	}
}

func (c *carriedSet) unpackOne(i int, table loader) {
	if r := &c.records[i]; r.packed != nil {
		if err := table.load(r.packed); err != nil {
			panic("replica: a record no longer decodes: " + err.Error())
		}
		r.packed = nil
		c.packed--
	}
}

// set stores a record that has no stored version.
func (c *carriedSet) set(w recordWriter, kind carriedKind, id concurrency.LockID, m record) {
	if size := m.SizeVT(); w.carries(size) {
		encodeInto(c.add(kind, id, size, w.stamp), m)
	} else {
		w.set(kind.keyOf(id), m)
	}
}

// add returns the room for a new record's value.
func (c *carriedSet) add(kind carriedKind, id concurrency.LockID, size int, since int64) []byte {
	start := len(c.fields)
	head := protowire.AppendVarint(protowire.AppendTag(c.fields, kind.field, protowire.BytesType), uint64(size))
	c.fields = slices.Grow(head, size)[:len(head)+size]
	c.records = append(c.records, carriedRecord{id: id, size: len(c.fields) - start, since: since})
	return c.fields[len(head):]
}

// find returns the place of a record in records and in fields. i is -1 if it is not carried.
func (c *carriedSet) find(id concurrency.LockID) (i, offset int) {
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
	c.records = slices.Delete(c.records, i, i+1)
}

// delete removes a record from wherever it is stored.
func (c *carriedSet) delete(w recordWriter, kind carriedKind, id concurrency.LockID) {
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
func (c *carriedSet) shed(w recordWriter, kind carriedKind, table loader) {
	for c.overfull(w.stamp) {
		c.unpackOne(0, table)
		w.batch.SetRecord(w.desc.Id, kind.keyOf(c.records[0].id), c.valueAt(0))
		c.remove(0, 0)
	}
	if len(c.records) == 0 && cap(c.fields) > 1<<10 { // an idle range keeps little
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
		encodeInto(s.locks.carried.add(carriedLocks, concurrency.IDOf(l.Id), l.SizeVT(), a.Stamp), l)
	}
	for _, d := range a.Decisions {
		s.decisions.table.Add(d)
		encodeInto(s.decisions.carried.add(carriedDecisions, concurrency.IDOf(d.Id), d.SizeVT(), a.Stamp), d)
	}
	a.Locks, a.Decisions = nil, nil
	return nil
}
