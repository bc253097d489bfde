package consensus

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// passBehind moves a group's time on by one heartbeat, whose round trip has waited in a queue.
func (g *Group) passBehind(queue time.Duration) {
	leases := g.env.Leases
	leases.Advance(g.now() + lease.Interval)
	for _, p := range leases.Peers() {
		pace := &pb.Pace{Returned: int64(g.now() - time.Millisecond - queue)}
		leases.Receive(p, 1, &pb.Heartbeat{Sent: int64(g.now()), EchoBoot: leases.Incarnation(), Pace: pace})
	}
}

func TestReplicaWithoutALeaderSendsLittleIntoAQueue(t *testing.T) {
	sentInAMinute := func(pass func(*Group)) int {
		var wire []*pb.RangeMessage
		g := leaderless(t, 1, nil, 0, &wire)
		g.passBehind(0)
		for range time.Minute / lease.Interval {
			pass(g)
			for g.Tick(false); g.Advance(); {
			}
		}
		return len(wire)
	}
	prompt := sentInAMinute(func(g *Group) { g.passBehind(0) })
	queued := sentInAMinute(func(g *Group) { g.passBehind(500 * time.Millisecond) })
	cut := sentInAMinute(func(g *Group) { g.env.Leases.Advance(g.now() + lease.Interval) })
	if prompt < 600 || queued > prompt/4 || queued < 60 || cut > 10 {
		t.Fatalf("it sent %d messages on a sound network, %d into a queue, and %d to silent members", prompt, queued, cut)
	}
}

func TestFewerReplicasStandBehindAQueue(t *testing.T) {
	g := leaderless(t, 1, nil, 0, new([]*pb.RangeMessage))
	want := func(when string, least, most int) {
		t.Helper()
		g.env.CallCandidates()
		if places := maxCampaigns - g.env.campaigns.withheld; places < least || places > most {
			t.Errorf("%s, %d may stand", when, places)
		}
	}
	g.passBehind(0)
	want("on a sound network", maxCampaigns, maxCampaigns)
	g.passBehind(200 * time.Millisecond)
	want("behind a queue", 32, 128)
	g.passBehind(time.Minute)
	want("behind a very long one", 1, 16)
	g.passBehind(0)
	want("once it has drained", maxCampaigns, maxCampaigns)
	g.env.Leases.Advance(g.now() + time.Minute)
	g.pass(0)
	want("before the first round trip after an outage", 1, 32)
	for range 5 * time.Minute / lease.Interval {
		g.passBehind(200 * time.Millisecond)
	}
	want("on a path that has grown longer", maxCampaigns, maxCampaigns)
}
