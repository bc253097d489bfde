package placement

import (
	"cmp"
	"slices"
)

const (
	userVoters = 3
	metaVoters = 5
)

// zone is a set of nodes that may fail together.
type zone struct {
	nodes []*node // those that stay
}

// groupByZone gives each node its zone, and returns the zones that have nodes which stay, largest first.
func groupByZone(nodes []*node) []*zone {
	var zones []*zone
	byName := map[string]*zone{}
	for _, n := range nodes {
		if n.zone = byName[n.Zone]; n.zone == nil {
			n.zone = &zone{}
			byName[n.Zone] = n.zone
			zones = append(zones, n.zone)
		}
		if n.stays() {
			n.zone.nodes = append(n.zone.nodes, n)
		}
	}
	slices.SortStableFunc(zones, func(a, b *zone) int { return cmp.Compare(len(b.nodes), len(a.nodes)) })
	return slices.DeleteFunc(zones, func(z *zone) bool { return len(z.nodes) == 0 })
}

func nodesIn(zones []*zone) (count int) {
	for _, z := range zones {
		count += len(z.nodes)
	}
	return count
}

// metaVotersAmong never gives four, which survive no more failures than three. Nor does it give five if one zone
// would then have a majority, and would not of three.
func metaVotersAmong(zones []*zone) int {
	survivesAZone := func(count int) bool {
		voters := spread(zones, count)
		return !slices.ContainsFunc(voters, func(n *node) bool { return zoneMates(voters, n) >= count/2 })
	}
	if nodesIn(zones) >= metaVoters && (survivesAZone(metaVoters) || !survivesAZone(userVoters)) {
		return metaVoters
	}
	return userVoters
}

// crowding counts the pairs of voters that share a zone.
func crowding(voters []*node) (pairs int) {
	for i, n := range voters {
		pairs += zoneMates(voters[:i], n)
	}
	return pairs
}

// zoneMates counts the other voters in n's zone.
func zoneMates(voters []*node, n *node) (count int) {
	for _, other := range voters {
		if other != n && other.zone == n.zone {
			count++
		}
	}
	return count
}

// shape is the best that a range can be in this cluster.
type shape struct{ voters, crowding int }

func (p *Planner) ideal(voters int) shape { return shape{voters, crowding(spread(p.zones, voters))} }

// spread takes up to count nodes from the zones in turn, which crowds them least.
func spread(zones []*zone, count int) (picked []*node) {
	for rank := range count {
		for _, z := range zones {
			if rank < len(z.nodes) && len(picked) < count {
				picked = append(picked, z.nodes[rank])
			}
		}
	}
	return picked
}

// share sets what each node would hold in an even cluster. A zone takes only so many replicas of one range,
// so the nodes of a zone that is larger than the others get less.
func (p *Planner) share() {
	nodesLeft := nodesIn(p.zones)
	votersLeft := float64(min(userVoters, nodesLeft))
	usual, onDuty := p.leaderShares()
	for _, z := range p.zones {
		most := float64((userVoters + len(p.zones) - 1) / len(p.zones))
		voters := min(most, votersLeft*float64(len(z.nodes))/float64(nodesLeft))
		nodesLeft, votersLeft = nodesLeft-len(z.nodes), votersLeft-voters
		for _, n := range z.nodes {
			n.fair.add(&p.total, voters/float64(len(z.nodes)))
			among := usual
			if n.OnDuty {
				among = onDuty
			}
			n.fair[leaders], n.fair[leaderLoad] = p.total[leaders]/among, p.total[leaderLoad]/among
		}
	}
}

// dutyBurden is the most, as a fraction of an even share, that a node leads in place of those on duty. Their other work does not grow
// with the load, so it is also about the most that sparing them takes off a cluster's peak.
const dutyBurden = 0.1

// leaderShares returns what the leaders are divided by for a usual node's share, and for that of one on duty, which may be infinity.
func (p *Planner) leaderShares() (usual, onDuty float64) {
	var free, busy float64
	for _, n := range p.listed {
		free, busy = free+flag(n.leads() && !n.OnDuty), busy+flag(n.leads() && n.OnDuty)
	}
	all, spared := max(1, free+busy), min(busy, dutyBurden*free)
	if p.total[leaders]*spared < all*busy { // each would be spared less than one range, and a change of duties would move some for nothing
		spared = 0
	}
	return all / (1 + spared/max(1, free)), all / (1 - spared/max(1, busy))
}
