package chain

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Role is what a rewind sets out to do with a write.
type Role uint8

// The roles. The last two depend on whether the write's transaction is an exception.
//
//	                      chosen and on    other and on    switched on by J    switched off by J
//	keep, cut             Leaves           StaysOn
//	undo                  Goes             Returns
//	an undo of rewind J                    StaysOn         Leaves              Returns
//
// So one rule serves all three: to discard the dependents is to take everything back, and then to let
// each other transaction return if it can.
const (
	StaysOff Role = iota
	StaysOn
	// Goes is switched off, whatever builds on it.
	Goes
	// Leaves is off afterwards, unless something that is on builds on its transaction.
	Leaves
	// Returns is on afterwards, unless its transaction no longer fits among the others.
	Returns
)

// Returning is set in Write.Txn if the transaction's writes have the role Returns, or would if they could
// be switched. A plain rewind can switch one transaction both ways, and its undo decides the two parts apart.
const Returning = 1

// Chooses reports whether a filter chooses a write. A rewind of disk format 1 left versions that count as
// writes, and only naming their tag chooses them.
func Chooses(f *pb.Filter, by *Writer, at int64) bool {
	return f.Matches(by.Tag, by.User, at) && (!strings.HasPrefix(by.Tag, pb.RewindTagPrefix) || slices.Contains(f.GetTags(), by.Tag))
}

// Assign gives each write its role in a rewind to the given time. For an undo, that is just before the undone rewind.
func (c *Chain) Assign(to int64, r *pb.Rule) {
	for i := range c.Writes {
		w := &c.Writes[i]
		if w.Txn, w.Role, w.Moved, w.Counted, w.Whole = w.Txn&^Returning, StaysOff, false, false, false; w.On {
			w.Role = StaysOn
		}
	}
	switch {
	case r.GetUndoes() != 0:
		c.assignUndo(to, r.Undoes)
	case r.Selective():
		c.assignFiltered(to, r)
	default:
		c.assignPlain(to)
	}
}

func (c *Chain) assignFiltered(to int64, r *pb.Rule) {
	chosenRole, discards := Leaves, r.Dependents == pb.Rule_UNDO
	if discards {
		chosenRole = Goes
	}
	for i := c.After(to); i < len(c.Writes); i++ {
		w, role, chosen := &c.Writes[i], chosenRole, c.judged.chosen
		if w.By != c.judged.by || r.Filter != c.judged.filter {
			if chosen = w.Chosen(r.Filter); ByWriter(r.Filter) {
				c.judged = verdict{w.By, r.Filter, chosen}
			}
		}
		if !chosen {
			if !discards {
				continue
			}
			w.Txn, role = w.Txn|Returning, Returns
		}
		if w.Counted = chosen || r.Suspects.Has(w.At); w.On {
			w.Role, w.Moved, w.Whole = role, role == Goes, !w.Counted && w.Count == 1 && w.SpanSum == 0 && w.Kind < Add
		}
	}
}

func (c *Chain) assignUndo(to, undone int64) {
	c.rollBack(to)
	at := c.switchAt(undone)
	if at < 0 {
		return
	}
	for _, i := range c.flips[c.Switches[at].first:c.Switches[at].end] {
		if w := &c.Writes[i]; w.Moved {
			if w.Role, w.Moved, w.Counted = Leaves, false, true; !w.On {
				w.Txn, w.Role = w.Txn|Returning, Returns
			}
		}
	}
}

func (c *Chain) assignPlain(to int64) {
	c.rollBack(to)
	for i := range c.Writes {
		w := &c.Writes[i]
		switch w.Counted = w.At > to && (w.Count != 1 || w.SpanSum != 0); {
		case w.Moved && w.On:
			w.Role = Goes
		case w.Moved && !w.On:
			w.Role = Returns
		}
		w.Moved = false
	}
}

// rollBack sets Moved on just the writes that are not switched as they were at a timestamp.
func (c *Chain) rollBack(ts int64) {
	for i := range c.Writes {
		c.Writes[i].Moved = false
	}
	for _, s := range slices.Backward(c.Switches) {
		if s.At <= ts {
			break
		}
		for _, i := range c.flips[s.first:s.end] {
			c.Writes[i].Moved = !c.Writes[i].Moved
		}
	}
	for i := c.After(ts); i < len(c.Writes); i++ {
		c.Writes[i].Moved = c.Writes[i].On
	}
}

// Concerns reports whether a selective rewind could switch any write of the chain, however the writes are switched
// now. It follows Assign.
func (c *Chain) Concerns(r *pb.Rule) bool {
	return slices.ContainsFunc(c.Switches, func(s Switch) bool { return s.At == r.GetUndoes() }) ||
		slices.ContainsFunc(c.Writes, func(w Write) bool { return w.Counted })
}

