package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const (
	// leaselessLimit is how long a leader that hears its followers goes without a lease before it
	// stands down, which sends its clients elsewhere.
	leaselessLimit = 400 * time.Millisecond
	// transferLimit is how long a leader that has given up its lease waits for its transferee.
	transferLimit = 400 * time.Millisecond
)

// follower is another member of the applied descriptor. The fields below peer are a leader's, for one term.
type follower struct {
	id    uint64
	voter bool
	peer  *lease.Peer

	// backed is the epoch of the promise under which it last supported this leader. Env.peerChanges was backedAt then.
	backed, backedAt uint64
	match            uint64 // the highest index that it has acknowledged
	// joined is the log's last index when that support began. No earlier incarnation of the follower had more.
	joined uint64
	// owed is the log's last index at the previous beat. A follower still short of it needs a probe.
	owed uint64
	// Until spared, what it was last sent may still be in its node's queues. Probes from thousands of ranges would keep it from ever catching up.
	spared time.Duration
	// answered is the turn in which it last answered a heartbeat.
	answered time.Duration
	// The leader had applied goal at goalAt. reachedAt is the goalAt of the last goal that the follower has reached.
	goal              uint64
	goalAt, reachedAt time.Duration
}

// tenure is the state of one term as leader.
type tenure struct {
	// leaseless is when the lease was first found missing, or 0.
	leaseless time.Duration
	// resigned is when the lease was given up for a transfer, or 0. It is never taken again in the term.
	resigned time.Duration
	nextBeat time.Duration
}

func (g *Group) setOthers(members []*pb.Member) {
	var others []*follower
	var voters []*lease.Peer
	voting := false
	for _, m := range members {
		if m.Node == g.env.Node {
			voting = !m.Learner
			continue
		}
		f := g.other(ID(m))
		if f == nil {
			f = &follower{id: ID(m), peer: g.env.Leases.Peer(m.Node)}
		}
		if f.voter = !m.Learner; f.voter {
			voters = append(voters, f.peer)
		}
		g.env.Leases.Share(f.peer, 1)
		others = append(others, f)
	}
	for _, f := range g.others {
		g.env.Leases.Share(f.peer, -1)
	}
	g.env.Leases.DropVoters(g.voters)
	g.others, g.voters = others, g.env.Leases.AddVoters(voters, voting)
}

func (g *Group) otherOn(node uint32) *follower {
	for _, f := range g.others {
		if NodeOf(f.id) == node {
			return f
		}
	}
	return nil
}

func (g *Group) other(id uint64) *follower {
	if f := g.otherOn(NodeOf(id)); f != nil && f.id == id {
		return f
	}
	return nil
}

func (g *Group) beginTenure() {
	g.tenure = tenure{}
	g.election.support, g.election.candidacies, g.election.likely = support{}, 0, 0
	for _, f := range g.others {
		f.backed, f.match, f.owed = 0, 0, 0
		f.goal, f.goalAt, f.reachedAt = 0, 0, 0
	}
	if g.env.Elections++; g.election.invited {
		g.env.Handovers++
	}
}

// Leading reports whether this replica is Raft's leader, with or without a lease.
func (g *Group) Leading() bool { return g.state == raft.StateLeader }

// Lease reports whether a quorum of the applied membership supports this leader, so that no other
// can exist. If so, every later leader will stamp above bound.
func (g *Group) Lease() (bound int64, ok bool) {
	if g.state != raft.StateLeader || g.tenure.resigned != 0 {
		return 0, false
	}
	bound = min(g.env.Leases.ClockBound(), reached(g.desc, func(node uint32) int64 {
		if node == g.env.Node {
			return math.MaxInt64
		}
		f := g.otherOn(node)
		return f.peer.Backs(f.epoch())
	}))
	return bound, bound > 0
}

// Announce sends every follower a heartbeat, and with it the commit index.
func (g *Group) Announce() {
	if g.Leading() {
		g.raw.sendHeartbeats()
	}
}

