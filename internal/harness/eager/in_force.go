package eager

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
