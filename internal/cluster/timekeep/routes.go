package timekeep

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// directUpTo is the largest cluster in which every node is its own relay. With more, keeperShare would not leave each
// a round at every beat of its loop. journal/relays.md has the measurements.
// Only a benchmark changes it.
var directUpTo = 32

// standIns is how many relays a group has. The later ones serve only while the earlier are late.
const standIns = 3

// relayCount returns about how many relays a cluster has. The square root gives a keeper as many to answer as each has askers.
func relayCount(nodes int) int {
	if nodes <= directUpTo {
		return nodes
	}
	return int(math.Ceil(math.Sqrt(float64(nodes))))
}

// members caches the nodes that have not left the cluster.
type members struct {
	all, active []*pb.Node
	// changes counts the times that they have been worked out.
	changes int
}

func (h *host) size() int {
	if all, m := h.Nodes(), &h.members; len(all) != len(m.all) || len(all) > 0 && &all[0] != &m.all[0] {
		*m = members{all, slices.DeleteFunc(slices.Clone(all), (*pb.Node).Gone), m.changes + 1}
	}
	return len(h.members.active)
}

// RelaysOf returns the relays that a node asks, best first. The node itself is among them.
//
// The nodes of a zone are cut into groups in the order of their ids, and a group's relays are its first nodes by pb.Node.Lot that are
// not keepers. Each node works that out for itself. Nodes that disagree, as while one joins, only make some more rounds.
func RelaysOf(self uint32, nodes []*pb.Node, epoch *pb.Epoch) (relays []uint32) {
	if len(nodes) > directUpTo {
		group := groupOf(self, nodes, epoch)
		for _, n := range group[:min(len(group), standIns)] {
			relays = append(relays, n.Id)
		}
	}
	if !slices.Contains(relays, self) {
		relays = append(relays, self)
	}
	return relays
}

// groupOf returns a node's group without the keepers, in the order of its relays.
func groupOf(self uint32, nodes []*pb.Node, epoch *pb.Epoch) (group []*pb.Node) {
	isSelf := func(n *pb.Node) bool { return n.Id == self }
	i := slices.IndexFunc(nodes, isSelf)
	if i < 0 {
		return nil
	}
	zone := slices.DeleteFunc(slices.Clone(nodes), func(n *pb.Node) bool { return n.Zone != nodes[i].Zone })
	if len(zone) <= standIns { // as where each machine is a zone of its own
		zone = nodes
	}
	groups := max(1, (relayCount(len(nodes))*len(zone)+len(nodes)/2)/len(nodes))
	own := slices.IndexFunc(zone, isSelf) * groups / len(zone)
	for i, n := range zone {
		if i*groups/len(zone) == own && epoch.Keeper(n.Id) == nil {
			group = append(group, n)
		}
	}
	slices.SortFunc(group, func(a, b *pb.Node) int { return cmp.Compare(a.Lot(), b.Lot()) })
	return group
}

// OnDuty returns the keepers and the first relays of a cluster that has relays. Rounds cost each about as much as a share of the leaders.
func OnDuty(all []*pb.Node, epoch *pb.Epoch) map[uint32]bool {
	nodes, onDuty := slices.DeleteFunc(slices.Clone(all), (*pb.Node).Gone), map[uint32]bool{}
	if len(nodes) <= directUpTo {
		return nil
	}
	for _, id := range epoch.KeeperIDs() {
		onDuty[id] = true
	}
	for _, n := range nodes {
		if _, placed := onDuty[n.Id]; !placed {
			for i, member := range groupOf(n.Id, nodes, epoch) {
				onDuty[member.Id] = onDuty[member.Id] || i == 0
			}
		}
	}
	return onDuty
}
