package eager

import (
	"cmp"
	"maps"
	"slices"
)

// Account is what a rewind must report. Transactions come in commit order, and keys in key order.
type Account struct {
	// Changes has the keys that get a version: those with a switched write, and for a plain rewind all with a version after To.
	Changes []Change
	// Undone has the transactions that are switched whole, as asked. For an undo or a plain rewind, some come on.
	Undone []Entry
	// Discarded has the good transactions that are taken back because they build on a bad one.
	Discarded []Entry
	// Kept has the transactions that should have been switched and are not, in any part.
	Kept []Entry
	// Cut has the transactions that are switched in part, or that also wrote outside the spans and the left prefixes.
	Cut []Entry
	// Conflicts has the keys with a write that should have been switched and is not.
	Conflicts []string
	// Outside has the keys, beyond the spans and the left prefixes, that the switched transactions wrote.
	// That includes those that a span delete passed over.
	Outside []string
	// Negative has the changed keys that are left below zero, and OnlyAdds those that would be absent but for
	// adds after To. A plain rewind has neither.
	Negative, OnlyAdds []string

	// firstStaying holds the timestamp of each conflict's first such write.
	firstStaying map[string]int64
	// held has what the changed keys and the conflicts hold until the rewind.
	held map[string]Version
}

// Change is one key that a rewind writes. After has only Exists and Value.
type Change struct {
	Key           string
	Before, After Version
}

// Entry is a transaction in an account.
type Entry struct {
	*Txn
	// Keys has those of its writes that the rewind looked at. It is empty for a span delete that found no key there.
	Keys []string
	// InForce has those of Keys whose write is on afterwards.
	InForce []string
	// Outside says that it is switched (by a plain rewind: off, and it is after To), and also wrote beyond the spans and the left prefixes.
	Outside bool
	// HeldBy has, for a kept transaction, the later ones that stay and build on it.
	HeldBy []*Txn
	// partial says that it has writes besides those of Keys, and left that some are in left keys.
	partial, left bool
	// chosen says that the rewind's filter chooses it.
	chosen bool
}

// accountFor sorts the transactions with a write that the job was asked to switch, or does switch.
func (s *Store) accountFor(j *Job, concerned func(*write) bool, m marks) {
	switched := func(w *write) bool { return j.off[w] || j.on[w] }
	outside := map[string]bool{}
	if j.firstStaying == nil {
		j.firstStaying = map[string]int64{}
	}
	for _, writes := range s.groups(j.floor, false, concerned) {
		e, moved, stayed := Entry{Txn: writes[0].unit.Txn}, false, false
		for _, w := range writes {
			if w.Op == pass {
				moved, stayed = moved || switched(w), stayed || !switched(w)
				continue
			}
			if j.leavesOn(w) {
				e.InForce = append(e.InForce, w.Key)
			}
			if e.Keys = append(e.Keys, w.Key); switched(w) {
				moved = true
			} else {
				stayed, e.HeldBy = true, append(e.HeldBy, s.holders(j, w, m)...)
				j.firstStaying[w.Key] = min(cmp.Or(j.firstStaying[w.Key], w.at()), w.at())
			}
		}
		slices.Sort(e.Keys)
		e.partial = slices.ContainsFunc(writes[0].unit.writes, func(w *write) bool { return !concerned(w) })
		e.left = slices.ContainsFunc(writes[0].unit.writes, func(w *write) bool { return j.Leaves(w.Key) })
		stayed = stayed || slices.ContainsFunc(writes[0].unit.writes, func(x *write) bool { return j.tears(x, writes[0]) })
		takenBack := slices.ContainsFunc(writes, func(w *write) bool { return j.off[w] && w.at() > j.To })
		for _, w := range writes[0].unit.writes {
			if !moved || j.Undoes != nil || !j.outside(w.Key) {
				continue
			}
			stayed, e.Outside, outside[w.Key] = true, takenBack || !j.plain(), true
		}
		switch e.chosen = j.choosesWrite(e.Txn, writes[0].Key); {
		case !moved:
			j.Kept = append(j.Kept, e)
		case stayed:
			j.Cut = append(j.Cut, e)
		case j.Undoes == nil && !e.chosen:
			j.Discarded = append(j.Discarded, e)
		default:
			j.Undone = append(j.Undone, e)
		}
	}
	j.Conflicts, j.Outside = slices.Sorted(maps.Keys(j.firstStaying)), slices.Sorted(maps.Keys(outside))
}

func (s *Store) holders(j *Job, w *write, m marks) (txns []*Txn) {
	chain := s.chains[w.Key]
	for _, x := range chain[slices.Index(chain, w)+1:] { // a fix's adds share their timestamp
		if j.leavesOn(x) && (m.builds(x) || slices.Contains(x.opposes, w)) {
			txns = append(txns, x.unit.Txn)
		}
	}
	return txns
}

func (s *Store) listChanges(j *Job) {
	keys, to := j.switchedKeys(), j.goesBackTo()
	if j.plain() {
		keys = slices.DeleteFunc(s.keysIn(j.Spans), func(key string) bool { return j.Leaves(key) || last(s.versions[key]).At <= j.To })
	}
	j.held = map[string]Version{}
	for _, key := range slices.Concat(keys, j.Conflicts) {
		j.held[key] = last(s.versions[key])
	}
	for _, key := range keys {
		after, _ := s.replay(key, j.floor, j.leavesOn)
		j.Changes = append(j.Changes, Change{key, last(s.versions[key]), after})
		if n, ok := after.Number(); ok && n < 0 && !j.plain() {
			j.Negative = append(j.Negative, key)
		}
		base, _ := s.replay(key, j.floor, func(w *write) bool { return j.leavesOn(w) && (w.Op != Add || w.at() <= to) })
		if after.Exists && !base.Exists && !j.plain() {
			j.OnlyAdds = append(j.OnlyAdds, key)
		}
	}
}
