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

// rewound returns the version that a rewind committed just after at brings a key back to, and
// whether it touches the key at all. It drops versions from the top while they are after to and
// match the filter.
func (m model) rewound(key string, at, to int64, onlyTag string) (Version, bool) {
	all := m.upTo(key, at)
	kept := all
	for v := newest(kept); v.At > to && (onlyTag == "" || v.Tag == onlyTag); v = newest(kept) {
		kept = kept[:len(kept)-1]
	}
	return newest(kept), len(kept) < len(all)
}

// beforeTag returns what a key held before the first version in (to, at] with a tag, if there is one.
func (m model) beforeTag(key string, at, to int64, tag string) (Version, bool) {
	all := m.upTo(key, at)
	for i, e := range all {
		if e.At > to && e.Tag == tag {
			return newest(all[:i]), true
		}
	}
	return Version{}, false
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
