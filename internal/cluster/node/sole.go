package node

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A copy of a folder from when its node was the whole cluster is, byte for byte, that of a cluster of one. If the cluster has
// grown since, a node that served from the copy would give stale answers, and acknowledge writes that are then lost. It cannot
// tell, for the later nodes may be out of its reach. So a node that restarts as a range's only voter serves only if:
//
//   - the cluster is marked as a single node for good (Settings.SingleNode), and so cannot have grown; or
//   - an operator says that the folder is the latest, with `ebb nodes trust`.
//
// If it hears from the range's other voters first, it drops its replica and is rebuilt: see consensus/sole.go.

func init() { register(service{run: (*member).explainWait}) }

func (m *member) explainWait() {
	if _, mayHaveGrown := m.others(); mayHaveGrown && m.votesAlone(m.known.Load().Meta.GetRange()) {
		m.log.Warn(text.SoleAdvice(m.id))
	}
}

// others returns the active nodes but this one, and whether more may have joined since the folder was written.
func (m *member) others() (others []uint32, mayHaveGrown bool) {
	known := m.known.Load()
	for _, n := range known.Nodes {
		if n.Id != m.id && !n.Gone() {
			others = append(others, n.Id)
		}
	}
	return others, !known.Policy.GetSettings().GetSingleNode() && !m.node.enteredNow.Load()
}

// noteGrowth is given news that has named a node for the first time. A sole voter that was wrongly trusted must then stop serving.
func (m *member) noteGrowth(meet *pb.Control_Meet) {
	if own, _ := m.store.MetaRoute(); m.votesAlone(own.GetRange()) && len(meet.GetMeta().GetRange().Voters()) > 1 {
		m.store.Reverted("its folder has it as the meta range's only voter, and that range has others")
	}
}
