package eager

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// set is a set of writes.
type set map[*write]bool

// leavesOn reports whether a write is on once the job has run.
func (j *Job) leavesOn(w *write) bool { return j.on[w] || w.on() && !j.off[w] }

// groups returns the writes after a timestamp that pass a test, by transaction, in commit order.
func (s *Store) groups(after int64, each bool, wanted func(*write) bool) (groups [][]*write) {
	for _, u := range s.units[sort.Search(len(s.units), func(i int) bool { return s.units[i].At > after }):] {
		writes := slices.DeleteFunc(slices.Clone(u.writes), func(w *write) bool { return !wanted(w) })
		if each { // what a span delete passes over is still one write
			found := slices.DeleteFunc(slices.Clone(writes), (*write).passes)
			if writes = slices.DeleteFunc(writes, func(w *write) bool { return !w.passes() }); len(writes) > 0 {
				groups = append(groups, writes) // first, so that it does not seem to build on its own deletes
			}
			groups = slices.AppendSeq(groups, slices.Chunk(found, 1))
		} else if len(writes) > 0 {
			groups = append(groups, writes)
		}
	}
	return groups
}

// marks holds the adds that could not be replayed, which from then on count as puts.
type marks set

// builds reports whether a write builds on the earlier writes of its key.
func (m marks) builds(w *write) bool { return w.Op != Add && w.found == nil || m[w] }

// untilReplayed works a job out again and again. Each time, it marks the first add that cannot be replayed of every key.
func (s *Store) untilReplayed(j *Job, work func(marks)) marks {
	for m := (marks{}); ; {
		work(m)
		before := len(m)
		for _, key := range j.switchedKeys() {
			if _, stuck := s.replay(key, j.floor, j.leavesOn); stuck != nil && m[stuck] {
				panic("the rule leaves an add with no number beneath it")
			} else if stuck != nil {
				m[stuck] = true
			}
		}
		if len(m) == before {
			return m
		}
	}
}

