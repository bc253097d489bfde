// Package consensus is one replica's place in its Raft group: the log, elections, the lease and
// recovery after a restart. It knows nothing of what the entries mean, and has no clock, task or
// I/O of its own.
//
// Raft has no timers of its own here. A follower that supports a leader under a live promise
// (package lease) needs no timer, and a leader whose followers are all caught up has nothing to
// say, so an idle group is not ticked at all.
package consensus

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// Env is what some of a node's groups share. They run on one core at a time, perhaps beside those of another Env.
type Env struct {
	Node   uint32
	Leases *lease.Table
	Logger *slog.Logger
	Random func() uint64
	// Send queues a message for the node in its To.
	Send func(*pb.RangeMessage)
	// AfterSync runs f once everything appended to the log so far is durable.
	AfterSync func(f func())
	// Others returns the other nodes that this one knows of, and whether the cluster may have more than its disk has heard of.
	Others func() (nodes []uint32, mayHaveGrown bool)
	*NodeState
	// Elections counts the elections won, and Handovers those of them that a leader asked for.
	Elections, Handovers uint64

	campaigns campaigns
}

// NodeState is the condition of the whole node. The store sets it, and groups only read it.
type NodeState struct {
	// Trust is an operator's word for this incarnation of the node, or nil: see resync.go.
	Trust *pb.Trust
	// TrustedAt is when that was last given.
	TrustedAt time.Duration
	// Room is what this node's disk can take.
	Room pb.Room
	// Reluctant says that this node ails or is about to stop. Its replicas are then slow to stand for election.
	Reluctant bool
	// SlowestSync is how long a vote may take to reach a disk, here or on a neighbour.
	SlowestSync time.Duration
	// Lag is how long the groups' work waits on this node.
	Lag time.Duration

	// peerChanges counts the calls of PeerChanged.
	peerChanges uint64
}

// Owner is the state machine above a group.
type Owner interface {
	// Apply takes the next committed entry. For a change of members, data is what was proposed with it.
	Apply(index, term uint64, data []byte)
	// PutsOff reports whether a follower should wait with that entry. The owner must then wake the group once it need not.
	PutsOff(data []byte) bool
	// Wake asks for Advance and then Tick to be called.
	Wake()
	// Republish says that the lease or the set of followers may have changed.
	Republish()
	// SendSnapshot asks for a copy of the replica to be sent to a member, then for SnapshotSent.
	SendSnapshot(to uint64)
	// Removed says that a newer descriptor leaves this replica out.
	Removed(by *pb.Range)
	// Outgrown says that this replica takes itself for the only voter of a range that has others.
	Outgrown()
}

// Group is one member of one Raft group.
type Group struct {
	env   *Env
	owner Owner
	id    uint64
	desc  *pb.Range // as applied
	log   *raftlog.Group
	// raw is nil while the group is stopped.
	raw *raftNode
	// onSync is raw's syncHandler.
	onSync func()

	applied uint64
	// state, term and lead mirror Raft's.
	state raft.StateType
	term  uint64
	lead  uint64
	// committed is an entry that the leader has said is committed, to act on once the log has it.
	committed position
	// noticed is Env.peerChanges as of the last NoticePeers.
	noticed uint64

	others   []*follower
	voters   *lease.Voters
	changes  LoggedChanges
	resync   resync
	stuck    stuck
	relay    relay
	election election
	tenure   tenure
}

// position names a log entry. Later positions are more up to date.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// New returns a member's group, stopped.
func New(env *Env, owner Owner, member *pb.Member, token RestartToken) *Group {
	g := &Group{env: env, owner: owner, id: ID(member)}
	g.Resync(token)
	g.resync.admitted = member.Born == env.Leases.Incarnation()
	return g
}

// Start runs the group from a state machine's position: at first, and again after a snapshot.
func (g *Group) Start(log *raftlog.Group, desc *pb.Range, applied uint64) {
	g.log, g.applied = log, applied
	g.raw = newRaftNode(g.id, desc, log, &g.changes, applied)
	g.onSync = g.syncHandler(g.raw)
	g.SetRange(desc)
	g.observe()
	g.scheduleElection(0)
	g.owner.Wake()
}

// Stop silences the group, for good or until the next Start. Its support and its resync stand.
func (g *Group) Stop() {
	g.raw, g.state, g.lead = nil, raft.StateFollower, 0
	g.setOthers(nil)
}

// SetRange takes a newly applied descriptor.
func (g *Group) SetRange(desc *pb.Range) {
	g.desc = desc
	g.setOthers(desc.Members)
	g.hearIncarnations(desc)
	if g.raw != nil {
		g.raw.setRange(desc)
	}
}

// ID returns this member's Raft id.
func (g *Group) ID() uint64 { return g.id }

// Term returns the current term.
func (g *Group) Term() uint64 { return g.term }

// Log returns the group's log.
func (g *Group) Log() *raftlog.Group { return g.log }

func (g *Group) now() time.Duration { return g.env.Leases.Now() }

// Tick does what is due, and reports whether the group needs more ticks. covered says that the
// range is in its leader's closed set, which shows that the leader has not forgotten this replica.
func (g *Group) Tick(covered bool) (awake bool) {
	if g.raw == nil {
		return false
	}
	g.NoticePeers()
	g.saveOwnCommit()
	awake = g.tickResync()
	g.tickRelay()
	switch {
	case !g.resync.admitted:
		return true
	case g.state == raft.StateLeader:
		return g.tickLeader() || awake
	default:
		return g.tickFollower(covered) || awake
	}
}

// Propose appends an entry to the leader's log.
func (g *Group) Propose(data []byte) error { return g.raw.propose(raftpb.EntryNormal, data) }

// observe copies Raft's state after a step that may have changed it.
func (g *Group) observe() {
	led := g.state == raft.StateLeader
	sameTerm := g.raw.Term == g.term
	stood := g.state == raft.StateCandidate && sameTerm
	g.state, g.term, g.lead = g.raw.role, g.raw.Term, g.raw.lead
	g.concede()
	switch leads := g.state == raft.StateLeader; {
	case leads && (!led || !sameTerm):
		g.beginTenure()
	case led && !leads:
		g.owner.Republish()
		if g.election.likely == 0 { // or else it has just voted for its transferee, and is giving it time to win
			g.scheduleElection(0)
		}
	case g.state == raft.StateCandidate && !stood:
		g.awaitVotes()
	}
}

// raiseTerm makes Raft a follower of nobody in a later term.
func (g *Group) raiseTerm(term uint64) {
	if term > g.term {
		g.raw.follow(term, 0)
		g.observe()
	}
}
