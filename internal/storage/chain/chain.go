// Package chain is one key's writes, as a rewind sees them.
//
// Every write is on or off, and a key holds the replay, in order, of its writes that are on. A rewind is
// not a write. It is a switch: it turns some earlier writes off or on, and gives the key the new replay.
//
//	time     10         20          30        40          R=50
//	         put 100    add +9000   add -10   add +9000   switch 20, 40
//	holds    100        9100        9090      18090       90
//
// A chain starts at its floor, a timestamp such that no later switch touches a write at or below it.
// All that lies beneath is then summed up by the value as of the floor.
//
// What a rewind does to a key follows from the key's own chain and from one fact about each transaction:
// whether it is an exception, that is, kept or discarded because of some other key. Assign works out the
// first part, package repair finds the exceptions, and Decide puts the two together.
package chain

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Kind is what a write does, or what a value is.
type Kind uint8

// The kinds. A value has one of the first three.
const (
	Absent Kind = iota // a deletion
	Text               // a put of anything but a number
	Number             // a put of a number
	Add
	// Pass is the deletion of a span going over a key that is already absent. It leaves no version and
	// nothing builds on it, but it builds on the writes beneath.
	Pass
)

// KindOf classifies a value.
func KindOf(exists bool, value []byte) (Kind, int64) {
	if !exists {
		return Absent, 0
	}
	// A failed parse allocates, and most values show at once that they are no number.
	if len(value) > 0 && '+' <= value[0] && value[0] <= '9' {
		if n, ok := keys.Number(true, value); ok {
			return Number, n
		}
	}
	return Text, 0
}

// Writer is who made a write.
type Writer struct{ Tag, User string }

// Unknown is the Count of a write whose transaction did not record one.
const Unknown = -1

// Short is the most writes since its To that a selective rewind leaves a reader to replay. Of a longer chain, either the
// planner has logged the value, or the rewind switches nothing. Markers rely on that, so it is part of the disk format.
const Short = 256

// Write is one link of a chain.
type Write struct {
	At int64
	// Txn names the transaction. Assign sets its lowest bit; see Returning.
	Txn uint64
	// Number is an add's amount, or the value of a put. For a Pass that is entered in a census, it is the keys.Sum of that piece.
	Number int64
	By     *Writer
	// Count is how many versions the transaction wrote in all.
	Count int32
	// SpanSum is the keys.Sum of the spans that it deleted, or 0 if it recorded none.
	SpanSum uint32
	Kind    Kind
	On      bool
	// Alone says that it is known to be all of its transaction.
	Alone bool

	// Assign sets the rest, for the rewind in hand.
	Role Role
	// Moved says that the write will surely be switched otherwise than it was when the Returns above it last held.
	Moved bool
	// Counted says that the planner must count the write towards its transaction.
	Counted bool
	// Whole marks a put or delete that is not counted, since it is no suspect, and is all of its transaction.
	Whole bool
	// Flips says that the rewind switches the write. Decide sets it.
	Flips bool
	// Held says that its own key shows its transaction to be an exception. Guess sets it.
	Held bool
}

// TxnOf names a transaction. A timestamp alone would not do, since two ranges can issue the same one.
// Markers store the result, so it is part of the disk format.
func TxnOf(at int64, client, sequence uint64) uint64 {
	var buf [24]byte
	binary.BigEndian.PutUint64(buf[0:], uint64(at))
	binary.BigEndian.PutUint64(buf[8:], client)
	binary.BigEndian.PutUint64(buf[16:], sequence)
	return xxhash.Sum64(buf[:]) &^ Returning
}

// Alone names a transaction's write to one key, as a transaction of its own.
func Alone(txn uint64, key []byte) uint64 { return txn + xxhash.Sum64(key)&^Returning }

// Value is what a key holds.
type Value struct {
	// From is a timestamp as of which the key held just this, or 0 if adds have made it.
	From   int64
	Number int64
	Kind   Kind
	// AddsOnly says that the key would be absent but for its recent adds.
	AddsOnly bool
}

// Apply replays a write. It returns false, and changes nothing, for an add that has no number beneath it or overflows.
func (v *Value) Apply(kind Kind, at, number int64, recent bool) bool {
	switch kind {
	case Add:
		sum, ok := keys.Add(v.Number, number)
		if !ok || v.Kind == Text {
			return false
		}
		*v = Value{Number: sum, Kind: Number, AddsOnly: recent && (v.AddsOnly || v.Kind == Absent)}
	case Pass:
	default:
		*v = Value{From: at, Number: number, Kind: kind}
	}
	return true
}

// Negative reports whether the value is a number below zero.
func (v Value) Negative() bool { return v.Number < 0 }

// Switch is what one rewind did to the key.
type Switch struct {
	// It committed at At, and touched nothing that had been as it is since To.
	At, To int64
	// flips[first:end] are the writes that it switched.
	first, end int
}

// Chain is built oldest first, by appending to Writes and by the methods that add a switch.
type Chain struct {
	// judged outlasts Reset, since most writes have the writer of the one before, in whichever key.
	judged verdict
	Key    []byte
	// Base is the value as of the floor, and so Base.From is the floor.
	Base     Value
	Writes   []Write
	Switches []Switch
	flips    []int32
}

