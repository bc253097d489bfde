package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A range goes on with the members that have most room on their disks, as long as they make a quorum. The
// leader sends no entries to those with less, exactly as if they were dead, and hands over if it is one of them.
// So one full disk stops nothing, and when most are full they all still get the entries that make room.
//
// The meta range leaves nobody behind. It is small, and making room takes its records.

// Room returns the most room that a quorum of the live voters has.
func (g *Group) Room() pb.Room {
	if g.desc.Id == pb.MetaRange || !g.anyFull() {
		return pb.Room_AMPLE
	}
	return pb.Room(-reached(g.desc, func(node uint32) int64 {
		if f := g.otherOn(node); f != nil && !f.peer.Holds() {
			return -int64(pb.Room_SPENT)
		}
		return -int64(g.roomOn(node))
	}))
}

func (g *Group) roomOn(node uint32) pb.Room {
	if f := g.otherOn(node); f != nil {
		return f.peer.Room
	}
	return g.env.Room
}

func (g *Group) anyFull() bool {
	for _, f := range g.others {
		if f.peer.Room != pb.Room_AMPLE && f.peer.Holds() {
			return true
		}
	}
	return g.env.Room != pb.Room_AMPLE
}

// Fullest returns the live member with the least room.
func (g *Group) Fullest() (node uint32) {
	node = g.env.Node
	for _, f := range g.others {
		if f.peer.Holds() && f.peer.Room > g.roomOn(node) {
			node = f.peer.Node
		}
	}
	return node
}

// Cramped reports whether the range is better off without the member on a node, which may be this one.
func (g *Group) Cramped(node uint32) bool {
	room := g.roomOn(node)
	return room != pb.Room_AMPLE && g.desc.Id != pb.MetaRange && room > g.Room()
}

// LeftBehind returns the live members that this leader keeps entries from.
func (g *Group) LeftBehind() (members []uint64) {
	for _, f := range g.others {
		if g.state == raft.StateLeader && f.peer.Holds() && g.Cramped(f.peer.Node) && f.match < g.applied {
			members = append(members, f.id)
		}
	}
	return members
}

// RoomChanged must be called when the room of this node or of a peer changes.
func (g *Group) RoomChanged() {
	if g.raw != nil && g.state == raft.StateLeader {
		g.tenure.nextBeat = 0
		g.owner.Wake()
	}
}
