package consensus

import "go.etcd.io/raft/v3"

// Pressed returns a live member for whose sake the leader must refuse users' writes, or 0.
//
// A voter that is merely overloaded, as after a restart or a snapshot, holds nobody up while the
// others make a quorum. It has a way to recover, since it refuses the writes to the ranges that it
// leads. If that is not enough it becomes swamped, and then every leader waits for it.
func (g *Group) Pressed() (node uint32) {
	voters, fit, swamped := 1, 1, false
	for _, f := range g.others {
		live := f.peer.Holds() && !g.Cramped(f.peer.Node)
		if !f.voter {
			continue
		}
		switch voters++; {
		case !live, swamped:
		case f.peer.Overloaded, f.peer.Swamped:
			node, swamped = f.peer.Node, f.peer.Swamped
		default:
			fit++
		}
	}
	if !swamped && fit > voters/2 {
		return 0
	}
	return node
}

// AnyBehind reports whether the engine of another live member, voter or not, is behind with its writes.
func (g *Group) AnyBehind() bool {
	for _, f := range g.others {
		if f.peer.Holds() && f.peer.Overloaded && !g.Cramped(f.peer.Node) {
			return true
		}
	}
	return false
}

// CanPutOff reports whether this replica has more than so many bytes of committed entries to apply, and
// could wait with them. One that is standing for election, or has yet to get its lease, cannot.
func (g *Group) CanPutOff(bytes int64) bool {
	_, leased := g.Lease()
	return g.raw != nil && (leased || g.state == raft.StateFollower) &&
		g.log.Exceeds(g.applied, max(g.committed.index, g.raw.Commit), bytes)
}