// switchedKeys returns, in order, the keys of which a job switches a write that left a version.
func (j *Job) switchedKeys() []string {
	keys := map[string]bool{}
	for _, writes := range []set{j.off, j.on} {
		for w := range writes {
			if w.Op != pass {
				keys[w.Key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// keep returns the bad transactions on which no staying one builds.
func keep(groups [][]*write, bad func(*write) bool, m marks) set {
	off, opposed, built := set{}, set{}, map[string]bool{}
	for _, writes := range slices.Backward(groups) {
		goes := !slices.ContainsFunc(writes, func(w *write) bool { return !bad(w) || opposed[w] || w.Op != pass && built[w.Key] })
		for _, w := range writes {
			if goes {
				off[w] = true
			} else if m.builds(w) {
				built[w.Key] = true
			}
			for _, x := range w.opposes {
				opposed[x] = opposed[x] || !goes
			}
		}
	}
	return off
}

// undo returns the bad transactions, and all that build on one that it returns.
func undo(groups [][]*write, bad func(*write) bool, m marks) set {
	off, gone := set{}, map[string]bool{}
	for _, writes := range groups {
		if bad(writes[0]) || slices.ContainsFunc(writes, func(w *write) bool {
			return m.builds(w) && gone[w.Key] || slices.ContainsFunc(w.opposes, func(x *write) bool { return off[x] })
		}) {
			for _, w := range writes {
				off[w], gone[w.Key] = true, gone[w.Key] || w.Op != pass
			}
		}
	}
	return off
}

func (s *Store) planFiltered(j *Job) (found bool) {
	bad := func(w *write) bool { return w.at() > j.To && j.choosesWrite(w.unit.Txn, w.Key) }
	groups := s.groups(j.To, j.Dependents == Cut, func(w *write) bool { return w.on() && j.reaches(w.Key) })
	rule := keep
	if j.Dependents == Undo {
		rule = undo
	}
	m := s.untilReplayed(j, func(m marks) { j.off = rule(groups, bad, m) })
	s.accountFor(j, func(w *write) bool { return w.on() && j.reaches(w.Key) && (bad(w) || j.off[w]) }, m)
	return len(s.groups(j.To, false, func(w *write) bool { return Covers(j.Spans, w.Key) && bad(w) })) > 0
}

// planPlain switches the writes in the spans as they were at To, so some may come on.
func (s *Store) planPlain(j *Job) (found bool) {
	j.off, j.on = set{}, set{}
	for _, key := range s.keysIn(j.Spans) {
		found = found || s.Get(key, j.To).Exists || last(s.versions[key]).At > j.To
		for _, w := range s.chains[key] {
			switch {
			case j.Leaves(key) || w.on() == w.onAt(j.To):
			case w.on():
				j.off[w] = true
			default:
				j.on[w] = true
			}
			if j.off[w] || j.on[w] {
				j.floor, found = min(j.floor, w.at()-1), true
			}
		}
	}
	s.accountFor(j, func(w *write) bool { return j.off[w] || j.on[w] }, nil)
	return found
}

// planUndo first applies keep to what its victim switched on. Then what that switched off returns, in commit order.
func (s *Store) planUndo(j *Job) {
	victim, each := j.Undoes, j.Dependents == Cut
	j.floor, j.rivals = victim.floor, s.rivalsOf(victim)
	brought := func(w *write) bool { return victim.on[w] && w.on() }
	taken := func(w *write) bool { return victim.off[w] && !w.on() }

	keys := map[string]bool{}
	for w := range victim.on {
		keys[w.Key] = true
	}
	// The other writes of a transaction that was brought back in part stay, whatever becomes of that part.
	groups := append(s.groups(j.floor, true, func(w *write) bool { return keys[w.Key] && w.on() && !brought(w) }), s.groups(j.floor, each, brought)...)
	slices.SortStableFunc(groups, func(a, b []*write) int { return cmp.Compare(a[0].at(), b[0].at()) })
	// A later rewind holds a write that it has the last word on, and unless told to cut, the rest of its transaction.
	later := func(w *write) bool {
		return !each && slices.ContainsFunc(w.unit.writes, func(x *write) bool { return j.overrules(x, w) || j.tears(x, w) }) || j.overrules(w, w)
	}
	held := s.untilReplayed(j, func(m marks) { j.off = keep(groups, func(w *write) bool { return brought(w) && !later(w) }, m) })

	groups = s.groups(j.floor, each, taken)
	m := s.untilReplayed(j, func(m marks) {
		j.on = set{}
		for _, writes := range groups {
			if !slices.ContainsFunc(writes, func(w *write) bool { return later(w) || s.barred(j, w, m) || s.takesTwice(j, w) }) {
				for _, w := range writes {
					j.on[w] = true
				}
			}
		}
	})
	j.overruled = len(s.groups(j.floor, false, func(w *write) bool { return j.overrules(w, w) || s.tiedDown(j, w) })) > 0
	s.accountFor(j, brought, held)
	s.accountFor(j, taken, m)
}

// overrules reports whether x, which an undo would switch along with w, stands as it does by another rewind's doing.
func (j *Job) overrules(x, w *write) bool {
	victim := j.Undoes
	return x.on() == w.on() && (victim.on[x] && x.on() || victim.off[x] && !x.on()) &&
		(x.authors[len(x.authors)-1] != x.authors[x.flipsBy(victim.At)-1] || slices.ContainsFunc(j.rivals, func(r rival) bool { return r.holds(x) }))
}

// asksFor reports whether a write that left a version is switched as a rewind, which is no undo, set out to have it.
func (j *Job) asksFor(w *write) bool {
	if w.passes() || w.at() > j.At || !j.reaches(w.Key) {
		return false
	} else if j.Given() {
		return !w.on() && w.at() > j.To && j.choosesWrite(w.unit.Txn, w.Key)
	}
	return w.on() == w.onAt(j.To) && slices.ContainsFunc(j.Changes, func(c Change) bool { return c.Key == w.Key })
}

// tears reports whether an undo that switched w would part it from x, which a later rewind has switched the same way.
func (j *Job) tears(x, w *write) bool {
	return j.Undoes != nil && x.on() == w.on() && x.on() != x.onAt(j.Undoes.At)
}

// takesTwice reports whether a revert's add would come back to take back one that no longer counts.
func (s *Store) takesTwice(j *Job, w *write) bool {
	return slices.ContainsFunc(w.opposes, func(x *write) bool {
		return !j.leavesOn(x) || slices.ContainsFunc(s.chains[w.Key], func(other *write) bool { return j.leavesOn(other) && slices.Contains(other.opposes, x) })
	})
}

// barred reports whether a write cannot return: a later one that is on builds on its key, or it would
// itself build on other writes than it did when it was switched off.
func (s *Store) barred(j *Job, w *write, m marks) bool {
	builds := m.builds(w) || w.found != nil && j.Undoes.off[w.found] && !w.found.on()
	return slices.ContainsFunc(s.chains[w.Key], func(x *write) bool {
		if x.at() > w.at() {
			return w.Op != pass && j.leavesOn(x) && m.builds(x)
		}
		return x.at() < w.at() && x.Op != pass && builds && j.leavesOn(x) != x.onAt(j.Undoes.At-1)
	})
}
