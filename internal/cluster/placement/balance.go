package placement

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// These bound the work of one Plan. What one does not look at, a later one will.
const (
	visitsPerPlan    = 200
	partingsPerPlan  = 50
	replicasPerVisit = 12
	heaviestPerVisit = 8
	strangersPerTry  = 4
)

// partingGain is what it is worth to take a range off a link that is being closed:
// more than any unevenness within the limits, and less than a count beyond them.
const partingGain = 0.05

// balancer moves replicas and leaders off one node after another.
type balancer struct {
	*Planner
	ready  []*node // those that take part
	hungry []*node // those of them that are short of replicas

	relayLooks int // left
}

func (p *Planner) balance() {
	b := balancer{Planner: p, relayLooks: relayLooksPerPlan}
	var crowded []*node
	var replicasUneven, leadersUneven bool
	for _, n := range p.listed {
		if !b.takesPart(n) {
			n.prolong(p.now, replicas, measures)
			continue
		}
		b.ready = append(b.ready, n)
		if n.review(p.now); n.mending[replicas].active && n.deviation(replicas, 0) < 0 {
			b.hungry = append(b.hungry, n)
		}
		if n.chooseClosing(); n.closing != nil {
			crowded = append(crowded, n)
		}
		replicasUneven = replicasUneven || n.uneven(replicas, leaders)
		leadersUneven = leadersUneven || n.uneven(leaders, measures)
	}
	// A node takes one large range at a time. While it is filling, parting would spend every turn on undoing the last.
	if slices.ContainsFunc(b.hungry, (*node).filling) {
		for _, n := range crowded {
			n.closing = nil
		}
		crowded = nil
	}
	for n := range sample(p.rng, crowded, partingsPerPlan) {
		b.part(n)
	}
	for visits, idle := 0, 0; visits < visitsPerPlan && idle < len(b.ready); visits++ {
		p.cursor++
		n := b.ready[p.cursor%len(b.ready)]
		idle++
		if replicasUneven && (b.shedReplica(n, n.shards) || b.exchange(n, replicaTrade)) {
			n.prolong(p.now, replicas, leaders)
			idle = 0
		}
		if leadersUneven && (b.shedLeader(n) || b.relay(n) || b.exchange(n, leaderTrade)) {
			n.prolong(p.now, leaders, measures)
			idle = 0
		}
	}
}

// filling reports whether a node is far short of its share of replicas, and has room for them.
func (n *node) filling() bool { return n.deviation(replicas, 1) < -countLimit && !n.Full && !n.Short }

// part takes a range off the link that a node is closing, from either end.
func (b *balancer) part(n *node) {
	shared := slices.DeleteFunc(slices.Clone(n.shards), func(s *shard) bool { return !slices.Contains(s.voters, n.closing) })
	if b.shedReplica(n, shared) || b.takesPart(n.closing) && b.shedReplica(n.closing, shared) {
		return
	}
	if n.traffic.copies == 0 && slices.ContainsFunc(shared, (*shard).movable) { // it was not for want of a turn
		n.partingsFailed++
	}
}

func (b *balancer) takesPart(n *node) bool {
	return n.leads() && !b.resting(n) && b.now >= n.electsUntil
}

// movable reports whether the range is whole and at rest, and its leader can send a copy now.
func (s *shard) movable() bool {
	return s.move == nil && s.leader != nil && s.learner == nil && s.id != pb.MetaRange && s.leaver() == nil &&
		len(s.voters) == userVoters && s.liveVoters() == userVoters && s.leader.canCopy(s, balancePace)
}

// shedReplica moves the replica, of one of shards, whose going helps most, if any does.
func (b *balancer) shedReplica(from *node, shards []*shard) bool {
	var best *shard
	var target choice
	for s := range b.offers(from, shards, replicasPerVisit, replicaLoad) {
		if !s.movable() {
			continue
		}
		relief := from.replicaGain(s, -1)
		if s.binds(from) {
			relief += partingGain
		}
		for to := range b.destinations(s, from) {
			gain := relief + to.replicaGain(s, 1)
			if gain <= leastGain || !b.accepts(s, from, to) {
				continue
			}
			opened, neighbours := strain(s.voters, from, to)
			if neighbours > neighbourLimit(s, from, to) {
				continue
			}
			if from == s.leader {
				gain /= 2 // a follower moves with less fuss
			}
			if target.offer(to, flag(neighbours > maxNeighbours), float64(opened), -gain, to.deviation(replicas, 0)) {
				best = s
			}
		}
	}
	if best != nil {
		b.begin(best, move{add: target.node, remove: from})
	}
	return best != nil
}

// destinations yields the neighbours of a voter that will remain, and a few strangers.
func (b *balancer) destinations(s *shard, from *node) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		remaining := slices.IndexFunc(s.voters, func(n *node) bool { return n != from })
		if remaining < 0 {
			return
		}
		for _, l := range s.voters[remaining].links {
			if !yield(l.to) {
				return
			}
		}
		for _, strangers := range [][]*node{b.hungry, b.ready} {
			for n := range sample(b.rng, strangers, strangersPerTry) {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// accepts reports whether to can take over from's replica now, without crowding a zone.
func (b *balancer) accepts(s *shard, from, to *node) bool {
	return b.takesPart(to) && !to.Full && !to.Short && !to.secondStandIn(s, from) && to.canCopy(s, balancePace) && !slices.Contains(s.voters, to) &&
		(to.zone == from.zone || zoneMates(s.voters, to) <= zoneMates(s.voters, from))
}

// neighbourLimit is the most neighbours that moving s between two nodes may leave anyone with.
func neighbourLimit(s *shard, from, to *node) int {
	if math.Max(from.deviation(replicas, 0), -to.deviation(replicas, 0)) > countLimit {
		return stretchedNeighbours
	}
	limit := maxNeighbours
	for _, n := range s.voters {
		if parting(from, n) { // a node with too many may pass one on to a node that has fewer
			limit = max(limit, len(from.links)-1, len(n.links)-1)
		}
	}
	return limit
}

// offers yields count of a node's shards at random. If it has too much of a load, its few heaviest come first: a sample
// would seldom have them, and the node would shed a hundred light ranges in place of one.
func (b *balancer) offers(n *node, shards []*shard, count int, load measure) iter.Seq[*shard] {
	if !n.burdened(load, load+1) {
		return sample(b.rng, shards, count)
	}
	heavy := slices.DeleteFunc(slices.Clone(shards), func(s *shard) bool { return s.move != nil || load == leaderLoad && s.leader != n })
	slices.SortFunc(heavy, func(a, b *shard) int { return cmp.Or(cmp.Compare(b.size[load], a.size[load]), cmp.Compare(a.id, b.id)) })
	return slices.Values(slices.AppendSeq(heavy[:min(len(heavy), heaviestPerVisit)], sample(b.rng, shards, count)))
}

// sample yields all the items if there are at most count, or else count of them at random.
func sample[T any](rng *rand.Rand, items []T, count int) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := range min(count, len(items)) {
			if len(items) > count {
				i = rng.IntN(len(items))
			}
			if !yield(items[i]) {
				return
			}
		}
	}
}
