package control

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// waiting names the restarted nodes that need an operator. It must come before other problems of their kind, which would crowd them out.
func (d *diagnosis) waiting(nodes []*pb.Node, of func(node uint32) *pb.Waiting) {
	for _, n := range nodes {
		if d.live[n.Id] && of(n.Id).GetSole() {
			d.addf(pb.Problem_UNDER_REPLICATED, 0, n.Id, "%s", text.SoleAdvice(n.Id))
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *pb.Node) bool { return !d.live[n.Id] || len(of(n.Id).GetUnreachable()) == 0 })
	if len(nodes) > 1 {
		var unreachable []uint32
		for _, n := range nodes {
			unreachable = append(unreachable, of(n.Id).Unreachable...)
		}
		slices.Sort(unreachable)
		d.addf(pb.Problem_UNDER_REPLICATED, 0, 0, "%d nodes have restarted and wait for %s; start the nodes that are down, or run `ebb nodes trust --all`",
			len(nodes), text.Nodes(slices.Compact(unreachable)))
	}
	for _, n := range nodes {
		w := of(n.Id)
		d.addf(pb.Problem_UNDER_REPLICATED, 0, n.Id, "node %d (%s) has restarted and cannot reach %s, which keeps %s from voting; %s",
			n.Id, n.Address, text.Nodes(w.Unreachable), text.Count(int(w.Replicas), "replica"), text.TrustAdvice(n.Id))
	}
}
