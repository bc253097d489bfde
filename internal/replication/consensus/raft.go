package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// The raft*.go files are Raft itself, with pre-votes, joint changes of members and handovers, and without timers. It takes
// the decisions that etcd's library takes, which raft_test.go checks step by step, and uses that library's flow control.
// But it works on the node's log and the network's messages in place, where the library copies each several times.
//
// Every change goes into the log at once, and becomes durable some time later. So a message that vouches for the
// disk, which is a vote or an acknowledgement, is held until the next sync. A member counts its own in the same way.

// raftNode is one member's Raft state. The group steps it, and then sends what it has left in its outbox.
type raftNode struct {
	id   uint64
	desc *pb.Range // as applied, which is when a change of members takes effect
	log  *raftlog.Group
	// changes lists the changes of members that have yet to apply.
	changes *LoggedChanges

	// HardState is always what the log has. applied <= Commit <= the log's last index.
	raftlog.HardState
	applied uint64
	role    raft.StateType
	lead    uint64
	// ballots are those of the present vote or pre-vote, by node.
	ballots map[uint32]bool
	leadership

	// outbox may be sent now. held is oldest first, and waits for the syncs that awaited lists, or for one that has yet to be asked for.
	outbox, held []*pb.RangeMessage
	awaited      []syncPoint
	// dirty says that something has been logged or held since the last syncPoint.
	dirty bool
	// synced is the latest point that is durable.
	synced syncPoint
}

// syncPoint is how far a member had got when it asked for a sync, and how many held messages that sync lets go.
// The index is lowered when entries up to it are replaced.
type syncPoint struct {
	term, index uint64
	messages    int
}

// newRaftNode returns a follower. Its log counts as durable as far as it goes: whatever reports on it waits for a sync anyway.
func newRaftNode(id uint64, desc *pb.Range, log *raftlog.Group, changes *LoggedChanges, applied uint64) *raftNode {
	n := &raftNode{id: id, desc: desc, log: log, changes: changes, HardState: log.HardState(), applied: applied}
	n.synced.index = n.last().index
	return n
}

// lastOf returns the position of a log's last entry.
func lastOf(l *raftlog.Group) position {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return position{term, index}
}

func (n *raftNode) last() position { return lastOf(n.log) }

// holds reports whether an entry is in the log, or is the last that the log has dropped.
func (n *raftNode) holds(p position) bool {
	term, err := n.log.Term(p.index)
	return err == nil && term == p.term
}

func (n *raftNode) isMember(id uint64) bool {
	m := n.desc.Member(NodeOf(id))
	return m != nil && ID(m) == id
}

// save logs the hard state, and entries that replace any at and after their first index.
func (n *raftNode) save(entries []*pb.LogEntry) {
	if len(entries) > 0 {
		kept := entries[0].Index - 1
		n.dirty, n.synced.index = true, min(n.synced.index, kept)
		for i := range n.awaited {
			n.awaited[i].index = min(n.awaited[i].index, kept)
		}
	}
	n.log.Append(n.HardState, entries)
}

func (n *raftNode) send(m *pb.RangeMessage)       { n.outbox = append(n.outbox, m) }
func (n *raftNode) sendSynced(m *pb.RangeMessage) { n.held, n.dirty = append(n.held, m), true }

// reply returns a message of the present term.
func (n *raftNode) reply(kind raftpb.MessageType, to uint64) *pb.RangeMessage {
	return &pb.RangeMessage{Type: uint32(kind), To: to, Term: n.Term}
}

// askForSync reports whether the node needs a sync. If so, takeSync must be called after it, and in the same order.
func (n *raftNode) askForSync() bool {
	if !n.dirty {
		return false
	}
	point := syncPoint{n.Term, n.last().index, len(n.held)}
	for _, earlier := range n.awaited {
		point.messages -= earlier.messages
	}
	n.dirty, n.awaited = false, append(n.awaited, point)
	return true
}

// takeSync acts on the oldest sync that was asked for.
func (n *raftNode) takeSync() {
	point := n.awaited[0]
	n.synced, n.awaited = point, slices.Delete(n.awaited, 0, 1)
	for _, m := range n.held[:point.messages] {
		if m.To != n.id {
			n.send(m)
		} else if m.Term == n.Term && n.role == raft.StateCandidate {
			n.count(n.id, true)
		}
	}
	if n.held = slices.Delete(n.held, 0, point.messages); n.role == raft.StateLeader {
		n.maybeCommit()
	}
}

// follow makes the node a follower of a leader, or of nobody, in its own term or a later one.
func (n *raftNode) follow(term, lead uint64) {
	n.role, n.lead, n.ballots, n.leadership = raft.StateFollower, lead, nil, leadership{}
	if term > n.Term {
		n.Term, n.Vote, n.dirty = term, 0, true
		n.save(nil)
	}
}

// commitTo takes word that an entry which the log holds is committed.
func (n *raftNode) commitTo(index uint64) {
	if index > n.Commit {
		n.Commit = index
		n.save(nil)
	}
}

// applicable returns the last entry that may be applied. Only a leader applies what it has not synced, since clients wait for that.
func (n *raftNode) applicable() uint64 {
	if n.role == raft.StateLeader {
		return n.Commit
	}
	return min(n.Commit, n.synced.index)
}

// step takes one of Raft's messages from the network.
func (n *raftNode) step(m *pb.RangeMessage) {
	kind := raftpb.MessageType(m.Type)
	if raft.IsResponseMsg(kind) && !n.isMember(m.From) || !n.compareTerms(m) {
		return
	}
	switch kind {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		n.hearCandidate(m)
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		if n.role == raft.StateCandidate && kind == raftpb.MsgVoteResp || n.role == raft.StatePreCandidate && kind == raftpb.MsgPreVoteResp {
			n.count(m.From, !m.Reject)
		}
	case raftpb.MsgTimeoutNow:
		if n.role == raft.StateFollower && n.mayCampaign() {
			n.callVote([]byte(transferContext))
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if n.role != raft.StateLeader {
			n.hearLeader(m)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if n.role == raft.StateLeader {
			n.hearFollower(m)
		}
	default:
	}
}

// compareTerms follows a later term, answers an earlier one, and reports whether the message is to be acted on.
func (n *raftNode) compareTerms(m *pb.RangeMessage) bool {
	kind := raftpb.MessageType(m.Type)
	switch {
	case m.Term == n.Term:
	case m.Term < n.Term:
		// Pre-votes raise nobody's term, so without these answers the sender might never learn of this one.
		switch kind {
		case raftpb.MsgApp, raftpb.MsgHeartbeat:
			n.sendSynced(n.reply(raftpb.MsgAppResp, m.From))
		case raftpb.MsgPreVote:
			n.send(&pb.RangeMessage{Type: uint32(raftpb.MsgPreVoteResp), To: m.From, Term: n.Term, Reject: true})
		default:
		}
		return false
	case kind == raftpb.MsgPreVote, kind == raftpb.MsgPreVoteResp && !m.Reject: // these name a term that has yet to begin
	default:
		n.follow(m.Term, 0)
	}
	return true
}
