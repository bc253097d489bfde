package control

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// A status for a zone says what stands in the way of stopping all of that zone. It leaves out what is wrong only with
// the zone's own nodes, since they are about to stop anyway, and adds whatever could not go on without them.

// stopping is that zone's nodes. It is empty in an ordinary status.
type stopping map[uint32]bool

func nodesIn(zone string, nodes []*pb.Node) stopping {
	in := stopping{}
	for _, n := range nodes {
		if zone != "" && n.Zone == zone && !n.Gone() {
			in[n.Id] = true
		}
	}
	return in
}

// others returns those of some nodes that are to keep running.
func (s stopping) others(nodes []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(id uint32) bool { return s[id] })
}

// hides reports whether a problem is only that of a node which is to stop.
func (s stopping) hides(p *pb.Problem) bool {
	return s[p.Node] && p.Kind != pb.Problem_RANGE_UNAVAILABLE
}

func (d *diagnosis) rangeNeedsZone(rg *pb.Range) {
	if len(d.stopping) > 0 && rg.GetId() != 0 && !consensus.QuorumOf(rg, func(node uint32) bool { return !d.stopping[node] }) {
		d.addf(pb.Problem_UNDER_REPLICATED, rg.Id, 0, "range %d has no majority outside the zone, and would stop with it", rg.Id)
	}
}

func (d *diagnosis) timekeepersNeedZone(e *pb.Epoch) {
	if left := len(d.stopping.others(e.KeeperIDs())); len(d.stopping) > 0 && left < e.Quorum(false) {
		d.addf(pb.Problem_UNDER_REPLICATED, 0, 0, "only %d of %d timekeepers are outside the zone, so writes would stop with it", left, len(e.Keepers))
	}
}
