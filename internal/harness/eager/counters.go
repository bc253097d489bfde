package eager

import (
	"errors"
	"math"
	"slices"
	"strconv"
)

// Ebb judges by behaviour whether a number is a counter. The model does not copy that judgement, but bounds it from both sides.

// ErrCounter refuses a plan with GuardsCounters that would lower what is surely a counter.
var ErrCounter = errors.New("a counter would be lowered")

// lowersCounter reports whether a job lowers a key to which, since its To, nothing has happened but several adds of one.
func (j *Job) lowersCounter() bool {
	return j.GuardsCounters && slices.ContainsFunc(j.Changes, func(c Change) bool {
		since := j.store.versions[c.Key][len(j.store.History(c.Key, j.To)):]
		drawn := len(since) > 1 && !slices.ContainsFunc(since, func(v Version) bool { return !v.Added || v.Amount != 1 })
		before, _ := strconv.ParseInt(c.Before.Value, 10, 64)
		after, _ := strconv.ParseInt(c.After.Value, 10, 64) // 0 if it is absent
		return drawn && after < before
	})
}

// MayLowerCounter reports whether a store may refuse a job for a counter, though it need not: some key that it changes has held a number.
func (j *Job) MayLowerCounter() bool {
	return j.GuardsCounters && slices.ContainsFunc(j.Changes, func(c Change) bool {
		return slices.ContainsFunc(j.store.History(c.Key, math.MaxInt64), func(v Version) bool {
			_, err := strconv.ParseInt(v.Value, 10, 64)
			return err == nil
		})
	})
}
