package placement

import "slices"

// exchangeLooks bounds the ranges that are looked at on each side of an exchange.
const exchangeLooks = 48

// trade is one kind of thing that two nodes can exchange: replicas or leaderships.
type trade struct {
	first, end measure // the measures that it changes; first is its count, and the last its load
	// takers lists nodes that might take from's part in s, and allows says whether one may.
	takers func(b *balancer, s *shard, from *node) []*node
	allows func(b *balancer, s *shard, from, to *node) bool
	move   func(from, to *node) move
}

var (
	replicaTrade = trade{
		first: replicas, end: leaders,
		takers: func(b *balancer, s *shard, from *node) []*node { return slices.Collect(b.destinations(s, from)) },
		allows: func(b *balancer, s *shard, from, to *node) bool {
			if !s.movable() || !b.accepts(s, from, to) {
				return false
			}
			_, neighbours := strain(s.voters, from, to)
			return neighbours <= maxNeighbours
		},
		move: func(from, to *node) move { return move{add: to, remove: from} },
	}
	leaderTrade = trade{
		first: leaders, end: measures,
		takers: func(_ *balancer, s *shard, _ *node) []*node { return s.voters },
		allows: func(b *balancer, s *shard, from, to *node) bool {
			return s.leader == from && slices.Contains(s.voters, to) && b.canHandOver(s, to)
		},
		move: func(_, to *node) move { return move{leader: to} },
	}
)

// exchange gives away a heavy range and takes a light one in return. It helps a node with too many bytes
// or too much load, when its count is too low for it just to shed.
func (b *balancer) exchange(from *node, t trade) bool {
	if !from.burdened(t.first+1, t.end) {
		return false
	}
	var heavy *shard
	var partner choice
	for s := range b.offers(from, from.shards, exchangeLooks, t.end-1) {
		relief := from.gain(&s.size, -1, t.first+1, t.end)
		if relief <= max(leastGain, -partner.rank[0]) {
			continue
		}
		for _, to := range t.takers(b, s, from) {
			// Chance has a say, since the best partner may have nothing to give back.
			gain := (relief + to.gain(&s.size, 1, t.first+1, t.end)) * b.rng.Float64()
			if gain > leastGain && t.allows(b, s, from, to) && partner.offer(to, -gain) {
				heavy = s
			}
		}
	}
	if heavy == nil {
		return false
	}
	var light *shard
	to, bestGain := partner.node, leastGain
	for s := range sample(b.rng, to.shards, 4*exchangeLooks) {
		// The difference of two noisy figures is noisier still, so it is doubted once more.
		var change amounts
		change.add(&heavy.size, 1-noiseMargin)
		change.add(&s.size, -1-noiseMargin)
		gain := min(swapGain(from, to, &change, t), swapGain(from, to, difference(heavy, s), t))
		if gain > bestGain && t.allows(b, s, to, from) {
			light, bestGain = s, gain
		}
	}
	if light == nil {
		return false
	}
	b.begin(heavy, t.move(from, to))
	if t.allows(b, light, to, from) { // if not, the pace has been reached, and the counts will call for such a move later
		b.begin(light, t.move(to, from))
	}
	return true
}

func difference(a, b *shard) *amounts {
	d := a.size
	d.add(&b.size, -1)
	return &d
}

func swapGain(from, to *node, change *amounts, t trade) float64 {
	return from.gain(change, -1, t.first+1, t.end) + to.gain(change, 1, t.first+1, t.end)
}

// burdened reports whether the node has too much of any of the measures [from, to).
func (n *node) burdened(from, to measure) bool {
	for m := from; m < to; m++ {
		if n.mending[m].active && n.deviation(m, 0) > 0 {
			return true
		}
	}
	return false
}
