package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// mayCampaign is false while a committed change of members has yet to apply. The node would count votes by members that may be two changes old.
func (n *raftNode) mayCampaign() bool {
	return votes(n.desc, n.desc.Member(NodeOf(n.id))) && (len(n.changes.after(n.log, n.applied)) == 0 || n.changes.indexes[0] > n.Commit)
}

// Campaign asks for pre-votes, if the node may. It never fails.
func (n *raftNode) Campaign() error {
	if n.role != raft.StateLeader && n.mayCampaign() {
		n.role, n.lead = raft.StatePreCandidate, 0
		n.canvass(raftpb.MsgPreVote, n.Term+1, nil)
		n.count(n.id, true)
	}
	return nil
}

// callVote stands in the next term.
func (n *raftNode) callVote(context []byte) {
	n.role, n.lead, n.Term, n.Vote = raft.StateCandidate, 0, n.Term+1, n.id
	n.save(nil)
	n.canvass(raftpb.MsgVote, n.Term, context)
	n.sendSynced(n.reply(raftpb.MsgVoteResp, n.id))
}

func (n *raftNode) canvass(kind raftpb.MessageType, term uint64, context []byte) {
	n.ballots = map[uint32]bool{}
	last := n.last()
	for _, m := range n.desc.Members {
		if votes(n.desc, m) && ID(m) != n.id {
			n.send(&pb.RangeMessage{Type: uint32(kind), To: ID(m), Term: term, LogTerm: last.term, Index: last.index, Context: context})
		}
	}
}

// count takes a member's first ballot, and acts on the result once there is one.
func (n *raftNode) count(from uint64, granted bool) {
	if _, counted := n.ballots[NodeOf(from)]; !counted {
		n.ballots[NodeOf(from)] = granted
	}
	won := QuorumOf(n.desc, func(node uint32) bool { return n.ballots[node] })
	mayWin := QuorumOf(n.desc, func(node uint32) bool {
		granted, counted := n.ballots[node]
		return granted || !counted
	})
	switch {
	case won && n.role == raft.StatePreCandidate:
		n.callVote(nil)
	case won:
		n.takeOffice()
	case !mayWin:
		n.follow(n.Term, 0)
	}
}

// hearCandidate answers a request for a vote in this term, or for a pre-vote in this or a later one.
func (n *raftNode) hearCandidate(m *pb.RangeMessage) {
	binding := raftpb.MessageType(m.Type) == raftpb.MsgVote
	free := n.Vote == m.From || n.Vote == 0 && n.lead == 0 || !binding && m.Term > n.Term
	answer := &pb.RangeMessage{Type: uint32(raftpb.MsgPreVoteResp), To: m.From, Term: m.Term}
	if !free || (position{m.LogTerm, m.Index}).before(n.last()) {
		answer.Term, answer.Reject = n.Term, true
	}
	if !binding {
		// A pre-vote binds nobody. On a slow disk, answers that waited for one sync would make two candidates at once.
		n.send(answer)
		return
	}
	if answer.Type = uint32(raftpb.MsgVoteResp); !answer.Reject {
		n.Vote = m.From
		n.save(nil)
	}
	n.sendSynced(answer)
}
