package eager

import (
	"slices"
	"strings"
	"testing"
)

func TestCheckFeedFindsEachKindOfMistake(t *testing.T) {
	s := New([]string{"a", "b", "c"})
	for _, txn := range []*Txn{
		{At: 10, Writes: []Write{{Key: "a", Value: "1"}, {Key: "b", Value: "1"}}},
		{At: 10, Writes: []Write{{Key: "c", Value: "2"}}},
		{At: 20, Writes: []Write{{Key: "a", Value: "3"}}},
	} {
		if err := s.Commit(txn); err != nil {
			t.Fatal(err)
		}
	}
	event := func(at int64, keys ...string) FeedEvent {
		e := FeedEvent{At: at}
		for _, key := range keys {
			e.Writes = append(e.Writes, FeedWrite{key, s.Get(key, at-1), s.Get(key, at)})
		}
		return e
	}
	ab, c, a, part, unreplaced, misnamed := event(10, "a", "b"), event(10, "c"), event(20, "a"), event(10, "a"), event(20, "a"), event(20, "a")
	part.More, unreplaced.Writes[0].Before, misnamed.Rewind = true, Version{}, 7
	check := func(want string, scanned map[string]string, events ...FeedEvent) {
		t.Helper()
		f := &Feed{Spans: []Span{{}}, From: 5, Partitions: [][]FeedEvent{slices.Concat(events, []FeedEvent{{At: 30}})}}
		if scanned != nil {
			f.Scans = map[int64]map[string]string{5: {}, 30: scanned}
		}
		err := s.CheckFeed(f, func(key string, at int64) any { return s.Get(key, at).Value })
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	check("", map[string]string{"a": "3", "b": "1", "c": "2"}, c, part, event(10, "b"), event(15), a)
	check("a scan as of then", map[string]string{"a": "1", "b": "1", "c": "2"}, ab, c, a)
	check("lacks c", nil, ab, a)
	check("twice", nil, ab, c, c, a)
	check("follows", nil, ab, a, c)
	check("follows", nil, ab, event(10), c, a)
	check("lacks its commit's write of b", nil, event(10, "a"), event(10, "b"), c, a)
	check("mixes commits", nil, event(10, "a", "b", "c"), a)
	check("promises more", nil, c, part, a)
	check("replaced", nil, ab, c, unreplaced)
	check("wrong rewind", nil, ab, c, misnamed)
	check("where the model has", nil, ab, c, event(15, "b"), a)
}
