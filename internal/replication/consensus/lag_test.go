package consensus

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// pass moves a group's time on by one heartbeat, in which its peers say that they lag.
func (g *Group) pass(lag time.Duration) {
	leases := g.env.Leases
	leases.Advance(g.now() + lease.Interval)
	for _, p := range leases.Peers() {
		leases.Receive(p, 1, &pb.Heartbeat{Sent: int64(g.now()), EchoBoot: leases.Incarnation(), Lag: int64(lag)})
	}
}

// A replica without a leader stands, pokes and fetches, and nobody answers.
func TestTimersAllowForTheMembersQueues(t *testing.T) {
	sentInAMinute := func(lag time.Duration) int {
		var wire []*pb.RangeMessage
		g := leaderless(t, 1, nil, 0, &wire)
		for range time.Minute / lease.Interval {
			g.pass(lag)
			for g.Tick(false); g.Advance(); {
			}
		}
		return len(wire)
	}
	// Each of the three goes to two members, once in each round trip of four seconds.
	if prompt, lagging := sentInAMinute(0), sentInAMinute(2*time.Second); prompt < 600 || lagging > 3*2*15 || lagging < 3*2*10 {
		t.Fatalf("it sent %d messages to members that keep up, and %d to members that lag", prompt, lagging)
	}
}

func TestMemberThatAQuorumCanDoWithoutDelaysNoTimer(t *testing.T) {
	g := leaderless(t, 1, nil, 0, new([]*pb.RangeMessage))
	g.pass(0)
	if g.otherOn(2).peer.Lag = 5 * time.Second; !g.overdue(g.now()) {
		t.Fatal("a timer waits for the one member that lags")
	}
	if g.otherOn(3).peer.Lag = time.Second; g.overdue(g.now()-time.Second) || !g.overdue(g.now()-2*time.Second) {
		t.Fatal("a timer does not wait for a round trip to the quicker member")
	}
}

func TestReplicaInTheQueueCostsNothing(t *testing.T) {
	var wire []*pb.RangeMessage
	g := leaderless(t, 1, nil, 0, &wire)
	for range lease.Quiet/lease.Interval + 5 {
		g.pass(0)
	}
	for range maxCampaigns {
		g.env.campaigns.standing = append(g.env.campaigns.standing, &Group{})
	}
	for range 50 {
		g.pass(0)
		if awake := g.Tick(false); awake || g.Advance() || len(wire) > 0 || !g.env.CandidatesWait() {
			t.Fatalf("awake: %t; it sent %v", awake, wire)
		}
	}
	g.env.CallCandidates()
	if g.Advance(); !g.Standing() || len(wire) != 2 || g.env.CandidatesWait() {
		t.Fatalf("once the others' campaigns had ended, it sent %v", wire)
	}
}

// A peer's next incarnation numbers its promises afresh.
func TestSupportEndsBeforeTheGroupHasNoticed(t *testing.T) {
	g := leaderless(t, 1, nil, 0, new([]*pb.RangeMessage))
	f, other := g.otherOn(2), g.otherOn(3)
	f.backed, f.backedAt = 7, g.env.peerChanges
	if g.env.PeerChanged(other.peer); f.epoch() != 7 {
		t.Fatal("another peer's change ended the support")
	}
	if g.env.PeerChanged(f.peer); f.epoch() != 0 {
		t.Fatal("the support outlived the promise")
	}
}
