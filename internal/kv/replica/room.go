package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// checkRoom refuses a user's write that the range's members could not keep up with, or have no room for.
// The meta range is spared, since making room takes its records.
func (r *Replica) checkRoom(branches [][]*pb.Write) error {
	if r.desc.Id == pb.MetaRange {
		return nil
	}
	var err error
	if room := r.group.Room(); room == pb.Room_SPENT {
		err = pb.Errorf(pb.Code_DISK_FULL, "the disk of node %d is full: free some space, shorten the retention or add a node", r.group.Fullest())
	} else if room == pb.Room_FULL && slices.ContainsFunc(branches, addsData) {
		err = pb.Errorf(pb.Code_DISK_FULL, "the disk of node %d is full: free some space, delete keys, shorten the retention or add a node", r.group.Fullest())
	} else if r.group.Cramped(r.env.Node) {
		err = pb.Errorf(pb.Code_OVERLOADED, "node %d has a full disk, and is handing range %d over", r.env.Node, r.desc.Id)
	} else if r.lead.bytes > maxBytesInFlight {
		err = r.behind(r.env.Node)
	} else if node := r.group.Pressed(r.env.Overloaded, r.env.Swamped); node != 0 {
		err = r.behind(node)
	}
	if err != nil {
		r.env.Refused++
	}
	return err
}

func (r *Replica) behind(node uint32) error {
	return pb.Errorf(pb.Code_OVERLOADED, "node %d is behind with writes to range %d", node, r.desc.Id)
}

func addsData(branch []*pb.Write) bool {
	return slices.ContainsFunc(branch, func(w *pb.Write) bool { return w.Kind != pb.Write_DELETE && w.Kind != pb.Write_DELETE_SPAN })
}

// RoomChanged must be called when the room of this node or of a neighbour changes.
func (r *Replica) RoomChanged() {
	r.group.RoomChanged()
	r.Mover.HandOverIfUnfit()
}
