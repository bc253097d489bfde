package check

import (
	"math/big"
	"slices"
)

// mayHaveSeen returns the versions of a key that can have been current during a call.
func (j *judge) mayHaveSeen(c *Call, key string) []Version {
	seen := []Version{{}}
	for _, e := range j.model[key] {
		if e.writer.acknowledgedBefore(c) {
			seen = nil
		}
		if e.writer.Invoked < c.Returned {
			seen = append(seen, e.Version)
		}
	}
	return seen
}

// checkNumbers demands that a transaction is called invalid only if a key that it counts with held no number, or would overflow.
func (j *judge) checkNumbers() error {
	for _, t := range j.Txns {
		if t.Outcome != Invalid {
			continue
		}
		counted := slices.DeleteFunc(slices.Concat(t.Then.Writes, t.Otherwise.Writes), func(w Write) bool { return !w.Add })
		for _, c := range t.Conditions {
			if c.numeric() {
				counted = append(counted, Write{Key: c.Span.Start})
			}
		}
		if !slices.ContainsFunc(counted, func(w Write) bool {
			return slices.ContainsFunc(j.mayHaveSeen(&t.Call, w.Key), func(v Version) bool {
				n, ok := v.Number()
				return !ok || !new(big.Int).Add(big.NewInt(n), big.NewInt(w.Amount)).IsInt64()
			})
		}) {
			return violation("refused a number", "%v: %v", t, t.Err)
		}
	}
	return nil
}

// checkSums compares the results that a committed transaction was told with the versions of its adds.
func (j *judge) checkSums(t *Txn) error {
	var sums []int64
	for _, w := range j.taken[t].Writes {
		if w.Add {
			n, _ := j.model.get(w.Key, t.At).Number()
			sums = append(sums, n)
		}
	}
	if !t.Alone && !slices.Equal(t.Sums, sums) {
		return violation("wrong sum", "%v was told %d, and its adds came to %d", t, t.Sums, sums)
	}
	return nil
}
