package chain

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/rows"
)

// Checksum sums up the writes that count towards a rewind. Its zero value has none.
//
// A rewind must count its transactions, and know that it has seen every write of each. The writes of one transaction lie in
// different ranges, and bringing them together means moving them all. A checksum usually gives both answers without that.
//
// Each write knows its transaction's hash and size. For each size, a checksum counts the writes, and how many of them have
// each bit of the hash set. Ranges' checksums add up. A whole transaction of size 3 adds 3 or 0 to every count:
//
//	                      writes   bit 1   bit 2   bit 3  …
//	A, all three writes      3       3       0       3
//	B, all three             3       0       3       3
//	C, only two              2       2       2       0
//	D, only one              1       1       0       1
//	                         9       6       5       7     not all multiples of 3, so some transaction is short
//
// Whatever the others add, at most one value of a short transaction's bit leaves that count a multiple of the size. So it
// goes unnoticed once in 2^63 times, as often as two transactions of one timestamp share a hash. If every count is a multiple,
// the number of transactions is the writes divided by the size.
//
// Where a checksum cannot tell, the planner counts the writes one by one.
type Checksum struct {
	classes map[class]*bitCounts
	// void says that it has met a write that it cannot account for.
	void bool
	// latest is the class of the last write, which is most often that of the next.
	latest       class
	latestCounts *bitCounts
}

// class is a size of transactions, their Returning bit and a standing, from the top down.
type class uint64

// The standings of a write.
const (
	// toSwitch is one that the rewind sets out to switch, and notToSwitch any other in its spans.
	toSwitch class = iota
	notToSwitch
	inLeftKeys

	standingBits, returningClass, sizeShift = 3, 4, 3
)

// maxClasses bounds a checksum to about 100 KB.
const maxClasses = 1024

// counts has a number of writes, and then for each bit of a hash but the lowest, how many of them have it set.
type counts [64]uint64

// bitCounts gathers counts with eight additions for a write.
type bitCounts struct {
	counts
	// Byte j of pending[i] is yet to be added to counts[8*j+i].
	pending [8]uint64
}

func (b *bitCounts) add(txn uint64) {
	const lowBits = 0x0101010101010101
	txn |= 1
	for i := range b.pending {
		b.pending[i] += txn & lowBits
		txn >>= 1
	}
	if uint8(b.pending[0]) == 255 {
		b.flush()
	}
}

func (b *bitCounts) flush() {
	for i := range b.counts {
		b.counts[i] += b.pending[i%8] >> (i &^ 7) & 255
	}
	b.pending = [8]uint64{}
}

// Enter adds those of some writes that count. left says that they are in keys which the rewind leaves.
func (c *Checksum) Enter(writes []Write, left bool) {
	for i := 0; i < len(writes) && !c.void; i++ {
		w, standing := &writes[i], notToSwitch
		if !w.Counted {
			continue
		}
		size := w.Count
		if w.Alone {
			size = 1
		}
		if left {
			standing = inLeftKeys
		} else if w.Role >= Goes {
			standing = toSwitch
		}
		if c.void = size < 1 || w.Kind == Pass || w.SpanSum != 0; c.void {
			return
		}
		if k := class(size)<<sizeShift | class(w.Txn&Returning)*returningClass | standing; k != c.latest {
			c.latest, c.latestCounts = k, c.open(k)
		}
		c.latestCounts.add(w.Txn)
	}
}

func (c *Checksum) open(k class) *bitCounts {
	if c.classes == nil {
		c.classes = map[class]*bitCounts{}
	}
	if c.classes[k] == nil {
		c.classes[k], c.void = new(bitCounts), c.void || len(c.classes) >= maxClasses
	}
	return c.classes[k]
}

func (c *Checksum) countsOf(k class) counts {
	b := c.classes[k]
	if b == nil {
		return counts{}
	}
	b.flush()
	return b.counts
}

// sent is how many of a class's counts are packed. A transaction of one write cannot be short.
func (k class) sent() int {
	if k>>sizeShift == 1 {
		return 1
	}
	return len(counts{})
}

// Pack returns each class and its counts as uvarints, or nothing if the checksum is void.
func (c *Checksum) Pack() (packed []byte) {
	if c.void {
		return nil
	}
	for _, k := range slices.Sorted(maps.Keys(c.classes)) {
		all := c.countsOf(k)
		packed = binary.AppendUvarint(packed, uint64(k))
		for _, n := range all[:k.sent()] {
			packed = binary.AppendUvarint(packed, n)
		}
	}
	return packed
}

// Merge adds the packed checksum of so many writes. Unless it has just that many, the sum is void.
func (c *Checksum) Merge(packed []byte, writes uint64) {
	in := rows.Fields{Rest: packed}
	for len(in.Rest) > 0 && !c.void {
		k := class(in.Uvarint())
		b := c.open(k)
		writes += b.counts[0]
		for i := range k.sent() {
			b.counts[i] += in.Uvarint()
		}
		writes -= b.counts[0]
		c.void = c.void || in.Malformed || k>>sizeShift == 0
	}
	c.void = c.void || writes != 0
}

// Transactions counts those that have a write which a rewind sets out to switch.
type Transactions struct {
	// Short ones have writes that the checksum lacks.
	All, Returning, Short uint64
}

// Transactions returns the counts, if the checksum shows them.
func (c *Checksum) Transactions() (t Transactions, shown bool) {
	if c.void {
		return t, false
	}
	for _, k := range slices.Sorted(maps.Keys(c.classes)) {
		if k&standingBits != toSwitch {
			continue
		}
		switched := c.countsOf(k)
		each, whole := switchedOfEach(uint64(k>>sizeShift), switched, c.countsOf(k|notToSwitch), c.countsOf(k|inLeftKeys))
		if each == 0 {
			return Transactions{}, false
		}
		n := switched[0] / each
		t.All, t.Returning, t.Short = t.All+n, t.Returning+n*bit(k&returningClass != 0), t.Short+n*bit(!whole)
	}
	return t, true
}

// mostLacking bounds the search for how many writes some transactions all lack.
const mostLacking = 64

// switchedOfEach takes the counts of one size. If every transaction with a write to switch has the same number of those, and
// all are whole or none is, it may be able to say so. Otherwise it returns 0.
func switchedOfEach(size uint64, switched, unswitched, left counts) (each uint64, whole bool) {
	if switched.areMultiplesOf(size) {
		return size, true
	}
	inSpans := switched.plus(unswitched)
	all := inSpans.plus(left)
	if all.areMultiplesOf(size) {
		// They are whole, but some may lie wholly in the left keys. That is ruled out if each has the same share in the spans.
		if each = inSpans[0] / (all[0] / size); each > 0 && inSpans.times(size) == all.times(each) && switched.areMultiplesOf(each) {
			return each, true
		}
		return 0, false
	}
	// Above half of the size, no transaction can have twice the number.
	for each = size - 1; all == switched && each > size/2 && size-each <= mostLacking; each-- {
		if switched.areMultiplesOf(each) {
			return each, false
		}
	}
	return 0, false
}

func (c counts) areMultiplesOf(n uint64) bool {
	return !slices.ContainsFunc(c[:], func(count uint64) bool { return count%n != 0 })
}

func (c counts) plus(other counts) counts {
	for i := range c {
		c[i] += other[i]
	}
	return c
}

func (c counts) times(n uint64) counts {
	for i := range c {
		c[i] *= n
	}
	return c
}
