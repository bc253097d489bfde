package check

import (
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

func (v view) holds(conditions []record.Condition) bool {
	return !slices.ContainsFunc(conditions, func(c record.Condition) bool { return !v.meets(c) })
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
	default:
		return !slices.ContainsFunc(keysOf(c.Span), func(k record.Key) bool { return v(k).At > c.At })
	}
}

// written returns the versions that a branch of a transaction makes in this state, without their timestamp and tag.
func (v view) written(writes []record.Write) map[record.Key]record.Version {
	versions := map[record.Key]record.Version{}
	for _, w := range writes {
		if w.Action != record.DeleteSpan {
			versions[w.Span.From] = record.Version{Exists: w.Action == record.Put, Value: w.Value}
			continue
		}
		for _, k := range keysOf(w.Span) {
			if _, taken := versions[k]; !taken && v(k).Exists {
				versions[k] = record.Version{}
			}
		}
	}
	return versions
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

// plan returns what a rewind to a timestamp does to the state at another. Each key goes back past
// its newest versions for as long as they are above to and match the filter. If its newest does
// not match and an older one above to does, it is a conflict, and is left alone.
func (l ledger) plan(spans []record.Span, to record.Timestamp, onlyTag string, at record.Timestamp) []record.Change {
	damaged := func(v record.Version) bool { return v.At > to && (onlyTag == "" || v.Tag == onlyTag) }
	var changes []record.Change
	for _, k := range keysOf(spans...) {
		versions := l.upTo(k, at)
		if !slices.ContainsFunc(versions[len(l.upTo(k, min(to, at))):], damaged) {
			continue
		}
		newest := versions[len(versions)-1]
		change := record.Change{Key: k, Before: newest, Conflict: !damaged(newest)}
		for len(versions) > 0 && damaged(versions[len(versions)-1]) {
			versions = versions[:len(versions)-1]
		}
		if len(versions) > 0 && !change.Conflict {
			change.After = versions[len(versions)-1]
		}
		changes = append(changes, change)
	}
	return changes
}
