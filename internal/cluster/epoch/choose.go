package epoch

import (
	"cmp"
	"net"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// candidate is a node that could be a timekeeper.
type candidate struct {
	*pb.Node
	incarnation uint64
	// astray says that its wall clock disagrees with cluster time, so that it would refuse the rounds of a dated epoch.
	astray bool
	// unwilling says that it is slow, draining or stopping.
	unwilling bool
	// inMeta says that it holds the meta range. Writes should outlive that range, so other nodes go first.
	inMeta    bool
	incumbent bool
}

func (c candidate) host() string {
	host, _, _ := net.SplitHostPort(c.Address) // an address without a port is a host by itself
	return cmp.Or(host, c.Address)
}

func (c candidate) zone() string { return c.Zone }

// choose returns the timekeepers, in the order of their ids.
//
// It takes three to six: the most that leave a quorum whichever zone fails or, in a single zone, whichever host. Four survive
// no more deaths than three, but they survive a restart beside a death. With two zones no number will do, and an odd one
// survives the loss of one of them.
func choose(pool []candidate) []candidate {
	domain := candidate.zone
	if len(tally(pool, domain)) == 1 {
		domain = candidate.host
	}
	ranked, size := rank(pool, 6), 0
	for _, size = range []int{6, 5, 4, 3} {
		if size > len(ranked) {
			continue
		}
		counts, largest := tally(ranked[:size], domain), 0
		for _, count := range counts {
			largest = max(largest, count)
		}
		if 2*largest < size || len(counts) == 1 || len(counts) == 2 && size == 5 {
			break
		}
	}
	chosen := ranked[:min(size, len(ranked))]
	slices.SortFunc(chosen, func(a, b candidate) int { return cmp.Compare(a.Id, b.Id) })
	return chosen
}

// In a cluster of more than scatterAbove nodes the keepers lead no ranges, so they should share none.
// They come from the other end of the lots than the relays do, or a dead keeper would be its group's relay once it was replaced.
const scatterAbove = 32

// rank returns the best few, such that those up to any place are spread as evenly as they can be.
func rank(pool []candidate, few int) (ranked []candidate) {
	pool, scatter := slices.Clone(pool), flag(len(pool) > scatterAbove)
	for len(ranked) < few && len(pool) > 0 {
		zones, hosts := tally(ranked, candidate.zone), tally(ranked, candidate.host)
		var best int
		var least []int
		for i, c := range pool {
			cost := []int{zones[c.Zone], hosts[c.host()], flag(c.astray), flag(c.unwilling), flag(c.inMeta), flag(!c.incumbent), -scatter * c.Lot()}
			if least == nil || slices.Compare(cost, least) < 0 {
				best, least = i, cost
			}
		}
		ranked = append(ranked, pool[best])
		pool = slices.Delete(pool, best, best+1)
	}
	return ranked
}

func tally(some []candidate, by func(candidate) string) map[string]int {
	counts := map[string]int{}
	for _, c := range some {
		counts[by(c)]++
	}
	return counts
}

func flag(b bool) int {
	if b {
		return 1
	}
	return 0
}
