package chain

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Nearly every chain that a rewind concerns is inert: it holds no transaction, and its value needs no watching. The planner
// is not sent those. It only has to count their transactions, and to know which ranges to tell if one becomes an exception.
// So each write that counts goes in the page's census, packed as
//
//	txn (8 bytes) | varint time | uvarint of: its transaction's count of writes + 1, and a bit each for Held, Pass and Concerned
//
// If the transaction has a SpanSum, that uvarint has summedBit too. The sum follows (4 bytes), and for a Pass that of its piece.

const (
	summedBit        = 1 << 35
	mostCountedBytes = 32
)

// SampleEvery is how many writes of a census each of its samples stands for.
const SampleEvery = 1024

// Inert reports whether the planner can do without some writes that have been assigned their roles, and the value beneath them.
// Then none builds on one that may be switched, and whichever are switched, the key is left with no add that fails, not below
// zero, and not existing only through adds.
func Inert(base Value, writes []Write, to int64) bool {
	// moving says that a write so far may be switched or has moved, and open that base lacks one that may stay.
	moving, open, numeric, safe := false, false, base.Negative(), true
	var rises, falls uint64
	for i := range writes {
		w := &writes[i]
		on := w.Role != StaysOff && w.Role != Goes
		if w.Kind == Pass || w.Overruled() || on && moving && w.Kind != Add {
			return false
		}
		if moving = moving || w.Moved || w.Role >= Goes; !on {
			continue
		}
		numeric, open = numeric || w.Kind == Add || w.Number < 0, open || w.Role != StaysOn
		switch {
		case !open:
			safe = base.Apply(w.Kind, w.At, w.Number, w.At > to) && safe
		case w.Kind != Add:
			safe = false
		case w.Number < 0:
			falls += uint64(-w.Number)
		default:
			rises += uint64(w.Number)
		}
		safe = safe && max(rises, falls) <= math.MaxInt64
	}
	if !numeric {
		return true
	}
	safe = safe && base.Kind == Number && !base.AddsOnly && base.Number >= 0 && rises <= uint64(math.MaxInt64-base.Number)
	return safe && (falls <= uint64(base.Number) || falls-uint64(base.Number) <= staying(writes))
}

// Dormant reports whether the planner can do without some writes until their key is written again, although they build on each
// other. Each that may be switched is then decided by this key alone, and nothing in the key makes any an exception.
// The rule must not discard dependents.
func Dormant(base Value, writes []Write, r *pb.Rule) bool {
	open := false
	for i := range writes {
		w := &writes[i]
		if open = open || w.Role.Open(); w.Kind >= Add || w.Number < 0 || w.Moved || w.Role == Goes {
			return false
		} else if w.Role.Open() && !w.Alone && !r.ByKey() || w.Role == StaysOn && open {
			return false
		}
	}
	return !base.Negative()
}

// staying sums the amounts above zero that stay on whatever happens, above the first write whose fate is open.
func staying(writes []Write) (sum uint64) {
	open := false
	for i := range writes {
		if w := &writes[i]; open && w.Role == StaysOn && w.Number > 0 {
			sum += uint64(w.Number)
		} else {
			open = open || w.Role.Open()
		}
	}
	return sum
}

// Fingerprint is enough of a transaction to tell most stretches of keys that it did not write.
// It leaves HeldBit clear.
func Fingerprint(txn uint64) uint32 { return uint32(txn >> 33) }

// LowestWith returns the lowest hash that has a fingerprint.
func LowestWith(fingerprint uint32) uint64 { return uint64(fingerprint) << 33 }

// HeldBit is set beside the fingerprint of a write that is Held.
const HeldBit = 1 << 31

// Print returns the fingerprint for a write, with that bit.
func Print(txn uint64, held bool) uint32 { return Fingerprint(txn) | uint32(bit(held))*HeldBit }