// Unit names what a rewind keeps whole along with a write: its transaction, unless the rewind may cut those.
func (w *Write) Unit(key []byte, r *pb.Rule) uint64 {
	if r.ByKey() && w.Kind != Pass {
		return Alone(w.Txn, key)
	}
	return w.Txn
}

// Mark names an add that could not be replayed, and so counts as a put towards the key's writes that have a role.
func Mark(key []byte, at int64, towards Role) uint64 {
	return Alone(TxnOf(at, 0, uint64(towards)), key)
}

// OnlyAdded names, in a list of marks, a key that has nothing but adds and none of them marked.
func OnlyAdded(key []byte) uint64 { return Mark(key, 0, StaysOn) }

// Ends reports whether a write with this role is on after the rewind.
func (r Role) Ends(exception bool) (on bool) {
	return r == StaysOn || r == Leaves && exception || r == Returns && !exception
}

// Open reports whether the role leaves the outcome to the planner.
func (r Role) Open() bool { return r >= Leaves }

// Decide sets Flips on the writes that a rewind switches, after Assign, and reports whether there are any.
func (c *Chain) Decide(r *pb.Rule, exceptions Exceptions) (switched bool) {
	for i := range c.Writes {
		w := &c.Writes[i]
		w.Flips = w.On != w.Role.Ends(w.Role.Open() && len(exceptions) > 0 && exceptions.Has(Exception{w.Unit(c.Key, r), w.At}))
		switched = switched || w.Flips
	}
	return switched
}

// Guess is Decide, if the only exceptions are those that a key's own writes show: the writes beneath a put or delete that stays,
// and those that are Whole above one that goes.
func Guess(writes []Write) {
	covered := false
	for i := len(writes) - 1; i >= 0; i-- {
		w := &writes[i]
		w.Held = covered && w.Role.Open()
		w.Flips, covered = w.On != w.Role.Ends(w.Held), covered || w.Role == StaysOn && w.Kind != Add && w.Kind != Pass
	}
	for i, gone := 0, false; i < len(writes); i++ {
		w := &writes[i]
		if gone && w.Whole && w.Role == Returns {
			w.Held, w.Flips = true, w.On
		}
		gone = gone || w.Role == Goes && w.Kind != Pass
	}
}

// Rewind adds the switch that a rewind makes, and reports whether there is one. A selective rewind makes
// one if it switches any write, and a plain one if anything at all has happened since to.
func (c *Chain) Rewind(at, to int64, r *pb.Rule, exceptions Exceptions) bool {
	c.Assign(to, r)
	touched := c.Decide(r, exceptions) || !r.Selective() && (c.LastSwitch() > to || c.After(to) < len(c.Writes))
	if touched {
		c.Commit(at, to)
	}
	return touched
}

// Exceptions are the pieces that a range has of one rewind's plan, the latest first. They are searched
// where they lie, so that committing the rewind costs nothing for each.
type Exceptions []Told

// Told is a piece. If Shelved is set, that has its Transactions and Times.
type Told struct {
	*pb.Exceptions
	Shelved *Shelved
}

// ExceptionsOf puts pieces in order.
func ExceptionsOf(pieces []*pb.Exceptions) (e Exceptions) {
	for _, piece := range pieces {
		e = append(e, Told{Exceptions: piece})
	}
	return e.InOrder()
}

// InOrder sorts the pieces.
func (e Exceptions) InOrder() Exceptions {
	slices.SortFunc(e, func(a, b Told) int { return cmp.Compare(b.GetSequence(), a.GetSequence()) })
	return e
}

// Has reports whether a transaction is an exception.
func (e Exceptions) Has(x Exception) bool {
	for _, piece := range e {
		if has := x.in(piece.GetTransactions(), piece.GetTimes()) || piece.Shelved.has(x); has || x.in(piece.GetWithdrawn(), piece.GetWithdrawnTimes()) {
			return has
		}
	}
	return false
}

// Value returns what the planner has worked out for a long chain, or nil.
func (e Exceptions) Value(key []byte) *pb.Replayed {
	for _, piece := range e {
		values := piece.GetValues()
		if i, found := slices.BinarySearchFunc(values, key, func(v *pb.Replayed, key []byte) int { return bytes.Compare(v.GetKey(), key) }); found {
			return values[i]
		}
	}
	return nil
}

// Prefix guesses the kind of record that a key is, to name in advice. It is the key's leading segments as far
// as the first that has a digit, such as "ledger/counter/" of "ledger/counter/t5". A key with none is its own prefix.
func Prefix(key []byte) []byte {
	end, digit := 0, false
	for i, b := range key {
		if digit = digit || '0' <= b && b <= '9'; digit && end > 0 {
			break
		}
		if b == '/' || b == ':' {
			// A first segment with a digit is most likely a tenant, and the kind comes next.
			if end = i + 1; digit {
				return key[:end+len(Prefix(key[end:]))]
			}
		}
	}
	return key[:cmp.Or(end, len(key))]
}
