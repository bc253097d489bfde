package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// ledger is the plainest possible multi-version store: each key's versions, oldest first.
type ledger map[record.Key][]record.Version

// upTo returns the key's versions at or below t.
func (l ledger) upTo(k record.Key, t record.Timestamp) []record.Version {
	versions := l[k]
	return versions[:sort.Search(len(versions), func(i int) bool { return versions[i].At > t })]
}

// view is the state of the keys at one moment.
type view func(record.Key) record.Version

func (l ledger) asOf(t record.Timestamp) view {
	return func(k record.Key) record.Version {
		if versions := l.upTo(k, t); len(versions) > 0 {
			return versions[len(versions)-1]
		}
		return record.Version{}
	}
}

// forget drops the versions that no read at or above t can see.
func (l ledger) forget(t record.Timestamp) {
	for k, versions := range l {
		l[k] = slices.Clone(versions[max(len(l.upTo(k, t))-1, 0):])
	}
}

// keysOf returns the keys in spans, in order and once each.
func keysOf(spans ...record.Span) []record.Key {
	var keys []record.Key
	for _, s := range spans {
		for k := s.From; k < s.To; k++ {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// rows returns the answer to a get, a scan or a transaction's reads.
func (v view) rows(spans []record.Span, reverse bool, limit int) []record.Row {
	var rows []record.Row
	for _, k := range keysOf(spans...) {
		if version := v(k); version.Exists {
			rows = append(rows, record.Row{Key: k, Version: version})
		}
	}
	if reverse {
		slices.Reverse(rows)
	}
	if limit > 0 && len(rows) > limit {
		rows = rows[:limit]
	}
	return rows
}

// mostDeleted returns the length of the longest run of deleted keys.
func (v view) mostDeleted(spans []record.Span) (most int) {
	run := 0
	for _, k := range keysOf(spans...) {
		if run++; v(k).Exists || v(k).At == 0 {
			run = 0
		}
		most = max(most, run)
	}
	return most
}

// allows reports whether conditions can come to succeeded. One that lacks a number is neither true nor false.
func (v view) allows(conditions []record.Condition, succeeded bool) bool {
	decided, failed := true, false
	for _, c := range conditions {
		if _, ok := v(c.Span.From).Number(); !ok && (c.Test == record.AtLeast || c.Test == record.AtMost) {
			decided = false
		} else if !v.meets(c) {
			failed = true
		}
	}
	return succeeded != failed && (decided || failed)
}

func (v view) meets(c record.Condition) bool {
	version := v(c.Span.From)
	switch c.Test {
	case record.Exists:
		return version.Exists
	case record.Absent:
		return !version.Exists
	case record.ValueIs:
		return version.Exists && version.Value == c.Value
	case record.WrittenAt:
		return version.Exists && version.At == c.At || !version.Exists && c.At == 0
	case record.AtLeast, record.AtMost:
		n, _ := version.Number()
		return n == c.Number || n > c.Number == (c.Test == record.AtLeast)
	default:
		return !slices.ContainsFunc(keysOf(c.Span), func(k record.Key) bool { return v(k).At > c.At })
	}
}

// diff returns the keys whose value or existence differs between two timestamps.
func (l ledger) diff(spans []record.Span, from, to record.Timestamp) []record.Change {
	var changes []record.Change
	for _, k := range keysOf(spans...) {
		if before, after := l.asOf(from)(k), l.asOf(to)(k); before.Exists != after.Exists || before.Value != after.Value {
			changes = append(changes, record.Change{Key: k, Before: before, After: after})
		}
	}
	return changes
}

// activity counts by tag the versions after one timestamp, up to another.
func (l ledger) activity(spans []record.Span, from, to record.Timestamp) map[string]record.Tally {
	tags := map[string]record.Tally{}
	for _, k := range keysOf(spans...) {
		for _, v := range l.upTo(k, to)[len(l.upTo(k, from)):] {
			old := tags[v.Tag]
			tags[v.Tag] = record.Tally{Count: old.Count + 1, First: min(cmp.Or(old.First, v.At), v.At), Last: max(old.Last, v.At)}
		}
	}
	return tags
}
