package etcdapi

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// watcherSet finds the watchers of a key without looking at all the others. It is made again once a watcher has joined or left.
//
// It is an interval tree laid over a sorted list: the middle of any part of the list is the root of that part.
type watcherSet struct {
	watchers []*watcher
	groups   []*watcherGroup // by the start of their spans
	// pendingBytes is what the groups share as pendingEvents.shared.
	pendingBytes int64
	// lastEnd has, for each root, the furthest end of any span in its part.
	lastEnd [][]byte
	// spans is the union of their spans.
	spans []*pb.Span
}

func newWatcherSet(watchers []*watcher) *watcherSet {
	s, groups := &watcherSet{watchers: watchers}, map[interest]*watcherGroup{}
	for _, w := range watchers {
		interest := w.interest()
		g := groups[interest]
		if g == nil {
			g = &watcherGroup{interest: interest, span: w.span, position: w.position, pending: pendingEvents{shared: &s.pendingBytes}}
			groups[interest], s.groups, s.spans = g, append(s.groups, g), append(s.spans, w.span)
		}
		g.watchers, g.position = append(g.watchers, w), min(g.position, w.position)
	}
	slices.SortFunc(s.groups, func(a, b *watcherGroup) int { return bytes.Compare(a.span.Start, b.span.Start) })
	s.spans, s.lastEnd = keys.Normalize(s.spans), make([][]byte, len(s.groups))
	s.findLastEnds(0, len(s.groups))
	return s
}

// findLastEnds fills in lastEnd for a part of the list, and returns that of its root.
func (s *watcherSet) findLastEnds(from, to int) []byte {
	if from == to {
		return []byte{0} // no key is below it
	}
	root := (from + to) / 2
	last := s.groups[root].span.End
	for _, end := range [][]byte{s.findLastEnds(from, root), s.findLastEnds(root+1, to)} {
		if len(last) > 0 && keys.Below(last, end) {
			last = end
		}
	}
	s.lastEnd[root] = last
	return last
}

func (s *watcherSet) eachWatching(key []byte, visit func(*watcherGroup)) {
	s.search(0, len(s.groups), key, visit)
}

func (s *watcherSet) search(from, to int, key []byte, visit func(*watcherGroup)) {
	root := (from + to) / 2
	if from == to || !keys.Below(key, s.lastEnd[root]) {
		return
	}
	s.search(from, root, key, visit)
	if g := s.groups[root]; bytes.Compare(g.span.Start, key) <= 0 {
		if keys.Below(key, g.span.End) {
			visit(g)
		}
		s.search(root+1, to, key, visit)
	}
}