// Reset empties the chain, and keeps its memory.
func (c *Chain) Reset(key []byte, base Value) {
	c.Key, c.Base = key, base
	c.Writes, c.Switches, c.flips = c.Writes[:0], c.Switches[:0], c.flips[:0]
}

// After returns the index of the first write after a timestamp.
func (c *Chain) After(ts int64) int {
	return sort.Search(len(c.Writes), func(i int) bool { return c.Writes[i].At > ts })
}

// Find returns the index of a transaction's write with a timestamp, or -1.
func (c *Chain) Find(at int64, txn uint64) int {
	for i := c.After(at - 1); i < len(c.Writes) && c.Writes[i].At == at; i++ {
		if c.Writes[i].Txn&^Returning == txn&^Returning {
			return i
		}
	}
	return -1
}

// LastSwitch returns the timestamp of the latest switch, or 0.
func (c *Chain) LastSwitch() int64 {
	if len(c.Switches) == 0 {
		return 0
	}
	return c.Switches[len(c.Switches)-1].At
}

// Commit adds a switch of the writes that have Flips set.
func (c *Chain) Commit(at, to int64) {
	s := Switch{At: at, To: to, first: len(c.flips)}
	for i := range c.Writes {
		if w := &c.Writes[i]; w.Flips {
			w.On, w.Flips, c.flips = !w.On, false, append(c.flips, int32(i))
		}
	}
	s.end = len(c.flips)
	c.Switches = append(c.Switches, s)
}

// Reopen is the reverse of Commit, if the latest switch has the given timestamp.
func (c *Chain) Reopen(at int64) {
	if c.LastSwitch() != at {
		return
	}
	s := c.Switches[len(c.Switches)-1]
	for _, i := range c.flips[s.first:] {
		w := &c.Writes[i]
		w.On, w.Flips = !w.On, true
	}
	c.Switches, c.flips = c.Switches[:len(c.Switches)-1], c.flips[:s.first]
}

// Flipped packs the timestamps of the writes that have Flips set: each is a uvarint, counted from the one before.
// A fix's writes may share one. All but the first of those have a zero in front, and then how many come before them.
func (c *Chain) Flipped() (packed []byte) {
	var last int64
	for i, first := 0, 0; i < len(c.Writes); i++ {
		w := &c.Writes[i]
		if w.At != c.Writes[first].At {
			first = i
		}
		if w.Flips && i > first {
			packed = binary.AppendUvarint(append(packed, 0), uint64(i-first))
		}
		if w.Flips {
			packed, last = binary.AppendUvarint(packed, uint64(w.At-last)), w.At
		}
	}
	return packed
}

// AppendFlippedTimes appends the timestamps that Flipped has packed. It may append others if those are malformed, which Flip reports.
func AppendFlippedTimes(times []int64, packed []byte) []int64 {
	for at, in := int64(0), (rows.Fields{Rest: packed}); len(in.Rest) > 0 && !in.Malformed; times = append(times, at) {
		_, step := cutFlipped(&in)
		at += step
	}
	return times
}

// cutFlipped reads how many writes come before the next one at its timestamp, and the step to that.
func cutFlipped(in *rows.Fields) (before uint64, step int64) {
	if step = int64(in.Uvarint()); step == 0 {
		before, step = in.Uvarint(), int64(in.Uvarint())
	}
	return before, step
}

// Flip is the reverse of Flipped. It reports whether the chain has every write named.
func (c *Chain) Flip(packed []byte) bool {
	var at int64
	for i, in := 0, (rows.Fields{Rest: packed}); len(in.Rest) > 0; {
		before, step := cutFlipped(&in)
		for at += step; i < len(c.Writes) && c.Writes[i].At < at; {
			i++
		}
		if in.Malformed || before >= uint64(len(c.Writes)-i) || c.Writes[i+int(before)].At != at {
			return false
		}
		c.Writes[i+int(before)].Flips = true
	}
	return true
}

// Replay returns the value once the writes that have Flips set are switched. Adds after to are recent.
func (c *Chain) Replay(to int64) Value { return replay(c.Base, c.Writes, to) }

// Current returns the value as the writes are switched now, whatever their Flips.
func (c *Chain) Current() Value {
	v := c.Base
	for i := range c.Writes {
		if w := &c.Writes[i]; w.On {
			v.Apply(w.Kind, w.At, w.Number, false)
		}
	}
	return v
}

func replay(v Value, writes []Write, to int64) Value {
	for i := range writes {
		// The rule never leaves on an add that cannot be replayed.
		if w := &writes[i]; w.On != w.Flips {
			v.Apply(w.Kind, w.At, w.Number, w.At > to)
		}
	}
	return v
}

// Trim raises the floor as far towards after as the switches allow. Replicas settle at different times
// and so read different amounts, but their trimmed chains are the same, and all hold the history that those need.
func (c *Chain) Trim(after int64) {
	first := len(c.Switches)
	for ; first > 0 && c.Switches[first-1].At > after; first-- {
		after = min(after, c.Switches[first-1].To)
	}
	if after <= c.Base.From {
		return
	}
	n := c.After(after)
	c.Base = replay(c.Base, c.Writes[:n], after)
	c.Base.From = after
	c.Writes, c.Switches = slices.Delete(c.Writes, 0, n), slices.Delete(c.Switches, 0, first)
	for i := range c.flips {
		c.flips[i] -= int32(n)
	}
}
