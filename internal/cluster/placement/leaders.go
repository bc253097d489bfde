package placement

import (
	"math"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// These bound the ranges that are looked at for a handover.
const (
	leadersPerVisit   = 96
	relayLooks        = 2000
	relayLooksPerPlan = 20_000
)

// canHandOver reports whether balancing may give the lead of s to another of its voters now.
func (b *balancer) canHandOver(s *shard, to *node) bool {
	from := s.leader
	return s.move == nil && s.id != pb.MetaRange && from != nil && from != to && b.takesPart(from) && b.takesPart(to) && !to.Full &&
		max(from.traffic.handovers, to.traffic.handovers) < balancePace.handovers
}

// shedLeader hands over the leadership whose going helps most, if any does.
func (b *balancer) shedLeader(from *node) bool {
	var best *shard
	var transferee choice
	for s := range b.offers(from, from.shards, leadersPerVisit, leaderLoad) {
		if s.leader != from {
			continue
		}
		relief := from.leaderGain(s, -1)
		for _, to := range s.voters {
			if gain := relief + to.leaderGain(s, 1); gain > leastGain && b.canHandOver(s, to) && transferee.offer(to, -gain) {
				best = s
			}
		}
	}
	if best != nil {
		b.begin(best, move{leader: transferee.node})
	}
	return best != nil
}

// hop is one handover of a relay, which reaches a node from the hop before.
type hop struct {
	before     *hop
	shard      *shard
	transferee *node
	reached    *node
	gain       float64 // of the nodes before the one reached
}

// relay helps a node whose count of leaders is past the limit, when no single handover does: as with 6, 5 and 4
// leaders, where only the middle node shares ranges with both. It looks breadth first for a chain of handovers
// that leaves the counts along the way as they are.
func (b *balancer) relay(start *node) bool {
	deviation := start.deviation(leaders, 0)
	if math.Abs(deviation) <= countLimit || math.Abs(start.has[leaders]-start.fair[leaders]) < 1 {
		return false
	}
	sign := math.Copysign(1, deviation) // what the node at the far end takes on
	seen, limit := map[*node]bool{start: true}, max(0, b.relayLooks-relayLooks)
	for queue := []*hop{{reached: start}}; len(queue) > 0 && b.relayLooks > limit; queue = queue[1:] {
		h := queue[0]
		b.relayLooks -= len(h.reached.shards)
		for _, s := range h.reached.shards {
			for _, other := range s.voters {
				from, to := h.reached, other
				if sign < 0 {
					from, to = to, from
				}
				if s.leader != from || seen[other] || !b.canHandOver(s, to) {
					continue
				}
				seen[other] = true
				next := &hop{before: h, shard: s, transferee: to, reached: other, gain: h.gain + h.passOn(s, sign)}
				if next.gain+other.leaderGain(s, sign) > leastGain {
					for ; next.before != nil; next = next.before {
						b.begin(next.shard, move{leader: next.transferee})
					}
					return true
				}
				queue = append(queue, next)
			}
		}
	}
	return false
}

// passOn is the gain of the node reached if the relay goes on from it through s.
func (h *hop) passOn(s *shard, sign float64) float64 {
	var change amounts
	change.add(&s.size, -sign)
	if h.shard != nil {
		change.add(&h.shard.size, sign)
	}
	return h.reached.gain(&change, 1, leaders, measures)
}
