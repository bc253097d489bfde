package etcdapi

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// watcherSet finds the watchers of a key without looking at all the others. It does not change once it is made.
//
// It is an interval tree laid over a sorted list: the middle of any part of the list is the root of that part.
type watcherSet struct {
	watchers []*watcher // by the start of their spans
	// lastEnd has, for each root, the furthest end of any span in its part.
	lastEnd [][]byte
	// spans is the union of their spans.
	spans []*pb.Span
}

func newWatcherSet(watchers []*watcher) *watcherSet {
	slices.SortFunc(watchers, func(a, b *watcher) int { return bytes.Compare(a.span.Start, b.span.Start) })
	s := &watcherSet{watchers: watchers, lastEnd: make([][]byte, len(watchers))}
	for _, w := range watchers {
		s.spans = append(s.spans, w.span)
	}
	s.spans = keys.Normalize(s.spans)
	s.findLastEnds(0, len(watchers))
	return s
}

// findLastEnds fills in lastEnd for a part of the list, and returns that of its root.
func (s *watcherSet) findLastEnds(from, to int) []byte {
	if from == to {
		return []byte{0} // no key is below it
	}
	root := (from + to) / 2
	last := s.watchers[root].span.End
	for _, end := range [][]byte{s.findLastEnds(from, root), s.findLastEnds(root+1, to)} {
		if len(last) > 0 && keys.Below(last, end) {
			last = end
		}
	}
	s.lastEnd[root] = last
	return last
}

func (s *watcherSet) eachWatching(key []byte, visit func(*watcher)) {
	s.search(0, len(s.watchers), key, visit)
}

func (s *watcherSet) search(from, to int, key []byte, visit func(*watcher)) {
	root := (from + to) / 2
	if from == to || !keys.Below(key, s.lastEnd[root]) {
		return
	}
	s.search(from, root, key, visit)
	if w := s.watchers[root]; bytes.Compare(w.span.Start, key) <= 0 {
		if keys.Below(key, w.span.End) {
			visit(w)
		}
		s.search(root+1, to, key, visit)
	}
}
