package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A sole voter has nobody to resync from, and its disk may be a copy from before the range gained more. It asks every node
// that it knows of, since one may tell it so. But the later voters may all be nodes that the disk never knew, so no answer
// shows the opposite. It is admitted only on an operator's word, or if its node knows that the cluster cannot have grown.
//
// A copy that knew of nobody may have led since. It has then used terms and indexes that the real range has used
// for other entries, which Raft cannot tell apart. So a sole voter that meets other voters keeps nothing.

// AwaitsTrust reports whether the replica is a sole voter that only an operator can admit.
func (g *Group) AwaitsTrust() bool {
	if g.resync.admitted || g.env.Trust != nil || len(g.otherVoters()) > 0 {
		return false
	}
	_, mayHaveGrown := g.env.Others()
	return mayHaveGrown
}

func (g *Group) hasOtherVoter(desc *pb.Range) bool {
	return slices.ContainsFunc(desc.Members, func(m *pb.Member) bool { return m.Node != g.env.Node && votes(desc, m) })
}

// AloneIn reports whether a descriptor has no voter on another node.
func (g *Group) AloneIn(desc *pb.Range) bool { return !g.hasOtherVoter(desc) }

// sole reports whether the replica is the only voter, to the end of its log.
func (g *Group) sole() bool {
	return !g.hasOtherVoter(g.desc) && !slices.ContainsFunc(g.unapplied(), g.hasOtherVoter)
}

// OutgrownBy reports whether a descriptor that is in force for the replica's keys shows its disk to be from before they had
// other voters. No range goes back to one, and a sole voter has every committed change in its own log.
func (g *Group) OutgrownBy(desc *pb.Range) bool { return g.hasOtherVoter(desc) && g.sole() }

// outgrown is OutgrownBy for a message.
func (g *Group) outgrown(m *pb.RangeMessage) bool {
	kind := raftpb.MessageType(m.Type)
	if m.Kind == pb.RangeMessage_RAFT && (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) {
		return g.sole() // and yet another leads
	}
	return len(m.Descriptors) > 0 && g.OutgrownBy(m.Descriptors[0])
}
