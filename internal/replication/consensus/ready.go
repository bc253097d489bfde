package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Advance does one round of Raft's work: it appends to the log, sends, and applies. It reports
// whether there may be more.
func (g *Group) Advance() (more bool) {
	raw := g.raw
	if raw == nil {
		return false
	}
	if !raw.HasReady() && !g.catchUp() && !g.adopt() {
		return false
	}
	var commit *raftpb.Message
	for _, m := range raw.Ready().Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			g.persist(m)
		case raft.LocalApplyThread:
			commit = m
		default:
			g.send(m)
		}
	}
	g.probing = false
	if commit != nil {
		g.apply(commit)
	}
	return g.raw == raw && (raw.HasReady() || g.relay.received != nil || g.committed.index > g.applied && g.catchUp())
}

func (g *Group) persist(m *raftpb.Message) {
	var state *raftpb.HardState
	if m.Term != nil {
		state = &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	g.log.Append(state, m.Entries)
	// A pre-vote binds nobody. On a slow disk, answers that waited for one sync would make two candidates at once.
	m.Responses = slices.DeleteFunc(m.Responses, func(r *raftpb.Message) bool {
		if r.GetType() != raftpb.MsgPreVoteResp {
			return false
		}
		g.respond(r)
		return true
	})
	if len(m.Responses) == 0 {
		return
	}
	raw, own := g.raw, len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].GetTerm() == g.led
	if own {
		g.unsynced = append(g.unsynced, m.Entries[0].GetIndex())
	}
	g.env.AfterSync(func() {
		if own {
			g.unsynced = slices.Delete(g.unsynced, 0, 1)
		}
		if g.raw != raw {
			return
		}
		for _, r := range m.Responses {
			g.respond(r)
		}
		g.owner.Wake()
	})
}

// respond delivers one of Raft's answers, which may be to itself.
func (g *Group) respond(r *raftpb.Message) {
	if r.GetTo() != g.id {
		g.send(r)
		return
	}
	g.step(r)
	if g.state != raft.StateLeader && r.GetType() != raftpb.MsgStorageAppendResp {
		g.observe()
	}
}

func (g *Group) apply(m *raftpb.Message) {
	raw := g.raw
	for _, e := range m.Entries {
		g.applied, g.appliedTerm = e.GetIndex(), e.GetTerm()
		if change := ChangeIn(e.GetType(), e.Data); change != nil {
			g.owner.Apply(g.applied, g.appliedTerm, change.Context, change)
		} else {
			g.owner.Apply(g.applied, g.appliedTerm, e.Data, nil)
		}
		if g.raw != raw {
			return
		}
	}
	for _, r := range m.Responses {
		g.step(r)
	}
	g.log.Release(g.applied)
}

// Committed tells a follower that an entry is committed.
func (g *Group) Committed(index, term uint64) {
	if index > max(g.committed.index, g.applied) {
		g.committed = position{term, index}
		g.owner.Wake()
	}
}

// catchUp commits up to g.committed if the log has that very entry, and reports whether it did.
// Raft must have no Ready pending, so that its log and g.log agree.
func (g *Group) catchUp() bool {
	c := g.committed
	// The heartbeat would make a candidate a follower, and so throw its election away.
	if c.index <= g.applied || g.state == raft.StateLeader || g.state == raft.StateCandidate || !g.has(c) {
		return false
	}
	g.committed = position{}
	g.forgeCommit(c.index)
	return true
}

// has reports whether the log holds an entry that is known to be committed.
func (g *Group) has(p position) bool { return p.index <= g.applied || g.holds(p) }

// holds reports whether an entry is in the log, or is the last that the log has dropped.
func (g *Group) holds(p position) bool {
	term, err := g.log.Term(p.index)
	return err == nil && term == p.term
}

// send passes one of Raft's messages to the network.
func (g *Group) send(m *raftpb.Message) {
	kind := m.GetType()
	switch {
	case kind == raftpb.MsgSnap:
		g.owner.SendSnapshot(m.GetTo())
		return
	case kind == raftpb.MsgApp && g.Cramped(NodeOf(m.GetTo())):
		return
	case kind == raftpb.MsgApp && len(m.Entries) == 0 && !g.probing:
		// It only announces a commit, and would double the messages for each entry.
		// The next append or the closed set brings the same news.
		return
	case answersForgery(m):
		return
	}
	out := &pb.RangeMessage{
		To: m.GetTo(), Type: uint32(kind), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: g.announced(m.GetCommit()), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	switch kind {
	case raftpb.MsgApp:
		out.Entries = fromRaft(m.Entries)
	case raftpb.MsgHeartbeat:
		// The follower checks that it has the entry, since its disk may be older than Raft believes.
		var err error
		if out.LogTerm, err = g.log.Term(out.Commit); err != nil {
			out.Commit = 0
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if s := g.election.support; g.supporting() && s.leader == out.To && s.term == out.Term {
			out.Support = s.epoch
		}
		if kind == raftpb.MsgAppResp && len(g.unapplied()) > 0 {
			out.Descriptors = []*pb.Range{g.describeLives()}
		}
	default:
	}
	g.post(out)
}

// announced returns how much of a commit index others may be told of: only what its leader has synced. Raft would
// commit on the followers' word alone. But a follower with an old disk learns what it has forgotten from the leader,
// which may be trusted after a crash. No answer waits longer for this, since a leader applies only what it has synced.
func (g *Group) announced(commit uint64) uint64 {
	if len(g.unsynced) > 0 {
		return min(commit, g.unsynced[0]-1)
	}
	return commit
}

func (g *Group) post(m *pb.RangeMessage) {
	m.Range, m.From = g.desc.Id, g.id
	g.env.Send(m)
}

// fromRaft converts entries for the network. The result points into them.
func fromRaft(entries []*raftpb.Entry) []*pb.LogEntry {
	converted, out := make([]pb.LogEntry, len(entries)), make([]*pb.LogEntry, len(entries))
	for i, e := range entries {
		converted[i] = pb.LogEntry{Term: e.GetTerm(), Index: e.GetIndex(), Type: uint32(e.GetType()), Data: e.Data}
		out[i] = &converted[i]
	}
	return out
}

// toRaft converts a message from the network. The result points into m.
func toRaft(m *pb.RangeMessage) *raftpb.Message {
	out := &raftpb.Message{
		Type: raftpb.MessageType(m.Type).Enum(), From: &m.From, To: &m.To, Term: &m.Term, LogTerm: &m.LogTerm,
		Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	if len(m.Entries) > 0 {
		out.Entries = make([]*raftpb.Entry, len(m.Entries))
	}
	for i, e := range m.Entries {
		out.Entries[i] = &raftpb.Entry{Term: &e.Term, Index: &e.Index, Data: e.Data}
		if e.Type != 0 {
			out.Entries[i].Type = raftpb.EntryType(e.Type).Enum()
		}
	}
	return out
}
