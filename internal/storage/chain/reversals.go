package chain

import "slices"

// A revert takes an add back by adding the opposite, and both stay on. The opposite add says which it reverses (links.go),
// so the key's own chain has all that is needed to take none back twice:
//
//  1. While an opposite add is on, so is each add that it reverses.
//  2. No two opposite adds of one add are on together.
//
// A revert therefore leaves an add that is reversed already, and a rewind ties the transactions as it would by a put.
// A plain rewind needs no rule, since it gives the key a state that it has had. As with Overrule, the outcome is exceptions.

// Reversal says that one add is the opposite of another to the same key. Both are given as their Write.Txn, without Returning.
type Reversal struct {
	// Of is AnyAdd if release 0.6.0 made the opposite add, and it is not known what that reverses.
	By, Of uint64
}

// AnyAdd stands for each add that MayBeReversed.
const AnyAdd = Returning

// MayBeReversed reports whether a revert that committed at a timestamp could have reversed a write.
func (w *Write) MayBeReversed(at int64) bool { return w.Kind == Add && w.At < at && w.Count != 1 }

// Tie says that the transaction of one write is an exception if that of another is, or if that one's role is not open. Both are indexes.
type Tie struct{ From, To int }

// Tie follows Assign. It returns the ties that keep to the two rules, and sets Moved on the writes that are exceptions whatever happens.
func (c *Chain) Tie(reversals []Reversal) []Tie {
	if len(reversals) == 0 {
		return nil
	}
	t, adds := tier{Chain: c}, map[uint64]int{}
	for i := range c.Writes {
		if w := &c.Writes[i]; w.Kind == Add {
			adds[w.Txn&^Returning] = i
		}
	}
	// latest has the opposite add that is on of each add, and all has those of any. unknown has one for each version and role.
	latest := map[uint64]int{}
	var all, unknown []int
	for _, r := range reversals {
		by, found := adds[r.By]
		if !found {
			continue
		}
		if all = append(all, by); r.Of == AnyAdd {
			unknown = t.joinUnknown(unknown, by)
			continue
		}
		if c.Writes[by].On {
			latest[r.Of] = by
		}
		if of, found := adds[r.Of]; found {
			t.restsOn(by, of)
		}
	}
	for _, r := range reversals {
		by, found := adds[r.By]
		if rival, isReversed := latest[r.Of]; found && isReversed {
			t.excludes(rival, by)
		}
	}
	for _, by := range unknown {
		for i := range c.Writes {
			if c.Writes[i].MayBeReversed(c.Writes[by].At) && c.wasOn(i, c.Writes[by].At) {
				t.restsOn(by, i)
			}
		}
		for _, other := range all {
			t.excludes(other, by)
			t.excludes(by, other)
		}
	}
	return t.ties
}

type tier struct {
	*Chain
	ties []Tie
}

func (t *tier) tie(from, to int) {
	t.ties = append(t.ties, Tie{from, to})
	t.Writes[to].Moved = t.Writes[to].Moved || !t.Writes[from].Role.Open()
}

// restsOn applies the first rule. An add that was off already when its opposite was last on cannot be one that it reverses.
func (t *tier) restsOn(opposite, add int) {
	switch o, a := t.Writes[opposite].Role, t.Writes[add].Role; {
	case a == Leaves && (o == StaysOn || o == Leaves):
		t.tie(opposite, add)
	case o == Returns && (a == Goes || a == Returns || a == StaysOff && t.wasOnWith(add, opposite)):
		t.tie(add, opposite)
	}
}

// excludes applies the second rule to an opposite add that is on, and one that may come back.
func (t *tier) excludes(on, off int) {
	if role := t.Writes[on].Role; (role == StaysOn || role == Leaves) && t.Writes[off].Role == Returns && !t.wasOnWith(on, off) {
		t.tie(on, off)
	}
}

// wasOnWith reports whether a write was on at the last moment at which another was.
func (t *tier) wasOnWith(i, other int) bool {
	if t.Writes[other].On {
		return t.Writes[i].On
	}
	return t.wasOn(i, t.lastSwitchOf(other)-1)
}

// joinUnknown lets one opposite add stand for those of its version and role that may reverse any, so that the ties stay linear in number.
func (t *tier) joinUnknown(unknown []int, i int) []int {
	w := &t.Writes[i]
	n := slices.IndexFunc(unknown, func(u int) bool { return t.Writes[u].At == w.At && t.Writes[u].Role == w.Role })
	switch {
	case n < 0:
		return append(unknown, i)
	case w.Role == Leaves:
		t.tie(i, unknown[n])
	case w.Role == Returns:
		t.tie(unknown[n], i)
	}
	return unknown
}

// Clone returns a chain that shares no memory with this one.
func (c *Chain) Clone() *Chain {
	return &Chain{Key: c.Key, Base: c.Base, Writes: slices.Clone(c.Writes), Switches: slices.Clone(c.Switches), flips: slices.Clone(c.flips)}
}
