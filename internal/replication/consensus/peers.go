package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// One promise bears on thousands of groups, and telling them all takes longer than a turn may. So a change is only
// numbered. Leases and support follow from the numbers at once, and each group does the rest when it next runs.

// PeerChanged must be called when a promise to or from a peer starts or ends. Then NoticePeers is due for every group.
func (e *NodeState) PeerChanged(peer *lease.Peer) {
	e.peerChanges++
	if peer.Changed = e.peerChanges; !peer.Holds() {
		peer.Broken = e.peerChanges
	}
}

// epoch returns that of the promise under which a follower supports this leader, or 0 if the leader has been without it since.
func (f *follower) epoch() uint64 {
	if f.peer.Broken > f.backedAt {
		return 0
	}
	return f.backed
}

// NoticePeers acts on the promises that have changed since its last call. Until then a leader may be in the closed set without a lease.
//
// What an earlier incarnation of a peer acknowledged or voted for goes on counting. If its disk has gone
// back, it learns as much from this node before it is admitted again.
func (g *Group) NoticePeers() {
	since := g.noticed
	if g.noticed = g.env.peerChanges; since == g.noticed || g.raw == nil {
		return
	}
	supported := g.election.support.peer
	supportChanged := supported != nil && supported.Changed > since
	if !supportChanged && !slices.ContainsFunc(g.others, func(f *follower) bool { return f.peer.Changed > since }) {
		return
	}
	g.resync.next, g.tenure.nextBeat = min(g.resync.next, g.now()), min(g.tenure.nextBeat, g.now()) // a replica that needs answers is awake
	switch {
	case g.state == raft.StateLeader:
		g.owner.Wake()
		g.owner.Republish()
	case supportChanged && !g.supporting():
		g.owner.Wake()
		g.withdraw()
	}
}
