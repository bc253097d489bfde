package check

import (
	"cmp"
	"sort"
	"strings"
)

// model holds every version of every key, oldest first. Nothing is ever collected from it.
type model map[string][]entry

type entry struct {
	Version
	writer *operation
}

// upTo returns a key's versions at or below a timestamp.
func (m model) upTo(key string, at int64) []entry {
	all := m[key]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].At > at })]
}

func (m model) get(key string, at int64) Version { return newest(m.upTo(key, at)) }

func newest(versions []entry) Version {
	if len(versions) == 0 {
		return Version{}
	}
	return versions[len(versions)-1].Version
}

// note copies the versions that an operation has just made.
func (j *judge) note(op *operation, at int64) {
	for _, key := range j.Keys {
		if v := j.store.Get(key, at); v.At > newest(j.model[key]).At {
			j.model[key] = append(j.model[key], entry{v, op})
		}
	}
}

func (j *judge) holds(c Condition, at int64) bool {
	v := j.model.get(c.Span.Start, at)
	switch c.Test {
	case WrittenAt:
		if !v.Exists {
			v.At = 0
		}
		return c.Comparison.accepts(cmp.Compare(v.At, c.At))
	case ValueIs:
		return v.Exists && c.Comparison.accepts(strings.Compare(v.Value, c.Value))
	case AtLeast, AtMost:
		n, ok := v.Number() // without a number it is not false: the transaction is invalid, unless another is
		return !ok || c.Test == AtLeast && n >= c.Number || c.Test == AtMost && n <= c.Number
	default:
		for _, key := range j.keysIn(c.Span) {
			if j.model.get(key, at).At > c.At {
				return false
			}
		}
		return true
	}
}

func (c Comparison) accepts(order int) bool {
	return [...]bool{Equal: order == 0, NotEqual: order != 0, Less: order < 0, Greater: order > 0}[c]
}

// failing returns the conditions that do not hold at a timestamp.
func (j *judge) failing(t *Txn, at int64) []Condition {
	var failed []Condition
	for _, c := range t.Conditions {
		if !j.holds(c, at) {
			failed = append(failed, c)
		}
	}
	return failed
}
