package chain

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A planner may read millions of chains, so a page carries them in one byte string. A chain is
//
//	Form | uvarint length, key | base's kind, varint from, varint number | uvarint writes | the writes
//
// and a write is
//
//	kind, role, moved, counted (1 byte) | varint step in time | if it has a say: txn (8 bytes) | if it has one: varint number
//
// A Spanning chain has its Extent at the end: uvarint length, end | sum (4 bytes) | total (4 bytes).
// A Folded one has no writes, and ends in the fields of its Fold, as varints.

// Form says how a packed chain relates to what the planner has.
type Form uint8

// The bits of a Form.
const (
	// Long chains are those that a reader must not have to replay.
	Long Form = 1 << iota
	// Continued chains have only the writes that follow those already sent, and no base.
	Continued
	// Stale says that another rewind has switched writes since the planner read them.
	Stale
	// Spanning is no key's chain, but a piece of a span delete that starts at the key. Its one write is a Pass.
	Spanning
	// Folded chains have a Fold in place of their writes.
	Folded
	// Passing chains have been sent before, and come again with other span deletes. Only those are new.
	Passing
	// Tied is no chain, but the two ends of each of some of a key's ties, in turn.
	Tied
)

// Extent is what a search tells of a piece of a span delete.
type Extent struct {
	// End is that of its hull.
	End []byte
	// Sum is its keys.Sum, and Total is its transaction's Count plus SpanSum.
	Sum, Total uint32
}

const (
	roleShift  = 3
	movedBit   = 1 << 6
	countedBit = 1 << 7
	// returnsWhole stands for the role of a write that is Whole. Only a planner that names suspects is sent it.
	returnsWhole = byte(Returns) + 1
)

var errMalformed = errors.New("malformed chains in a page")

// HasTxn reports whether the planner needs to know the write's transaction.
func (w *Write) HasTxn() bool { return w.Counted || w.Role >= Goes }

func (w *Write) hasNumber() bool { return w.Kind == Number || w.Kind == Add }

// Append packs a chain at the end of buf. Timestamps are counted from origin.
func Append(buf []byte, form Form, key []byte, base Value, writes []Write, origin int64) []byte {
	buf = append(rows.AppendField(append(buf, byte(form)), key), byte(base.Kind))
	buf = binary.AppendVarint(binary.AppendVarint(buf, base.From-origin), base.Number)
	buf = binary.AppendUvarint(buf, uint64(len(writes)))
	for i := range writes {
		w := &writes[i]
		head := byte(w.Kind) | byte(w.Role)<<roleShift
		if w.Whole && w.Role == Returns {
			head = byte(w.Kind) | returnsWhole<<roleShift
		}
		if w.Moved {
			head |= movedBit
		}
		if w.Counted {
			head |= countedBit
		}
		buf, origin = binary.AppendVarint(append(buf, head), w.At-origin), w.At
		if w.HasTxn() {
			buf = binary.LittleEndian.AppendUint64(buf, w.Txn)
		}
		if w.hasNumber() {
			buf = binary.AppendVarint(buf, w.Number)
		}
	}
	return buf
}

// AppendPiece packs a piece of a span delete, given its hull and its keys.Sum.
func AppendPiece(buf []byte, hull *pb.Span, sum uint32, pass Write, origin int64) []byte {
	buf = rows.AppendField(Append(buf, Spanning, hull.Start, Value{}, []Write{pass}, origin), hull.End)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buf, sum), uint32(pass.Count)+pass.SpanSum)
}

// AppendFold packs a chain that is Folded.
func AppendFold(buf []byte, form Form, key []byte, base Value, f Fold, origin int64) []byte {
	buf = Append(buf, form|Folded, key, base, nil, origin)
	for _, n := range []int64{f.Sum, f.On, f.Early, f.Switched, int64(f.Magnitude)} {
		buf = binary.AppendVarint(buf, n)
	}
	return buf
}

// Page is what Append has packed. Its writes have the fields that the planner needs.
type Page struct {
	Chains []Head
	Writes []Write
}

// Head is a chain of a Page. Its writes follow those of the one before, up to End.
type Head struct {
	Form Form
	// Key aliases what was unpacked.
	Key  []byte
	Base Value
	End  int
	// Piece is set if the form is Spanning.
	Piece *Extent
	// Fold is set if it is Folded.
	Fold *Fold
}

// Unpack overwrites the page, and reuses its memory.
func (p *Page) Unpack(packed []byte, origin int64) error {
	p.Chains, p.Writes = p.Chains[:0], p.Writes[:0]
	in := rows.Fields{Rest: packed}
	for len(in.Rest) > 0 && !in.Malformed {
		head := Head{Form: Form(in.Fixed(1)[0]), Key: in.Bytes(), Base: Value{Kind: Kind(in.Fixed(1)[0]), From: origin + in.Varint(), Number: in.Varint()}}
		left := in.Uvarint()
		p.Writes = slices.Grow(p.Writes, int(min(left, uint64(len(in.Rest)))))
		for at := origin; left > 0 && !in.Malformed; left-- {
			bits := in.Fixed(1)[0]
			at += in.Varint()
			p.Writes = append(p.Writes, Write{At: at, Kind: Kind(bits & 7), Role: Role(bits >> roleShift & 7), Moved: bits&movedBit != 0, Counted: bits&countedBit != 0})
			w := &p.Writes[len(p.Writes)-1]
			if w.Role == Role(returnsWhole) {
				w.Role, w.Whole = Returns, true
			}
			if w.HasTxn() {
				w.Txn = binary.LittleEndian.Uint64(in.Fixed(8))
			}
			if w.hasNumber() {
				w.Number = in.Varint()
			}
		}
		if head.End = len(p.Writes); head.Form&Spanning != 0 {
			head.Piece = &Extent{End: in.Bytes(), Sum: binary.LittleEndian.Uint32(in.Fixed(4)), Total: binary.LittleEndian.Uint32(in.Fixed(4))}
		}
		if head.Form&Folded != 0 {
			head.Fold = &Fold{Sum: in.Varint(), On: in.Varint(), Early: in.Varint(), Switched: in.Varint(), Magnitude: uint64(in.Varint())}
		}
		p.Chains = append(p.Chains, head)
	}
	if in.Malformed {
		return errMalformed
	}
	return nil
}
