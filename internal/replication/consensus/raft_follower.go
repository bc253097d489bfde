package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// hearLeader takes an append or a heartbeat of the present term. The commit index in a heartbeat is left to the group.
func (n *raftNode) hearLeader(m *pb.RangeMessage) {
	if n.role != raft.StateFollower || n.lead != m.From {
		n.follow(n.Term, m.From)
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat {
		n.send(n.reply(raftpb.MsgHeartbeatResp, m.From))
		return
	}
	answer := n.reply(raftpb.MsgAppResp, m.From)
	if matched, ok := n.accept(m); ok {
		answer.Index = matched
	} else {
		hint := n.latestUpTo(position{m.LogTerm, m.Index})
		answer.Index, answer.Reject, answer.RejectHint, answer.LogTerm = m.Index, true, hint.index, hint.term
	}
	n.sendSynced(answer)
}

// accept logs an append's entries if the log has the one before them, and returns how far it then matches the sender's.
func (n *raftNode) accept(m *pb.RangeMessage) (matched uint64, ok bool) {
	if m.Index < n.Commit {
		return n.Commit, true
	}
	if !n.holds(position{m.LogTerm, m.Index}) {
		return 0, false
	}
	// An append that comes late must not take away what later ones have brought.
	fresh := m.Entries
	for len(fresh) > 0 && n.holds(position{fresh[0].Term, fresh[0].Index}) {
		fresh = fresh[1:]
	}
	if len(fresh) > 0 && fresh[0].Index <= n.Commit {
		panic(fmt.Sprintf("consensus: entry %d of range %d would replace one that is committed", fresh[0].Index, n.desc.Id))
	}
	matched = m.Index + uint64(len(m.Entries))
	n.Commit = max(n.Commit, min(m.Commit, matched))
	n.save(fresh)
	return matched, true
}

// latestUpTo returns the last entry whose term and index are both at most p's. If the log has dropped it, the term is 0.
func (n *raftNode) latestUpTo(p position) position {
	for index := min(p.index, n.last().index); ; index-- {
		if term, err := n.log.Term(index); err != nil || term <= p.term || index == 0 {
			return position{term, index}
		}
	}
}