// Counted is a write in a census.
type Counted struct {
	Txn uint64
	At  int64
	// Count and SpanSum are as in Write. Piece is a span delete's share of that sum.
	Count          int32
	SpanSum, Piece uint32
	// Pass marks the deletion of a span, which Count leaves out. Concerned says that the rewind sets out to switch the write.
	Pass, Concerned, Held bool
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Omit drops a census's writes. From then on it only notes how many there are, and when they were made.
func Omit(c *pb.Census) {
	c.Writes, c.Alone, c.Concerned, c.Returning, c.Omitted = nil, nil, 0, 0, true
}

// Enter adds to a census those of some writes that count. Timestamps are counted from origin.
func Enter(c *pb.Census, writes []Write, origin int64) {
	for i := range writes {
		w := &writes[i]
		if !w.Counted {
			continue
		}
		concerned := bit(w.Role >= Goes)
		c.Entered, c.FirstEntered, c.LastEntered = c.Entered+1, rows.Earlier(c.FirstEntered, w.At), max(c.LastEntered, w.At)
		c.Undeleting, c.Rising = c.Undeleting+bit(w.Kind != Absent && w.Kind != Pass), c.Rising+bit(w.Kind == Add && w.Number >= 0)
		if w.Txn>>1%SampleEvery == 0 {
			c.Samples = append(c.Samples, w.At)
		}
		if w.Role == Goes || w.Role == Leaves {
			c.LastChosen = max(c.LastChosen, w.At)
		}
		if c.Omitted {
			continue
		}
		if w.Alone {
			c.Alone = append(c.Alone, Print(w.Txn, w.Held))
			c.Concerned, c.Returning = c.Concerned+concerned, c.Returning+concerned&w.Txn&Returning
			continue
		}
		if len(c.Writes)+mostCountedBytes > cap(c.Writes) { // append would grow it by only a quarter
			c.Writes = slices.Grow(c.Writes, len(c.Writes)+mostCountedBytes)
		}
		c.Writes = binary.AppendVarint(binary.LittleEndian.AppendUint64(c.Writes, w.Txn), w.At-origin)
		c.Writes = binary.AppendUvarint(c.Writes, bit(w.SpanSum != 0)*summedBit|uint64(int64(w.Count)-Unknown)<<3|bit(w.Held)<<2|bit(w.Kind == Pass)<<1|concerned)
		if w.SpanSum == 0 {
			continue
		}
		if c.Writes = binary.LittleEndian.AppendUint32(c.Writes, w.SpanSum); w.Kind == Pass {
			c.Writes = binary.LittleEndian.AppendUint32(c.Writes, uint32(w.Number))
		}
	}
}

// CutCounted unpacks the first write of a census. It has no timestamp if it is malformed.
func CutCounted(packed []byte, origin int64) (w Counted, rest []byte) {
	rest = w.Cut(packed, origin)
	return w, rest
}

// Cut is CutCounted in place. Copying a struct just after its small fields were set makes the processor wait for them.
func (w *Counted) Cut(packed []byte, origin int64) (rest []byte) {
	since, n := binary.Varint(packed[min(8, len(packed)):])
	bits, m := binary.Uvarint(packed[min(8+max(n, 0), len(packed)):])
	if n <= 0 || m <= 0 {
		*w = Counted{}
		return nil
	}
	w.Txn, w.At, w.Count = binary.LittleEndian.Uint64(packed), origin+since, int32(int64(bits&^summedBit>>3)+Unknown)
	w.Held, w.Pass, w.Concerned, w.SpanSum, w.Piece = bits&4 != 0, bits&2 != 0, bits&1 != 0, 0, 0
	if bits&summedBit == 0 {
		return packed[8+n+m:]
	}
	in := rows.Fields{Rest: packed[8+n+m:]}
	if w.SpanSum = binary.LittleEndian.Uint32(in.Fixed(4)); w.Pass {
		w.Piece = binary.LittleEndian.Uint32(in.Fixed(4))
	}
	if in.Malformed {
		*w = Counted{}
		return nil
	}
	return in.Rest
}
