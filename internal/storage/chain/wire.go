package chain

import (
	"encoding/binary"
	"errors"

	"github.com/ebbkv/ebb/internal/base/rows"
)

// A planner reads millions of chains, so a page carries them in one byte string. A chain is
//
//	Form | if Named: uvarint length, key | base's kind, uvarint from, varint number | uvarint writes | the writes
//
// and a write is
//
//	kind, role, moved, counted (1 byte) | varint step in time | if it has a say: txn (8 bytes), varint count | if it has one: varint number

// Form says how a packed chain relates to what the planner has.
type Form uint8

// The bits of a Form.
const (
	// Named chains have their key and their base. The others are a single write that no value depends on.
	Named Form = 1 << iota
	// Long chains are those that a reader must not have to replay.
	Long
	// Continued chains have only the writes that follow those already sent, and no base.
	Continued
	// Stale says that another rewind has switched writes since the planner read them.
	Stale
)

const (
	roleShift  = 3
	movedBit   = 1 << 6
	countedBit = 1 << 7
)

var errMalformed = errors.New("malformed chains in a page")

// HasTxn reports whether the planner needs to know the write's transaction.
func (w *Write) HasTxn() bool { return w.Counted || w.Role >= Goes }

func (w *Write) hasNumber() bool { return w.Kind == Number || w.Kind == Add }

// Append packs a chain at the end of buf. Timestamps are counted from origin.
func Append(buf []byte, form Form, key []byte, base Value, writes []Write, origin int64) []byte {
	if buf = append(buf, byte(form)); form&Named != 0 {
		buf = append(rows.AppendField(buf, key), byte(base.Kind))
		buf = binary.AppendVarint(binary.AppendVarint(buf, base.From-origin), base.Number)
	}
	buf = binary.AppendUvarint(buf, uint64(len(writes)))
	for i := range writes {
		w := &writes[i]
		head := byte(w.Kind) | byte(w.Role)<<roleShift
		if w.Moved {
			head |= movedBit
		}
		if w.Counted {
			head |= countedBit
		}
		buf, origin = binary.AppendVarint(append(buf, head), w.At-origin), w.At
		if w.HasTxn() {
			buf = binary.AppendVarint(binary.LittleEndian.AppendUint64(buf, w.Txn), int64(w.Count))
		}
		if w.hasNumber() {
			buf = binary.AppendVarint(buf, w.Number)
		}
	}
	return buf
}

// Unpacker reads what Append has packed: Next for each chain, and then Write for each of its writes.
type Unpacker struct {
	Form Form
	// Key aliases the page.
	Key  []byte
	Base Value

	rest       []byte
	origin, at int64
	left       uint64
	err        error
}

// Unpack starts on a page.
func Unpack(page []byte, origin int64) *Unpacker { return &Unpacker{rest: page, origin: origin} }

// Err reports whether the page was malformed, once Next has returned false.
func (u *Unpacker) Err() error { return u.err }

// Next moves to the next chain, once all the writes of this one have been read.
func (u *Unpacker) Next() bool {
	if len(u.rest) == 0 {
		return false
	}
	u.Form, u.Key, u.Base, u.at = Form(u.take(1)[0]), nil, Value{}, u.origin
	if u.Form&Named != 0 {
		var ok bool
		if u.Key, u.rest, ok = rows.CutField(u.rest); !ok {
			u.err = errMalformed
		}
		u.Base = Value{Kind: Kind(u.take(1)[0]), From: u.origin + u.varint(), Number: u.varint()}
	}
	left, n := binary.Uvarint(u.rest)
	u.left = left
	u.skip(n)
	return u.err == nil
}

// Write overwrites w with the chain's next write. Of its fields it sets those that the planner needs.
func (u *Unpacker) Write(w *Write) bool {
	if u.left == 0 || u.err != nil {
		return false
	}
	head := u.take(1)[0]
	u.left, u.at = u.left-1, u.at+u.varint()
	*w = Write{At: u.at, Kind: Kind(head & 7), Role: Role(head >> roleShift & 7), Moved: head&movedBit != 0, Counted: head&countedBit != 0}
	if w.HasTxn() {
		w.Txn, w.Count = binary.LittleEndian.Uint64(u.take(8)), int32(u.varint())
	}
	if w.hasNumber() {
		w.Number = u.varint()
	}
	return u.err == nil
}

func (u *Unpacker) skip(n int) {
	if n <= 0 || n > len(u.rest) {
		u.err, n = errMalformed, len(u.rest)
	}
	u.rest = u.rest[n:]
}

func (u *Unpacker) take(n int) []byte {
	field := u.rest
	if u.skip(n); u.err != nil {
		return make([]byte, n)
	}
	return field
}

func (u *Unpacker) varint() int64 {
	x, n := binary.Varint(u.rest)
	u.skip(n)
	return x
}
