package placement

import (
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// loadMemory is the time constant over which a range's load is averaged, so that a burst moves nothing.
	loadMemory = 30 * time.Second
	// restAfterElection is longer than a dead node passes for a live one.
	restAfterElection = 3 * time.Second
	// refreshesPerPlan is about how many unchanged ranges have their average brought up to date in one Plan.
	refreshesPerPlan = 2000
)

// shard is a range, with the voters and leader that it will have once its move has finished.
// It copies what every Plan looks at, since following 80,000 chains of pointers would take most of the time.
type shard struct {
	*pb.RangeState
	id, bytes uint64
	round     uint64 // the last in which it was listed
	position  int    // in Planner.ranges

	voters  []*node
	leader  *node // nil if unknown
	learner *node // one that no move accounts for
	move    *move
	room    [userVoters + 1]*node // for voters

	size      amounts
	refreshed time.Duration
	failures  int // moves in a row that timed out
	// unmet says that the last move timed out with its new member not even a learner, or silent. The leader may be cut off from that node.
	unmet bool
}

// observeRanges brings the tallies up to date, and carries on the moves in flight.
func (p *Planner) observeRanges(states []*pb.RangeState) {
	before, next := p.ranges, 0
	p.ranges = make([]*shard, 0, len(states))
	period := 1 + len(states)/refreshesPerPlan
	for i, state := range states {
		var s *shard
		if next < len(before) && before[next].RangeState == state {
			s = before[next]
		} else if s = p.shard(state); s == nil {
			continue
		}
		if s.round == p.round {
			continue
		}
		if s.RangeState != nil {
			next = s.position + 1
		}
		if s.RangeState != state || s.move != nil || (i+int(p.round))%period == 0 {
			p.refresh(s, state)
		}
		s.round, s.position = p.round, len(p.ranges)
		p.ranges = append(p.ranges, s)
		for _, n := range s.voters {
			n.shards = append(n.shards, s)
		}
	}
	if len(p.shards) == len(p.ranges) {
		return
	}
	for _, s := range before {
		if s.round != p.round {
			p.tally(s, -1)
			delete(p.shards, s.id)
		}
	}
}

// shard finds or makes the record of a range. It returns nil if state describes none.
func (p *Planner) shard(state *pb.RangeState) *shard {
	id := state.GetRoute().GetRange().GetId()
	if id != 0 && p.shards[id] == nil {
		p.shards[id] = &shard{id: id}
	}
	return p.shards[id]
}

func (p *Planner) refresh(s *shard, state *pb.RangeState) {
	total := p.total[leaderLoad]
	p.tally(s, -1)
	// Since the last refresh the load has been what the last state said. A new range's average starts from nothing.
	decay := math.Exp(-float64(p.now-s.refreshed) / float64(loadMemory))
	// No range counts for more than half a node's share. Moving others cannot make up for a hotter one,
	// and its swings would sway every node's share.
	most := max(leastShare[leaderLoad], total/float64(2*len(p.listed)+1))
	load := decay*s.size[replicaLoad] + (1-decay)*min(float64(s.GetLoad()), most)
	p.noticeElection(s, state.Route)
	s.RangeState, s.bytes, s.refreshed = state, state.Bytes, p.now
	s.size = amounts{replicas: 1, replicaBytes: float64(s.bytes), replicaLoad: load, leaders: 1, leaderLoad: load}
	s.voters, s.leader, s.learner = s.room[:0], nil, nil
	for _, m := range state.Route.Range.Members {
		n := p.node(m.Node)
		if m.Learner {
			s.learner = n
			continue
		}
		s.voters = append(s.voters, n)
		if m.Node == state.Route.Leader {
			s.leader = n
		}
	}
	if s.move != nil {
		p.pursue(s)
	}
	p.tally(s, 1)
}

// noticeElection keeps balancing away from the nodes of a range that has lost or changed its leader unasked. Nodes are then
// starting or dying, and the counts are half of what they will be. A dead node still passes for one that is short of leaders,
// and a handover between the survivors would add to their callers' wait.
func (p *Planner) noticeElection(s *shard, now *pb.Route) {
	elected := s.RangeState != nil && s.Route.Leader != now.Leader || s.RangeState == nil && now.Leader == 0
	if elected && s.move == nil && s.id != pb.MetaRange {
		for _, m := range now.Range.Members {
			p.node(m.Node).electsUntil = p.now + restAfterElection
		}
	}
}

// tally adds a range to the figures of its nodes, or with sign -1 takes it away.
func (p *Planner) tally(s *shard, sign int) {
	p.total.add(&s.size, float64(sign))
	for _, n := range s.voters {
		for m := range leaders {
			n.has[m] += float64(sign) * s.size[m]
		}
	}
	if s.leader != nil {
		s.leader.has[leaders] += float64(sign) * s.size[leaders]
		s.leader.has[leaderLoad] += float64(sign) * s.size[leaderLoad]
	}
	if s.id != pb.MetaRange { // which is never moved for its neighbours' sake
		connect(s.voters, sign)
	}
}
