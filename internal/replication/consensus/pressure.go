package consensus

import "go.etcd.io/raft/v3"

// Pressed returns a live member for whose sake the leader must refuse users' writes, or 0. It is told how the leader itself fares.
//
// A voter that is merely overloaded, as after a restart or a snapshot, holds nobody up while the
// others make a quorum. Once it is swamped, every leader waits for it. The leader is a voter like the others:
// if it refused sooner, the ranges that it follows could keep it overloaded, and its own would never be written.
func (g *Group) Pressed(overloaded, swamped bool) (node uint32) {
	voters, fit := 1, 1
	if overloaded {
		node, fit = g.env.Node, 0
	}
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
