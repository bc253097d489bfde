package eager

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Feed is what the consumers of one change feed were told, over all their resumptions.
type Feed struct {
	Spans []Span
	From  int64
	// Partitions has the events of each consumer. ByKey says that they share the keys, and not the transactions.
	Partitions [][]FeedEvent
	ByKey      bool
	// Scans has the rows that the store gave as of From and as of some watermarks, by timestamp and key.
	Scans map[int64]map[string]string
}

// FeedEvent is a transaction, a rewind, a part of either or, without writes, a watermark.
type FeedEvent struct {
	At     int64
	Cursor string
	Rewind uint64      `json:",omitzero"`
	More   bool        `json:",omitzero"`
	Writes []FeedWrite `json:",omitzero"`
}

// FeedWrite is one key of an event.
type FeedWrite struct {
	Key           string
	Before, After Version
}

// Resolved returns the timestamp up to which every partition claims to be complete.
func (f *Feed) Resolved() int64 {
	all := int64(math.MaxInt64)
	for _, events := range f.Partitions {
		resolved := f.From
		for _, e := range events {
			if resolved = max(resolved, e.At-1); len(e.Writes) == 0 {
				resolved = max(resolved, e.At)
			}
		}
		all = min(all, resolved)
	}
	return all
}

// Tally counts what the feed had to be checked, by names for people.
func (f *Feed) Tally(counts map[string]int) {
	for _, e := range slices.Concat(f.Partitions...) {
		switch {
		case e.More:
			counts["feed: commits divided"]++
		case e.Rewind != 0:
			counts["feed: rewinds"]++
		case len(e.Writes) > 0:
			counts["feed: transactions"]++
		default:
			counts["feed: watermarks"]++
		}
	}
	if f.Scans[f.From] != nil {
		counts["feed: scans rebuilt from it"] += len(f.Scans) - 1
	}
}

// versionName names one version.
type versionName struct {
	key string
	at  int64
}

// feedCheck is one run of CheckFeed.
type feedCheck struct {
	*Store
	feed *Feed
	// written has the keys that got a version at each timestamp, within the feed's spans and time.
	written  map[int64][]string
	writerOf func(key string, at int64) any
	listed   map[versionName]bool
}

// CheckFeed returns the first way in which a feed breaks its promise: every change once, in order, in whole transactions,
// and none at or below an earlier watermark. writerOf returns the same value for the versions that one commit made.
func (s *Store) CheckFeed(f *Feed, writerOf func(key string, at int64) any) error {
	c := feedCheck{Store: s, feed: f, writerOf: writerOf, written: map[int64][]string{}, listed: map[versionName]bool{}}
	for _, key := range s.keys {
		if !Covers(f.Spans, key) {
			continue
		}
		for _, v := range s.History(key, math.MaxInt64) {
			if v.At > f.From {
				c.written[v.At] = append(c.written[v.At], key)
			}
		}
	}
	for _, events := range f.Partitions {
		commits, err := joinParts(f.From, events)
		for i := 0; i < len(commits) && err == nil; i++ {
			err = c.checkCommit(commits[i])
		}
		if err != nil {
			return err
		}
	}
	resolved := f.Resolved()
	for _, at := range slices.Sorted(maps.Keys(c.written)) {
		for _, key := range c.written[at] {
			if at <= resolved && !c.listed[versionName{key, at}] {
				return fmt.Errorf("it is complete from %d to %d, and lacks %s=%v", f.From, resolved, key, s.Get(key, at))
			}
		}
	}
	return f.checkScans()
}

// joinParts checks the order of a partition's events, and returns one event for each commit. Only the last may have More.
func joinParts(resolved int64, events []FeedEvent) (commits []FeedEvent, err error) {
	var last FeedEvent
	for _, e := range events {
		switch {
		case e.At < last.At || e.At <= resolved && (len(e.Writes) > 0 || last.At != 0):
			return nil, fmt.Errorf("%+v follows %+v and the watermark %d", e, last, resolved)
		case last.More && (e.At != last.At || e.Rewind != last.Rewind || len(e.Writes) == 0):
			return nil, fmt.Errorf("%+v promises more, and is followed by %+v", last, e)
		case last.More:
			whole := &commits[len(commits)-1]
			whole.Writes, whole.More = slices.Concat(whole.Writes, e.Writes), e.More
		case len(e.Writes) > 0:
			commits = append(commits, e)
		default:
			resolved = e.At
		}
		last = e
	}
	return commits, nil
}

func (c feedCheck) checkCommit(e FeedEvent) error {
	writer := c.writerOf(e.Writes[0].Key, e.At)
	for i, w := range e.Writes {
		name, before := versionName{w.Key, e.At}, c.Get(w.Key, e.At-1)
		rewind, isRewind := strings.CutPrefix(w.After.Tag, "rewind:")
		switch {
		case !Covers(c.feed.Spans, w.Key) || w.After.At != e.At || w.After != c.Get(w.Key, e.At):
			return fmt.Errorf("it lists %s=%v at %d, where the model has %v", w.Key, w.After, e.At, c.Get(w.Key, e.At))
		case w.Before != before && (before.Exists || w.Before != Version{}): // a deletion may have been collected
			return fmt.Errorf("it says that %s=%v replaced %v, and not %v", w.Key, w.After, w.Before, before)
		case c.listed[name]:
			return fmt.Errorf("it lists %s=%v twice", w.Key, w.After)
		case c.writerOf(w.Key, e.At) != writer || i > 0 && e.Writes[i-1].Key >= w.Key:
			return fmt.Errorf("%+v mixes commits, or is out of order", e)
		case isRewind != (e.Rewind != 0) || isRewind && rewind != fmt.Sprint(e.Rewind):
			return fmt.Errorf("%+v names the wrong rewind", e)
		}
		c.listed[name] = true
	}
	if e.More || c.feed.ByKey {
		return nil
	}
	for _, key := range c.written[e.At] {
		if c.writerOf(key, e.At) == writer && !c.listed[versionName{key, e.At}] {
			return fmt.Errorf("%+v lacks its commit's write of %s", e, key)
		}
	}
	return nil
}

// checkScans needs no model: the scan as of the start, with the events up to a watermark, must give the scan as of that.
func (f *Feed) checkScans() error {
	rows := maps.Clone(f.Scans[f.From])
	if rows == nil {
		return nil
	}
	events := slices.Concat(f.Partitions...)
	slices.SortStableFunc(events, func(a, b FeedEvent) int { return cmp.Compare(a.At, b.At) })
	for _, at := range slices.Sorted(maps.Keys(f.Scans)) {
		for ; len(events) > 0 && events[0].At <= at; events = events[1:] {
			for _, w := range events[0].Writes {
				if rows[w.Key] = w.After.Value; !w.After.Exists {
					delete(rows, w.Key)
				}
			}
		}
		if !maps.Equal(rows, f.Scans[at]) {
			return fmt.Errorf("a scan as of %d and the feed up to %d give %q, and a scan as of then gives %q", f.From, at, rows, f.Scans[at])
		}
	}
	return nil
}
