package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const (
	// stagger separates the first campaigns of a range's followers.
	stagger = 50 * time.Millisecond
	// retryCampaign is the pause after a pre-vote that came to nothing.
	retryCampaign = 150 * time.Millisecond
	// longestVote bounds what slow disks add to a candidacy.
	longestVote = 1500 * time.Millisecond
	// pokeAfter is how long a follower that hears nothing of its range waits before it asks.
	pokeAfter = time.Second
	// A leader that has been silent for suspectAfter has missed a heartbeat. If it has no successor by electedWithin, none is near.
	suspectAfter, electedWithin = lease.Interval * 5 / 4, 3 * time.Second
	// transferContext is how Raft marks the votes that a departing leader has asked for.
	transferContext = "CampaignTransfer"
)

// support is a follower's word that it will not vote against a leader while a promise lasts.
// It is kept apart from Raft's idea of the leader, which a late message can clear.
type support struct {
	leader, term uint64
	peer         *lease.Peer
	epoch        uint64
}

type election struct {
	support support
	// last is the node that it last took for the leader, or nil. Unlike the support, that outlasts a promise.
	last *lease.Peer
	// heard is when the leader last spoke of this range, or was last poked.
	heard time.Duration
	// next is when to stand; began is when this replica last did.
	next, began time.Duration
	// candidacies counts real votes called since there was last a leader.
	candidacies int
	// likely is the member last voted for, a hint for clients until it has spoken as leader.
	likely uint64
	// invited says that this replica last stood because its leader asked it to.
	invited bool
	// queued says that it has a place in the node's queue for elections, which it may no longer want.
	queued     bool
	precedence precedence
}

func (g *Group) supporting() bool {
	s := g.election.support
	return s.epoch != 0 && s.peer.Given() == s.epoch
}

// back supports the current leader, if there is a promise to do it under.
func (g *Group) back(peer *lease.Peer) {
	e := &g.election
	e.last, e.heard, e.candidacies, e.likely = peer, g.now(), 0, 0
	was := g.supporting()
	e.support = support{leader: g.lead, term: g.term, peer: peer, epoch: peer.Given()}
	e.precedence.over = e.precedence.over || g.supporting()
	if was && !g.supporting() {
		g.scheduleElection(g.lead)
	}
}

// withdraw ends the support of a leader that no longer relies on it.
func (g *Group) withdraw() {
	leader := g.election.support.leader
	g.election.support = support{}
	g.scheduleElection(leader)
}

// Leader returns the node most likely to lead, or 0.
func (g *Group) Leader() uint32 {
	switch {
	case g.state == raft.StateLeader:
		return g.env.Node
	case g.supporting():
		return NodeOf(g.election.support.leader)
	default:
		return NodeOf(g.election.likely)
	}
}

// Led reports whether this replica leads or supports a leader.
func (g *Group) Led() bool { return g.state == raft.StateLeader || g.supporting() }

// Standing reports whether this replica has only just stood, and so may be about to lead.
func (g *Group) Standing() bool {
	campaigning := g.state == raft.StateCandidate || g.state == raft.StatePreCandidate
	return campaigning && !g.overdue(g.election.began+stagger) && !g.alone()
}

// ExpectsElection reports whether the last leader has just fallen silent, and the other voters are enough to replace it.
func (g *Group) ExpectsElection() bool {
	leader := g.election.last
	if leader == nil {
		return false
	}
	silence := g.now() - leader.Heard()
	return silence > suspectAfter && silence < electedWithin && !g.alone()
}

// alone reports whether so many voters are silent that the rest make no quorum.
func (g *Group) alone() bool {
	return !QuorumOf(g.desc, func(node uint32) bool { return node == g.env.Node || !g.otherOn(node).peer.Silent(g.now()) })
}

// Indispensable reports whether so many voters are silent that the rest make no quorum without this replica.
func (g *Group) Indispensable() bool {
	return !QuorumOf(g.desc, func(node uint32) bool { return node != g.env.Node && !g.otherOn(node).peer.Silent(g.now()) })
}

// scheduleElection sets the first campaign. Members stand in turn, starting after the one that led.
func (g *Group) scheduleElection(led uint64) {
	members := g.desc.Members
	at := func(id uint64) int { return slices.IndexFunc(members, func(m *pb.Member) bool { return ID(m) == id }) }
	turn := (at(g.id) - at(led) - 1 + len(members)) % len(members)
	wait := max(lease.Quiet-g.env.Leases.Uptime(), g.env.Leases.Recovering()) + time.Duration(turn)*stagger + g.jitter(stagger/5)
	if g.env.Reluctant || g.env.Room != pb.Room_AMPLE {
		wait += 2 * retryCampaign
	}
	g.election.next = g.now() + wait
}