func (g *Group) tickLeader() (awake bool) {
	t, now := &g.tenure, g.now()
	_, leased := g.Lease()
	switch {
	case leased:
		t.leaseless = 0
	case t.resigned != 0 && g.overdue(t.resigned+transferLimit):
		g.standDown("the transferee did not take over")
		return true
	case g.alone() && g.env.Leases.Recovering() == 0:
		// The followers' promises run out about now, so the clients are better off with them.
		g.standDown("no quorum is heard from")
		return true
	case t.leaseless == 0:
		t.leaseless = now
	case g.overdue(t.leaseless + leaselessLimit):
		g.standDown("no quorum supports the lease")
		return true
	}

	last, _ := g.log.LastIndex()
	due, beat := g.overdue(t.nextBeat), false
	for _, f := range g.others {
		if !f.peer.Holds() {
			continue // NoticePeers wakes the group when it is back
		}
		unsupported, fed := f.peer.Backs(f.epoch()) == 0, !g.Cramped(f.peer.Node) // RoomChanged wakes the group too
		awake = awake || unsupported || fed && f.match < last
		if due && (!leased || now >= f.spared || f.peer.Lag <= lease.Interval) {
			beat = beat || unsupported || fed && f.match < f.owed
			f.owed, f.spared = last, now+f.peer.Lag
		}
	}
	if due {
		t.nextBeat = now + lease.Interval
	}
	if beat {
		g.Announce()
		g.owner.Wake()
	}
	return awake || !leased
}

// standDown ends the term and stands again, which also releases the followers from their support.
func (g *Group) standDown(why string) {
	g.env.Logger.Debug("standing down", "range", g.desc.Id, "term", g.term, "why", why)
	g.raiseTerm(g.term + 1)
	g.election.next = g.now()
	g.standInTurn()
	g.owner.Wake()
}

// Supported reports whether the member on a node supports this leader and has all that it has applied,
// but for the last few entries, or those of the last few round trips.
func (g *Group) Supported(node uint32) bool {
	const nearly = 16
	f := g.otherOn(node)
	if f == nil || f.peer.Backs(f.epoch()) == 0 || f.match == 0 {
		return false
	}
	return f.match+nearly >= g.applied || f.reachedAt != 0 && g.now()-f.reachedAt <= 3*f.peer.RoundTrip
}

// Behind returns the voters that have not shown this leader, in their present incarnations, that they have all that they ever had.
func (g *Group) Behind() (nodes []uint32) {
	for _, f := range g.others {
		if f.voter && (f.peer.Backs(f.epoch()) == 0 || f.match < f.joined) {
			nodes = append(nodes, f.peer.Node)
		}
	}
	return nodes
}

// LearnerSilent reports whether the leader is out of touch with a learner.
func (g *Group) LearnerSilent() bool {
	return slices.ContainsFunc(g.others, func(f *follower) bool { return !f.voter && !f.peer.InTouch(g.now()) })
}

// CaughtUp reports whether the member on a node has the whole log.
func (g *Group) CaughtUp(node uint32) bool {
	last, _ := g.log.LastIndex()
	return g.Supported(node) && g.otherOn(node).match == last
}

// Progress returns how far a member's log is known to match this leader's, and how far that goes.
func (g *Group) Progress(member uint64) (match, last uint64) {
	if f := g.other(member); f != nil && g.Leading() {
		match = f.match
	}
	last, _ = g.log.LastIndex()
	return match, last
}

// Transfer gives up the lease and hands over to the voter on a node.
func (g *Group) Transfer(node uint32) {
	g.tenure.resigned = g.now()
	g.owner.Republish()
	g.raw.transferTo(g.otherOn(node).id)
	g.owner.Wake()
}

// SnapshotSent tells Raft how a snapshot asked for by SendSnapshot ended. If ok, the member has applied index.
func (g *Group) SnapshotSent(to, index uint64, ok bool) {
	if !g.Leading() {
		return
	}
	if g.raw.snapshotEnded(to, index, ok); ok {
		if f := g.other(to); f != nil {
			f.match = max(f.match, index)
		}
		g.Announce()
	}
	g.owner.Wake()
}
