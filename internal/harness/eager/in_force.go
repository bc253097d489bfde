package eager

import "slices"

// InForce says what a caller may find of a transaction's writes if it looks at each of them at some time from one timestamp
// to another: that all are on, and that some are off. The pass of a span delete leaves no version, and does not count.
func (s *Store) InForce(name string, from, to int64) (allOn, someOff bool) {
	allOn = true
	for _, u := range s.units {
		for _, w := range u.writes {
			if u.Name == name && !w.passes() {
				switched := w.flipsBy(from) != w.flipsBy(to)
				allOn, someOff = allOn && (switched || w.onAt(from)), someOff || switched || !w.onAt(from)
			}
		}
	}
	return allOn, someOff
}

// Counts reports whether a transaction's add to a key is on, and no revert's add that is on has reversed it.
func (s *Store) Counts(t *Txn, key string) bool {
	i := slices.IndexFunc(s.chains[key], func(w *write) bool { return w.unit.Txn == t && w.Op == Add })
	return i >= 0 && s.chains[key][i].on() &&
		!slices.ContainsFunc(s.chains[key], func(w *write) bool { return w.on() && slices.Contains(w.opposes, s.chains[key][i]) })
}
