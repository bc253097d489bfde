package placement

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// repairSearches bounds the searches for a new voter in one Plan, so that it stays quick when a zone is lost.
const repairSearches = 1000

// ails reports whether the range needs repair and can be given an order.
func (s *shard) ails(ideal shape) bool {
	if s.move != nil || s.leader == nil || !s.leader.Live {
		return false
	}
	sound := s.learner == nil && len(s.voters) == ideal.voters && s.leader.leads() &&
		s.leaver() == nil && crowding(s.voters) <= ideal.crowding
	return !sound && 2*s.liveVoters() > len(s.voters)
}

// leaver returns a voter that should be replaced, or nil.
func (s *shard) leaver() (leaver *node) {
	for _, n := range s.voters {
		if (!n.stays() || n.Live && n.Full) && (leaver == nil || !n.Live) {
			leaver = n
		}
	}
	return leaver
}

// repair mends the ranges that are nearest to losing their majority first.
func (p *Planner) repair() {
	user, meta := p.ideal(userVoters), p.ideal(metaVotersAmong(p.zones))
	r := repairer{Planner: p, searches: repairSearches, stuck: map[*node]bool{}}
	if s := p.shards[pb.MetaRange]; s != nil && s.ails(meta) {
		r.mend(s, meta)
	}
	// Start somewhere else each time, so that ranges which cannot be mended do not use up every round.
	start := p.rng.IntN(len(p.ranges) + 1)
	var later []*shard
	for _, part := range [][]*shard{p.ranges[start:], p.ranges[:start]} {
		for _, s := range part {
			switch {
			case s.id == pb.MetaRange || !s.ails(user):
			case s.liveVoters() < userVoters:
				r.mend(s, user)
			default:
				later = append(later, s)
			}
		}
	}
	for _, s := range later {
		r.mend(s, user)
	}
	for _, s := range r.queued {
		r.findSender(s)
	}
}

// findSender hands a range whose leader is busy copying to a voter that has nothing of its own to copy. Only leaders
// send, and a few neighbours of a dead node lead most of its ranges, so the rest would otherwise finish early and idle.
func (r *repairer) findSender(s *shard) {
	for _, n := range s.voters {
		if s.move == nil && n != s.leader && n.leads() && !r.resting(n) && n.canCopy(s, repairPace) && !r.stuck[n] {
			r.begin(s, move{leader: n, toSend: true})
		}
	}
}

type repairer struct {
	*Planner
	searches int // left
	// queued are the ranges that wait for their leaders to finish other copies. stuck are the leaders that have found no receiver.
	queued []*shard
	stuck  map[*node]bool
}

func (r *repairer) mend(s *shard, ideal shape) {
	if m, ok := r.remedy(s, ideal); ok {
		r.begin(s, m)
	}
}

// remedy returns the next move for an ailing range, if there is one that can start now.
func (r *repairer) remedy(s *shard, ideal shape) (move, bool) {
	// An ailing leader stays where every write needs it anyway.
	needed := s.leader.Ailing && s.leader.State == pb.Node_ACTIVE && 2*(s.liveVoters()-1) <= len(s.voters)
	if (!s.leader.leads() && !needed || s.unmet) && s.leader.traffic.handovers < repairPace.handovers {
		if transferee := s.transferee(s.voters, repairPace); transferee != nil {
			return move{leader: transferee}, true
		}
	}
	var m move
	switch leaver := s.leaver(); {
	case len(s.voters) > ideal.voters:
		m.remove = s.surplus()
		return m, s.canSpare(m.remove)
	case len(s.voters) < ideal.voters:
		m.add = r.recruit(s, nil)
	case leaver != nil:
		m.add, m.remove = r.recruit(s, leaver), leaver
	case crowding(s.voters) > ideal.crowding && s.liveVoters() == len(s.voters):
		m.remove = s.surplus()
		if n := r.recruit(s, m.remove); n != nil && zoneMates(s.voters, n) < zoneMates(s.voters, m.remove) {
			m.add = n
		}
	}
	if s.learner != nil && s.learner != m.add {
		return move{remove: s.learner}, true
	}
	return m, m.add != nil
}

// surplus returns the voter that the range needs least.
func (s *shard) surplus() *node {
	var best choice
	for _, n := range s.voters {
		best.offer(n, flag(n.Live), flag(n.stays()), -float64(zoneMates(s.voters, n)), -n.replicaGain(s, -1), flag(n == s.leader))
	}
	return best.node
}

// recruit returns the node that should join the range in place of leaver (or nil). It returns nil if there
// is none, or if the good ones are busy: waiting costs less than moving the replica twice.
func (r *repairer) recruit(s *shard, leaver *node) *node {
	if r.searches == 0 {
		r.queued = nil // since leaders that seem idle may only not have had their turn
		return nil
	}
	if !s.leader.canCopy(s, repairPace) && s.learner == nil {
		r.queued = append(r.queued, s)
		return nil
	}
	r.searches--
	rest := slices.DeleteFunc(slices.Clone(s.voters), func(n *node) bool { return n == leaver })
	var best choice
	consider := func(n *node) {
		if n == nil || !n.Live || !n.stays() || n.Full || n.Barred || n.secondStandIn(s, leaver) || slices.Contains(s.voters, n) {
			return
		}
		opened, neighbours := strain(rest, nil, n)
		overfull := n.deviation(replicas, 1) > countLimit
		best.offer(n,
			float64(zoneMates(rest, n)),
			flag(!n.leads() || r.resting(n) || n == s.learner && s.failures > 0),
			flag(n != s.learner), // it may have its copy already
			flag(overfull)+2*flag(neighbours > stretchedNeighbours),
			flag(!n.canCopy(s, repairPace)),
			float64(opened)*flag(!overfull),
			-n.replicaGain(s, 1),
			n.deviation(replicas, 0))
	}
	consider(s.learner)
	for _, l := range s.leader.links {
		consider(l.to)
	}
	for _, z := range r.zones {
		for n := range sample(r.rng, z.nodes, 16) {
			consider(n)
		}
	}
	if n := best.node; n != nil && (n == s.learner || n.canCopy(s, repairPace)) {
		return n
	}
	r.stuck[s.leader] = true
	return nil
}

func (p *Planner) resting(n *node) bool { return p.now < n.restsUntil }