// awaitVotes allows a candidacy the time for two syncs, since a vote waits for the one before it.
// It allows longer each time, in case that is not enough.
func (g *Group) awaitVotes() {
	e := &g.election
	e.next = g.now() + min(2*g.env.SlowestSync, longestVote) + g.jitter(2*retryCampaign<<min(e.candidacies, 3))
	e.candidacies++
}

func (g *Group) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(g.env.Random()%uint64(d))
}

func (g *Group) tickFollower(covered bool) (awake bool) {
	e := &g.election
	supporting := g.supporting()
	if supporting && covered {
		e.heard = g.now()
		return false
	}
	if g.wantsToStand() {
		if g.standInTurn(); e.queued {
			return false
		}
	}
	if g.dueToAsk(e.heard + pokeAfter) {
		e.heard = g.now()
		if supporting {
			g.PokeLeader()
			return true
		}
		for _, f := range g.others {
			if !f.peer.Silent(g.now()) { // or they would all be ahead of the first heartbeats once it is back
				g.post(&pb.RangeMessage{Kind: pb.RangeMessage_POKE, To: f.id})
			}
		}
	}
	return true
}

// PokeLeader asks the leader that this replica supports, if any, to speak of the range.
func (g *Group) PokeLeader() {
	if s := g.election.support; g.supporting() {
		g.post(&pb.RangeMessage{Kind: pb.RangeMessage_POKE, To: s.leader, Term: s.term})
	}
}

func (g *Group) hearPoke(m *pb.RangeMessage) {
	switch {
	case g.state == raft.StateLeader:
		g.owner.Republish()
		g.Announce()
	case m.Term != 0:
		g.post(&pb.RangeMessage{Kind: pb.RangeMessage_RESIGNED, To: m.From, Term: m.Term})
	}
}

// Stand campaigns now, if this replica may.
func (g *Group) Stand() {
	if g.supporting() || !g.mayStand() {
		return
	}
	e := &g.election
	e.precedence.over = true
	e.began, e.next, e.likely, e.invited = g.now(), g.now()+g.jitter(retryCampaign), 0, false
	_ = g.raw.Campaign()
	g.observe()
	g.owner.Wake()
}

// wantsToStand is false for a replica that is out of touch with a quorum, or a node that was cut off would campaign in all its ranges without pause.
func (g *Group) wantsToStand() bool {
	return !g.Led() && g.overdue(g.election.next) && g.mayStand() && !g.alone() && !g.givesWay()
}

func (g *Group) mayStand() bool {
	return !g.desc.Member(g.env.Node).Learner && g.mayElect(lastOf(g.log)) && !g.leaving()
}

// mayElect reports whether a restart leaves this replica free to choose a candidate whose log ends at last.
func (g *Group) mayElect(last position) bool {
	return g.resync.admitted && g.env.Leases.Uptime() >= lease.Quiet && !last.before(g.floor())
}

// mayVote decides whether Raft is to see a request for a vote or a pre-vote.
func (g *Group) mayVote(m *pb.RangeMessage) bool {
	binding := raftpb.MessageType(m.Type) == raftpb.MsgVote
	if _, leased := g.Lease(); leased {
		return false
	}
	if s := g.election.support; g.supporting() {
		// A leader that stands again, or that handed over, has given up its lease in that term.
		resigned := m.From == s.leader && m.Term > s.term
		handedOver := string(m.Context) == transferContext && m.Term == s.term+1
		if !resigned && !handedOver {
			return false
		}
		g.withdraw()
	}
	last := position{m.LogTerm, m.Index}
	if !g.mayElect(last) || binding && m.Term <= g.resync.term {
		return false
	}
	if m.Term > g.term && !last.before(lastOf(g.log)) {
		// Give the candidate time to win. Of two that stand together, the lower id goes on.
		if binding {
			g.election.likely = m.From
			g.awaitVotes()
		} else if g.Standing() && g.state == raft.StatePreCandidate && g.id < m.From && last == lastOf(g.log) {
			return false
		} else {
			g.election.next = max(g.election.next, g.now()+g.jitter(retryCampaign))
		}
	} else if m.Term > g.term && !binding && g.state == raft.StateFollower {
		// It was the candidate's turn first, but it lacks entries. A leader that dies under load leaves many such.
		g.Stand()
	}
	return true
}

// Defer leaves the first election of a new range to the leader of the range that it split from.
func (g *Group) Defer() {
	g.election.next += 2 * retryCampaign
	g.election.precedence.over = true
}
