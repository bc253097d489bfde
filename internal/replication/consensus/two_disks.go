package consensus

import "github.com/ebbkv/ebb/internal/base/pb"

// In plain Raft any quorum of disks commits an entry. Here a disk may go back to an older copy, and then this can happen:
//
//  1. Follower B acknowledges the entry, restarts from an old disk, and resyncs from follower C, which lacks it.
//  2. C acknowledges it. Leader A commits it before its own sync, and crashes.
//  3. B resyncs from A, which lacks it too. A's disk is its latest, so A is admitted. A and B elect a leader without the entry.
//
// So an entry commits only once its leader has synced it, with one exception, which keeps one slow disk from holding up writes.
// In a range of three voters, each follower's acknowledgement names its own incarnation, and the highest incarnation of the other follower that it
// knows of. A node records an incarnation durably before it answers that incarnation's resync. So in the story C names a later incarnation of B than
// B's acknowledgement does. If neither does that, any resync by either of them is answered by the other with the entry.
//
// Change this only with test/models/restarts, which has checked it for three voters that are not changing.

// mostUnsynced bounds the memory that a disk which has stopped can cost its node. Past it, commits wait for that disk again.
const mostUnsynced = 16 << 20

// acknowledgement is a follower's word that it has the log up to index on disk.
type acknowledgement struct {
	index, incarnation uint64
	otherNode          uint32
	otherIncarnation   uint64
}

func acknowledgementIn(m *pb.RangeMessage) acknowledgement {
	return acknowledgement{m.Index, m.Incarnation, m.OtherNode, m.OtherIncarnation}
}

// nameIncarnations completes an acknowledgement that is about to leave.
func (g *Group) nameIncarnations(ack *pb.RangeMessage) {
	for _, f := range g.others {
		if f.voter && f.id != ack.To {
			ack.Incarnation, ack.OtherNode, ack.OtherIncarnation = g.env.Leases.Incarnation(), f.peer.Node, g.env.Leases.Highest(f.peer.Node)
		}
	}
}

// bearsOut reports whether an acknowledgement shows that its sender has answered no later incarnation of a node than the one that made another.
func (a acknowledgement) bearsOut(node uint32, other acknowledgement) bool {
	return a.otherNode == node && a.otherIncarnation <= other.incarnation
}

// syncedByFollowers returns how much of the log may commit without the leader's own disk.
func (n *raftNode) syncedByFollowers() uint64 {
	if n.desc.Swap != nil || n.lastChange > n.applied {
		return 0
	}
	var room [4]*progress
	voters := room[:0]
	for _, p := range n.progress {
		if votesAs(n.desc, p.id) {
			voters = append(voters, p)
		}
	}
	if len(voters) != 2 {
		return 0
	}
	b, c := voters[0], voters[1]
	if !b.latest.bearsOut(NodeOf(c.id), c.latest) || !c.latest.bearsOut(NodeOf(b.id), b.latest) {
		return 0
	}
	if index := min(b.latest.index, c.latest.index); index > n.synced.index && n.log.NodeUnsynced() <= mostUnsynced {
		return index
	}
	return 0
}
