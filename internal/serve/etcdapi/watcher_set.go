package etcdapi

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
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
	// emptied counts the groups that have no watcher left.
	emptied int

	// A group that has dropped its events must still count every change, and thousands may overlap. If sheds is set, its
	// watchers go to shed at once, to be read for elsewhere. The work for the others then stays near what they may hold.
	sheds bool
	shed  []*watcher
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

// give passes an event of a feed that ends at until to the groups, and reports whether to read on.
func (s *watcherSet) give(event feed.Event, until int64) bool {
	wanted := len(event.Writes) == 0
	for _, v := range event.Writes {
		c := &change{KeyVersion: v}
		s.eachWatching(v.Key, func(g *watcherGroup) { wanted = s.step(g, func() { g.take(c) }) || wanted })
	}
	if len(event.Erased) > 0 {
		for _, g := range s.groups {
			s.step(g, func() { g.erase(event.Erased, until) })
		}
	}
	if event.IsWatermark() {
		for _, g := range s.groups {
			s.step(g, func() { g.advance(event.At) })
		}
	}
	// The rest of a large commit may be of use only to watchers that have left.
	return s.emptied < len(s.groups) && (wanted || s.emptied == 0 || !event.InsideCommit())
}

// step does some work for a group if it has watchers, and reports whether it had.
func (s *watcherSet) step(g *watcherGroup, work func()) bool {
	if len(g.watchers) == 0 {
		return false
	}
	if work(); s.sheds && g.pending.dropped {
		g.pending.drain()
		s.shed, g.watchers = append(s.shed, g.watchers...), nil
	}
	if len(g.watchers) == 0 {
		s.emptied++
	}
	return true
}
