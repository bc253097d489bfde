package node

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Nodes that start, and find none that has kept running, cannot tell a power cut from having been given up. The nodes out of
// their reach may have recovered their ranges and written to them. Any of those would say so when asked for the time, and a node
// holds no lease until it knows the time. So a few nodes do not set it by themselves, even if they have all of some range's replicas.
//
// This cannot be complete, since a recovery may give up all nodes but one: see journal/last-resort-recovery.md.

// fewNodes is the most that a range can lose.
const fewNodes = 3

// mayStartWith reports whether the nodes that have answered, out of all that are active, are enough to start the cluster's time.
// They are whenever they could write, or an operator could replace the timekeepers.
func (m *member) mayStartWith(answered []uint32, active int) bool {
	if len(answered) >= min(active, max(active/2, fewNodes)+1) || m.store.Trusted() || m.store.ElectedInMeta() {
		return true
	}
	epoch := m.epochs.Current()
	keepers := slices.DeleteFunc(epoch.KeeperIDs(), func(id uint32) bool { return !slices.Contains(answered, id) })
	return epoch == nil || epoch.Small || len(keepers) >= epoch.Quorum(true)
}

// silentAmong returns the ids of the nodes that have not answered.
func silentAmong(nodes []*pb.Node, answered []uint32) (silent []uint32) {
	for _, n := range nodes {
		if !slices.Contains(answered, n.Id) {
			silent = append(silent, n.Id)
		}
	}
	return silent
}
