package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Raft has no calls for four things that a group needs, so the group steps it with messages that nobody sent.
// All of them are here. Each rests on how the library treats such a message, which forged_test.go pins down.

// nobody is the sender of a forged message where there is no leader to name. No member is on node 0.
const nobody = 1 << 32

// ownHeartbeat marks a heartbeat that a follower has forged, so that its answer is not sent.
var ownHeartbeat = []byte("commit")

// raiseTerm makes Raft a follower of nobody in a later term.
func (g *Group) raiseTerm(term uint64) {
	if term > g.term {
		g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
		g.observe()
	}
}

// forgeCommit moves a follower's commit index to an entry that it has. It keeps its leader, or its lack of one.
func (g *Group) forgeCommit(index uint64) {
	g.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(cmp.Or(g.lead, nobody)), Term: new(g.term), Commit: &index, Context: ownHeartbeat,
	})
	if g.lead == 0 {
		g.forgetLeader()
	}
}

// forgeAppend gives a replica without a leader the entries in m, as an append in its own term that is never acknowledged.
func (g *Group) forgeAppend(m *pb.RangeMessage) {
	msg := toRaft(m)
	msg.From, msg.Term = new(uint64(nobody)), new(g.term)
	g.step(msg)
	g.forgetLeader()
}

// forgeAck tells a leader that a member has its log up to index. The entry must be committed already.
func (g *Group) forgeAck(member, index uint64) {
	g.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &member, Term: new(g.term), Index: &index})
}

func (g *Group) forgetLeader() {
	_ = g.raw.ForgetLeader() // a follower never refuses
	g.observe()
}

// answersForgery reports whether one of Raft's messages is its answer to a forged one.
func answersForgery(m *raftpb.Message) bool {
	return m.GetTo() == nobody || m.GetType() == raftpb.MsgHeartbeatResp && string(m.Context) == string(ownHeartbeat)
}
