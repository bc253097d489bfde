package route

import (
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route/rangemap"
)

// routeMap has the routes of users' keys, or that of the meta range.
type routeMap = rangemap.Map[trouble]

// segment is a run of keys with one route, as it was when it was found.
type segment struct {
	rangemap.Entry[trouble]
	in *routeMap
}

// trouble is what a router keeps about a segment whose route has failed or is outdated. Most segments have none.
type trouble struct {
	// failures counts the rounds of tries that found no leader, since the last try that found one.
	failures atomic.Uint32
	// explored is set once the ranges that replaced an outdated route have been asked for.
	explored atomic.Bool
	// doubted is a leader that has left a try unanswered since the last probe. That call may have had no second try, so the next one probes.
	doubted atomic.Uint32

	// probe is set while calls wait for a leader. mu is held to change it, and what it points to.
	probe atomic.Pointer[probe]
	mu    sync.Mutex
	// outage is the last that it has waited in. period numbers the lookUpEvery in which it last did, from 1.
	outage atomic.Pointer[outage]
	period atomic.Int64
}

func find(in *routeMap, key []byte) segment { return segment{in.Find(key), in} }

// latest returns the segment that now holds this one's first key.
func (s segment) latest() segment { return find(s.in, s.Start()) }

// holds reports whether the segment, which holds the first of some keys, holds them all.
func (s segment) holds(want kinds.Extent) bool {
	return want.Within(&pb.Span{Start: s.Start(), End: s.End()})
}

// trouble returns the segment's, after making it if there is none.
func (s segment) trouble() *trouble {
	if t := s.Note(); t != nil {
		return t
	}
	return s.in.Annotate(s.Start())
}

// probe returns the search for the segment's leader, if calls are waiting for one.
func (s segment) probe() *probe {
	if t := s.Note(); t != nil {
		return t.probe.Load()
	}
	return nil
}

// awaitsProbe reports whether a call should wait for a probe, rather than try a node that it takes for the leader.
func (s segment) awaitsProbe(node uint32) bool {
	t := s.Note()
	return t != nil && (t.probe.Load() != nil || t.doubted.Load() == node)
}

// ledBy records that a node has answered as the leader, so the segment's trouble is over.
func (s segment) ledBy(node uint32) {
	if node != s.Leader() {
		s.in.SetLeader(s.Entry, node)
	}
	if t := s.Note(); t != nil {
		t.endOutage()
		if t.failures.Store(0); t.probe.Load() == nil && !t.explored.Load() {
			s.in.DropNote(s.Start(), t)
		}
	}
}

// successor returns the voter whose turn it is to stand first if a leader dies, or 0.
func (s segment) successor(leader uint32, down func(uint32) bool) (first uint32) {
	passed := false
	for _, m := range s.members() {
		switch {
		case m.Node == leader:
			passed = true
		case down(m.Node):
		case m.Votes && passed:
			return m.Node
		case m.Votes && first == 0:
			first = m.Node
		}
	}
	return first
}

func (s segment) members() []rangemap.Member {
	return s.Members(make([]rangemap.Member, 0, rangemap.UsualMembers))
}

// voter returns the node of the nth voter, counting round and round.
func (s segment) voter(n uint64) uint32 {
	voters := make([]uint32, 0, 8)
	for _, m := range s.members() {
		if m.Votes {
			voters = append(voters, m.Node)
		}
	}
	if len(voters) == 0 {
		return 0
	}
	return voters[n%uint64(len(voters))]
}
