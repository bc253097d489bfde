package chain

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// An undo reverses its own rewind and no later one. A write may stand as that rewind left it only because of another:
//
//	rewind 1    undo 1    rewind 3    undo 1
//	off         on        off         stays off, since rewind 3 has overruled rewind 1
//
// So each state of a write has an author. That is the switch that made it, or for an undo the author of the state that it restores.
// The planner makes an exception of what is overruled, and so a marker means the same with or without this rule.

// Overrule follows Assign. It sets Moved on each write that an undo sets out to switch, and whose state has another author by now.
func (c *Chain) Overrule(r *pb.Rule) {
	undone := c.switchAt(r.GetUndoes())
	if undone < 0 || undone == len(c.Switches)-1 || c.Undated(r) {
		return
	}
	// replaced has, for each of flips, the author of the state before it.
	authors, replaced := make([]int64, len(c.Writes)), make([]int64, len(c.flips))
	var then []int64
	for n, s := range c.Switches {
		var reversed Switch
		if i := c.switchAt(s.To + 1); 0 <= i && i < n {
			reversed = c.Switches[i]
		}
		for k := s.first; k < s.end; k++ {
			i := c.flips[k]
			replaced[k], authors[i] = authors[i], s.At
			if earlier, found := slices.BinarySearch(c.flips[reversed.first:reversed.end], i); found {
				authors[i] = replaced[reversed.first+earlier]
			}
		}
		if n == undone {
			then = slices.Clone(authors)
		}
	}
	for i := range c.Writes {
		if w := &c.Writes[i]; w.Role.Open() {
			w.Moved = authors[i] != then[i]
		}
	}
}

// Undated reports whether Overrule lacks what it needs. A span delete that was ever switched below cluster version 3
// has no To in any switch, and so cannot tell an undo from another rewind.
func (c *Chain) Undated(r *pb.Rule) bool {
	undone := c.switchAt(r.GetUndoes())
	return 0 <= undone && undone < len(c.Switches)-1 && c.Switches[undone].To == 0
}

// Overruled reports whether Overrule has found the write, which makes its transaction an exception.
func (w *Write) Overruled() bool { return w.Moved && w.Role.Open() }

// LastSwitchOf returns the timestamp of the latest switch of a write, or 0.
func (c *Chain) LastSwitchOf(w Write) int64 {
	return c.lastSwitchOf(c.Find(w.At, w.Txn))
}

func (c *Chain) lastSwitchOf(i int) int64 {
	for _, s := range slices.Backward(c.Switches) {
		if _, found := slices.BinarySearch(c.flips[s.first:s.end], int32(i)); found {
			return s.At
		}
	}
	return 0
}

// switchAt returns the index of the switch with a timestamp, or -1.
func (c *Chain) switchAt(at int64) int {
	if i, found := slices.BinarySearchFunc(c.Switches, at, func(s Switch, at int64) int { return cmp.Compare(s.At, at) }); found {
		return i
	}
	return -1
}

// SwitchedSince returns the writes that are not switched as they were at a timestamp. Those that are off have Returning set,
// as they would in an undo of what switched them. It spoils the chain.
func (c *Chain) SwitchedSince(ts int64) []Write {
	c.rollBack(ts)
	writes := slices.DeleteFunc(c.Writes, func(w Write) bool { return w.At > ts || !w.Moved })
	for i := range writes {
		w := &writes[i]
		if w.Txn, w.Role, w.Moved, w.Counted = w.Txn&^Returning, StaysOn, true, true; !w.On {
			w.Txn, w.Role = w.Txn|Returning, StaysOff
		}
	}
	return writes
}
