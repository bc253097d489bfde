package pb

import "slices"

// Has reports whether a write with a timestamp may be an exception. Any may if s is nil.
func (s *Suspects) Has(at int64) bool {
	if s == nil || at > s.Until {
		return true
	}
	_, found := slices.BinarySearch(s.Times, at)
	return found
}

// Among returns the most of so many writes, made from first to last, that can be suspect if no two share a timestamp.
func (s *Suspects) Among(writes int, first, last int64) int {
	if s == nil || last > s.Until {
		return writes
	}
	from, _ := slices.BinarySearch(s.Times, first)
	to, _ := slices.BinarySearch(s.Times, last+1)
	return min(writes, to-from)
}

// Before returns the latest timestamp below a given one that is suspect, or 0.
func (s *Suspects) Before(at int64) int64 {
	if at-1 > s.Until {
		return at - 1
	} else if i, _ := slices.BinarySearch(s.Times, at); i > 0 {
		return s.Times[i-1]
	}
	return 0
}

// Suspecting returns a copy of the rule that has some suspects.
func (r *Rule) Suspecting(s *Suspects) *Rule {
	return &Rule{Filter: r.Filter, Dependents: r.Dependents, Suspects: s}
}
