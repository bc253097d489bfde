package placement

import (
	"bytes"
	"cmp"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// reach is how many nodes on each side of a leader may follow it. It gives a node at most 12 neighbours
// where zones are of one size, which leaves room for later moves.
const reach = 3

// Initial lays out a new cluster, which has at least one node: the meta range, and a user range for each stretch
// between the split keys, with ids from 2. The first member of each is its leader.
//
// The nodes stand in a ring with their zones interleaved, and a range's followers are near its leader, which
// bounds the neighbours. From one range to the next the leader jumps far round the ring, so that any run of
// ranges is spread over the whole cluster.
func Initial(nodes []*pb.Node, splitKeys [][]byte) (meta *pb.Range, ranges []*pb.Range) {
	all := make([]*node, len(nodes))
	for i, n := range nodes {
		all[i] = &node{Node: Node{Node: &pb.Node{Id: n.Id, Zone: n.Zone}}}
	}
	zones := groupByZone(all)
	meta = describe(pb.MetaRange, &pb.Span{}, apart(spread(zones, metaVotersAmong(zones))))

	bounds := slices.CompactFunc(slices.SortedFunc(slices.Values(append([][]byte{nil}, splitKeys...)), bytes.Compare), bytes.Equal)
	bounds = append(bounds, nil)
	ring, rng := interleave(zones), newRand()
	stride, ideal := goldenStride(len(ring)), spread(zones, userVoters)
	// Leaders are counted first, so that each choice of followers knows of them all.
	place := func(i int) int { return (i + 1) * stride % len(ring) }
	for i := range len(bounds) - 1 {
		ring[place(i)].has[replicas]++
	}
	for i := range len(bounds) - 1 {
		voters := gather(ring, place(i), len(zones), shape{len(ideal), crowding(ideal)}, rng)
		for _, n := range voters[1:] {
			n.has[replicas]++
		}
		ranges = append(ranges, describe(uint64(i)+pb.MetaRange+1, &pb.Span{Start: bounds[i], End: bounds[i+1]}, voters))
	}
	return meta, ranges
}

func describe(id uint64, span *pb.Span, voters []*node) *pb.Range {
	r := &pb.Range{Id: id, Span: span, Generation: 1}
	for _, n := range voters {
		r.Members = append(r.Members, &pb.Member{Node: n.Id, Since: 1})
	}
	return r
}

// apart swaps the meta range's voters for nodes of the same zones that stand far from each other in the ring.
// They then share no other range, so failures that stop the meta range stop nothing else. A small ring has no such places.
func apart(voters []*node) []*node {
	for i, n := range voters {
		if mates := n.zone.nodes; len(mates) > reach*len(voters) {
			voters[i] = mates[i*len(mates)/len(voters)]
		}
	}
	return voters
}

// interleave spaces each zone's nodes evenly round a ring.
func interleave(zones []*zone) (ring []*node) {
	angle := map[*node]float64{}
	for _, z := range zones {
		for i, n := range z.nodes {
			angle[n] = (float64(i) + 0.5) / float64(len(z.nodes))
			ring = append(ring, n)
		}
	}
	slices.SortStableFunc(ring, func(a, b *node) int { return cmp.Compare(angle[a], angle[b]) })
	return ring
}

// goldenStride returns a step that visits all of n places, and leaves the gaps between those visited nearly equal.
func goldenStride(n int) int {
	stride := max(1, n*382/1000)
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(n))).Int64() != 1 {
		stride++
	}
	return stride
}

// gather returns the node at a place in the ring, and the least loaded nodes near it that make up the ideal shape.
func gather(ring []*node, place, zones int, ideal shape, rng *rand.Rand) []*node {
	leader := ring[place]
	for width := reach; ; width++ { // it widens only if a zone is much smaller than the others
		var near []*node
		for _, step := range []int{1, len(ring) - 1} {
			for i, found := (place+step)%len(ring), 0; i != place && found < width; i = (i + step) % len(ring) {
				if zones < userVoters || ring[i].zone != leader.zone {
					near = append(near, ring[i])
					found++
				}
			}
		}
		voters := []*node{leader}
		for len(voters) < ideal.voters {
			var best choice
			for _, n := range near {
				if !slices.Contains(voters, n) {
					best.offer(n, float64(zoneMates(voters, n)), n.has[replicas], rng.Float64())
				}
			}
			voters = append(voters, best.node)
		}
		if crowding(voters) <= ideal.crowding {
			return voters
		}
	}
}
