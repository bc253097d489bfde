package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A move swaps one voter for another by Raft's joint consensus. Meanwhile a quorum is a majority of the
// voters as they were and of the voters as they will be, so the two that stay are one. Adding first and
// removing afterwards would need three of four, and the zone that the replica moves within has two.

// ID returns a member's Raft id, from which NodeOf recovers its node.
func ID(m *pb.Member) uint64 { return m.Since<<32 | uint64(m.Node) }

// NodeOf returns the node of a Raft id.
func NodeOf(id uint64) uint32 { return uint32(id) }

// Excludes reports whether a descriptor proves that a member has been removed.
func Excludes(desc *pb.Range, id uint64) bool {
	m := desc.Member(NodeOf(id))
	return id>>32 <= desc.Generation && (m == nil || ID(m) != id)
}

// votes reports whether a member, which may be nil, counts towards a quorum.
func votes(desc *pb.Range, m *pb.Member) bool {
	return m != nil && (!m.Learner || m.Node == desc.Swap.GetOut())
}

// reached returns the highest value that a quorum of the voters has reached, given each one's by its node.
func reached(desc *pb.Range, value func(node uint32) int64) int64 {
	byMajorityWithout := func(node uint32) int64 {
		var buf [8]int64
		values := buf[:0]
		for _, m := range desc.Members {
			if votes(desc, m) && m.Node != node {
				values = append(values, value(m.Node))
			}
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	if desc.Swap == nil {
		return byMajorityWithout(0)
	}
	return min(byMajorityWithout(desc.Swap.In), byMajorityWithout(desc.Swap.Out))
}

// QuorumOf reports whether the voters for whose nodes has holds make a quorum.
func QuorumOf(desc *pb.Range, has func(node uint32) bool) bool {
	return reached(desc, func(node uint32) int64 {
		if has(node) {
			return 1
		}
		return 0
	}) > 0
}

// ProposeChange appends a change of one member. data is handed to Apply with it.
func (g *Group) ProposeChange(kind raftpb.ConfChangeType, member uint64, data []byte) error {
	return g.proposeChange(&raftpb.ConfChange{Type: &kind, NodeId: &member, Context: data}, false)
}

// proposeChange logs a change as etcd's library would, which is the stored form. Only its context is acted on.
func (g *Group) proposeChange(change raftpb.ConfChangeI, endsSwap bool) error {
	kind, data, err := raftpb.MarshalConfChange(change)
	if err != nil {
		return err
	}
	if swapping := g.desc.Swap != nil; swapping != endsSwap {
		return errors.New("a swap must end before any other change of members, and only a swap can")
	}
	return g.raw.propose(kind, data)
}

// ProposeSwap appends the beginning of a swap, or with nil its end. No other change may come between the two.
func (g *Group) ProposeSwap(swap *pb.Swap, data []byte) error {
	change := &raftpb.ConfChangeV2{Context: data}
	if swap != nil {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		change.Changes = []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(ID(g.desc.Member(swap.In)))},
			{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(ID(g.desc.Member(swap.Out)))},
		}
	}
	return g.proposeChange(change, swap == nil)
}

// ApplyChange must be called from Apply for a membership change that leaves this replica in.
func (g *Group) ApplyChange(desc *pb.Range) {
	for _, f := range g.others {
		if g.Leading() && Excludes(desc, f.id) {
			g.post(&pb.RangeMessage{Kind: pb.RangeMessage_REMOVED, To: f.id, Descriptors: []*pb.Range{desc}})
		}
	}
	g.SetRange(desc)
}

// ChangeIn returns the membership change in an entry of a type, or nil.
func ChangeIn(kind raftpb.EntryType, data []byte) *raftpb.ConfChangeV2 {
	var change interface {
		proto.Message
		raftpb.ConfChangeI
	}
	switch kind {
	case raftpb.EntryConfChange:
		change = &raftpb.ConfChange{}
	case raftpb.EntryConfChangeV2:
		change = &raftpb.ConfChangeV2{}
	default:
		return nil
	}
	if err := proto.Unmarshal(data, change); err != nil {
		panic(fmt.Sprintf("consensus: a change of members passed its checksum but does not decode: %v", err))
	}
	return change.AsV2()
}

// descriptorIn returns the descriptor that an entry gives the range by a change of members, or nil.
func descriptorIn(e *pb.LogEntry) *pb.Range {
	var commands pb.Commands
	if change := ChangeIn(raftpb.EntryType(e.Type), e.Data); change != nil && commands.UnmarshalVT(change.Context) == nil {
		return commands.Commands[0].Range
	}
	return nil
}
