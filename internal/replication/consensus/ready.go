package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// applyBytes is the size at which a round of Advance applies no more entries.
const applyBytes = 4 << 20

// Advance does one round of Raft's work: it sends, asks for a sync, and applies. It reports whether there may be more.
func (g *Group) Advance() (more bool) {
	raw := g.raw
	if raw == nil {
		return false
	}
	g.catchUp()
	g.adopt()
	g.flush()
	if raw.askForSync() {
		g.env.AfterSync(g.onSync)
	}
	putOff := g.apply()
	return g.raw == raw && (len(raw.outbox) > 0 || raw.dirty || g.applied < raw.applicable() && !putOff)
}

// syncHandler returns what is to run after each sync that a Raft node asks for. That node may have been stopped by then.
func (g *Group) syncHandler(raw *raftNode) func() {
	return func() {
		if g.raw != raw {
			return
		}
		raw.takeSync()
		changed := raw.role != g.state
		if changed {
			g.observe()
		}
		// A follower has usually nothing left to do once it has acknowledged.
		if g.flush(); changed || raw.dirty || g.applied < raw.applicable() || !g.Led() {
			g.owner.Wake()
		}
	}
}

func (g *Group) flush() {
	raw := g.raw
	for i := 0; i != len(raw.outbox); i++ { // asking for a snapshot may add to it
		g.send(raw.outbox[i])
	}
	clear(raw.outbox)
	raw.outbox = raw.outbox[:0]
}

func (g *Group) apply() (putOff bool) {
	raw := g.raw
	if raw == nil || g.applied >= raw.applicable() {
		return false
	}
	var room [4]*pb.LogEntry
	entries, _ := g.log.AppendEntries(room[:0], g.applied+1, raw.applicable()+1, applyBytes) // after an error the log has stopped the node
	for _, e := range entries {
		data := e.Data
		if change := ChangeIn(raftpb.EntryType(e.Type), data); change != nil {
			data = change.Context
		}
		if putOff = g.state == raft.StateFollower && g.owner.PutsOff(data); putOff {
			break
		}
		g.applied, raw.applied = e.Index, e.Index
		g.owner.Apply(e.Index, e.Term, data)
		if g.raw != raw {
			return false
		}
	}
	g.log.Release(g.applied)
	return putOff
}

// Committed tells a follower that an entry is committed.
func (g *Group) Committed(index, term uint64) {
	if index > max(g.committed.index, g.applied) {
		g.committed = position{term, index}
		g.owner.Wake()
	}
}

// catchUp commits up to g.committed if the log has that very entry. A candidate waits, since Raft counts an election by one set of members.
func (g *Group) catchUp() {
	c := g.committed
	if c.index <= g.applied || g.state == raft.StateLeader || g.state == raft.StateCandidate || !g.has(c) {
		return
	}
	g.committed = position{}
	if g.raw.commitTo(c.index); g.state == raft.StatePreCandidate {
		g.raw.follow(g.term, 0)
		g.observe()
	}
}

// has reports whether the log holds an entry that is known to be committed.
func (g *Group) has(p position) bool { return p.index <= g.applied || g.raw.holds(p) }

// send completes one of Raft's messages, and passes it to the network.
func (g *Group) send(m *pb.RangeMessage) {
	switch kind := raftpb.MessageType(m.Type); kind {
	case raftpb.MsgSnap:
		g.owner.SendSnapshot(m.To)
		return
	case raftpb.MsgApp:
		if g.Cramped(NodeOf(m.To)) {
			return
		}
	case raftpb.MsgHeartbeat:
		// The follower checks that it has the entry, since its disk may be older than Raft believes.
		var err error
		if m.LogTerm, err = g.log.Term(m.Commit); err != nil {
			m.Commit = 0
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if s := g.election.support; g.supporting() && s.leader == m.To && s.term == m.Term {
			m.Support = s.epoch
		}
		if kind == raftpb.MsgHeartbeatResp {
			break
		}
		if g.nameIncarnations(m); len(g.unapplied()) > 0 {
			m.Descriptors = []*pb.Range{g.describeIncarnations()}
		}
	default:
	}
	g.post(m)
}

func (g *Group) post(m *pb.RangeMessage) {
	m.Range, m.From = g.desc.Id, g.id
	g.env.Send(m)
}
