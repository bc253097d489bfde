package eager

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Whether Ebb asks about a key in its first two writes depends on its value and on the history that is kept. So the model bounds the refusal from both sides.

// ErrCounter refuses a plan with GuardsCounters that would set back what may be a counter.
var ErrCounter = errors.New("a counter would be lowered")

// lowersCounter reports whether a job changes a key to which, since its To, nothing has happened but three or more puts and adds, or several adds of one.
func (j *Job) lowersCounter() bool {
	return j.GuardsCounters && slices.ContainsFunc(j.Changes, func(c Change) bool {
		since := j.store.versions[c.Key][len(j.store.History(c.Key, j.To)):]
		drawn := len(since) > 1 && !slices.ContainsFunc(since, func(v Version) bool { return !v.Added || v.Amount != 1 })
		before, _ := strconv.ParseInt(c.Before.Value, 10, 64)
		after, _ := strconv.ParseInt(c.After.Value, 10, 64) // 0 if it is absent
		inTurn := len(since) > 2 && !slices.ContainsFunc(since, func(v Version) bool { return !v.Exists || strings.HasPrefix(v.Tag, "rewind:") })
		return drawn && after < before || inTurn && (c.Before.Exists != c.After.Exists || c.Before.Value != c.After.Value)
	})
}

// MayLowerCounter reports whether a store may refuse a job for a counter under a prefix, though it need not. The job must give another value
// to a key there that has had three puts and adds, or has held a number or JSON, or had a value by the time up to which history may be gone.
func (j *Job) MayLowerCounter(prefix string, gone int64) bool {
	return j.GuardsCounters && j.Undoes == nil && j.Given() && slices.ContainsFunc(j.Changes, func(c Change) bool {
		if !strings.HasPrefix(c.Key, prefix) || c.Before.Exists == c.After.Exists && c.Before.Value == c.After.Value {
			return false
		}
		writes := 0
		return slices.ContainsFunc(j.store.History(c.Key, math.MaxInt64), func(v Version) bool {
			if v.Exists && !strings.HasPrefix(v.Tag, "rewind:") {
				writes++
			}
			_, err := strconv.ParseInt(v.Value, 10, 64)
			return v.Exists && (writes > 2 || v.At <= gone || err == nil || json.Valid([]byte(v.Value)))
		})
	})
}

// explains reports whether a preview is refused for counters, and may be for each prefix that it names.
func (j *Job) explains(r Report) bool {
	return r.Refused && len(r.Counters) > 0 && !slices.ContainsFunc(r.Counters, func(prefix []byte) bool { return !j.MayLowerCounter(string(prefix), r.Gone) })
}
