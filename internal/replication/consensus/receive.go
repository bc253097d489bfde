package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Receive takes a message from the newest incarnation of a peer.
func (g *Group) Receive(peer *lease.Peer, m *pb.RangeMessage) {
	if g.raw == nil {
		return
	}
	g.NoticePeers()
	if len(m.Descriptors) > 0 && Excludes(m.Descriptors[0], g.id) {
		g.owner.Removed(m.Descriptors[0])
		return
	}
	if g.outgrown(m) {
		g.owner.Outgrown()
		return
	}
	if len(m.Descriptors) > 0 && !g.hearIncarnations(m.Descriptors[0]) {
		return // it will be repeated
	}
	g.owner.Wake()
	switch {
	case m.Kind == pb.RangeMessage_RESYNC:
		g.hearResync(peer, m)
	case m.Kind == pb.RangeMessage_WITNESS:
		g.hearAnswer(peer.Node, m)
	case m.Kind == pb.RangeMessage_REMOVED:
	case m.Kind == pb.RangeMessage_RESIGNED: // even from a leader that has since been removed
		if s := g.election.support; s.leader == m.From && s.term == m.Term {
			g.withdraw()
		}
	case Excludes(g.desc, m.From):
		g.post(&pb.RangeMessage{Kind: pb.RangeMessage_REMOVED, To: m.From, Descriptors: []*pb.Range{g.desc}})
	case m.Kind == pb.RangeMessage_FETCH: // addressed, like a RESYNC, to whichever replica the node has
		g.hearFetch(m)
	case m.To != g.id:
		// For a later member, the reply draws a snapshot that replaces this outdated one. An earlier member may have led, and a
		// follower that missed its removal would support it for as long as this node runs.
		if reply := Missing(m); reply != nil && (m.To > g.id || reply.Kind == pb.RangeMessage_RESIGNED) {
			g.env.Send(reply)
		}
	case m.Kind == pb.RangeMessage_MISSING:
		// A member without the range cannot vote, so with no leader to send it one there might never be a leader.
		if !g.supporting() && g.other(m.From) != nil {
			g.owner.SendSnapshot(m.From)
		}
	case m.Kind == pb.RangeMessage_POKE:
		g.hearPoke(m)
	case m.Kind == pb.RangeMessage_RELAY:
		g.relay.received = m
	case g.resync.admitted:
		g.receiveRaft(peer, m)
	case !slices.Contains(g.resync.callers, peer.Node):
		g.resync.callers = append(g.resync.callers, peer.Node)
	}
}

// Missing returns the answer to a message for a replica that the node does not have, or nil.
func Missing(m *pb.RangeMessage) *pb.RangeMessage {
	reply := &pb.RangeMessage{Range: m.Range, From: m.To, To: m.From, Term: m.Term}
	switch kind := raftpb.MessageType(m.Type); {
	case m.Kind == pb.RangeMessage_POKE && m.Term != 0:
		reply.Kind = pb.RangeMessage_RESIGNED
	case m.Kind == pb.RangeMessage_POKE, m.Kind == pb.RangeMessage_RAFT && (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat):
		reply.Kind = pb.RangeMessage_MISSING
	default:
		return nil
	}
	return reply
}

func (g *Group) receiveRaft(peer *lease.Peer, m *pb.RangeMessage) {
	kind := raftpb.MessageType(m.Type)
	switch kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.hearLeader(peer, m)
		return
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.hearFollower(peer, m)
		return
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !g.mayVote(m) {
			return
		}
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
	case raftpb.MsgTimeoutNow:
		if m.Term != g.term || m.From != g.lead || !g.mayStand() {
			return
		}
		g.election.support, g.election.began, g.election.invited = support{}, g.now(), true
	default:
		return
	}
	g.raw.step(m)
	g.observe()
}

func (g *Group) hearLeader(peer *lease.Peer, m *pb.RangeMessage) {
	if raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat {
		commit := position{m.LogTerm, m.Commit}
		if m.Term >= g.term && !g.has(commit) {
			// This replica acknowledged that entry once, so its disk has gone back.
			g.post(&pb.RangeMessage{To: m.From, Type: uint32(raftpb.MsgHeartbeatResp), Term: m.Term, Reject: true})
			return
		}
		g.Committed(commit.index, commit.term)
	}
	g.raw.step(m)
	if m.Term != g.term || m.From != g.lead {
		g.observe()
	}
	if m.Term == g.term && m.From == g.lead {
		g.back(peer)
	}
}

func (g *Group) hearFollower(peer *lease.Peer, m *pb.RangeMessage) {
	if m.Term > g.term {
		g.raiseTerm(m.Term)
		return
	}
	f := g.other(m.From)
	if m.Term < g.term || g.state != raft.StateLeader || f == nil || !peer.Holds() {
		return
	}
	heartbeat := raftpb.MessageType(m.Type) == raftpb.MsgHeartbeatResp
	if heartbeat && m.Reject {
		// Raft never lowers what it believes a follower has, except in a new term.
		g.standDown("a follower came back with an old disk")
		return
	}
	if m.Support > f.epoch() {
		f.backed, f.backedAt = m.Support, g.env.peerChanges
		f.joined, _ = g.log.LastIndex()
		g.owner.Republish()
	}
	if m.Reject && m.Index <= f.match {
		// It is late, or from an old disk, which the next heartbeat will show. Raft would answer with the same append, without end.
		return
	}
	if heartbeat {
		if g.Cramped(peer.Node) {
			return // Raft would read the entries that it lacks, only for send to drop them
		}
		if f.answered == g.now() {
			return // answers come in a burst after a delay, and for each Raft would read and send the same entries
		}
		f.answered = g.now()
	}
	if !heartbeat && !m.Reject {
		if f.match = max(f.match, m.Index); f.match >= f.goal {
			f.goal, f.goalAt, f.reachedAt = g.applied, g.now(), f.goalAt
		}
	}
	g.raw.step(m)
}
