package lease

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// snapshot returns what takes a side back to where it is now.
func (s *side) snapshot() (revert func()) {
	mono, table, peer := s.mono, *s.table, *s.peer
	return func() { s.mono, *s.table, *s.peer = mono, table, peer }
}

func TestNeighbourHasHeardALaterTurn(t *testing.T) {
	a, b := connected(t)
	revert := a.snapshot()
	a.pass(time.Millisecond)
	carry(a, b)
	if evidence := a.table.Reverted(a.peer, b.packet()); evidence != "" {
		t.Fatal(evidence)
	}
	revert()
	if evidence := a.table.Reverted(a.peer, b.packet()); !strings.Contains(evidence, "later messages") {
		t.Fatalf("the evidence is %q", evidence)
	}
}

func TestClockHasLostTimeAgainstAPausedNeighbour(t *testing.T) {
	a, b := connected(t)
	revert := a.snapshot()
	a.pass(2 * time.Second)
	b.pass(2 * time.Second)
	if evidence := a.table.Reverted(a.peer, b.packet()); evidence != "" {
		t.Fatal(evidence)
	}
	revert()
	if evidence := a.table.Reverted(a.peer, b.packet()); !strings.Contains(evidence, "has lost") {
		t.Fatalf("the evidence is %q", evidence)
	}
	if a.table.NewIncarnation(9); a.table.Reverted(a.peer, b.packet()) != "" {
		t.Fatal("the same evidence ends the next incarnation too")
	}
}

func TestDriftAndDelayAreNoEvidence(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		a, b := connected(t)
		rate := rapid.SampledFrom([]float64{0.95, 1, 1.05}).Draw(rt, "rate")
		var toA []*pb.Packet
		var toB []*pb.Heartbeat
		for range 60 {
			d := rapid.SampledFrom([]time.Duration{0, Interval, 5 * time.Second, time.Hour}).Draw(rt, "time")
			a.pass(d)
			b.pass(time.Duration(float64(d) * rate))
			p := b.packet()
			p.Heartbeat = b.beat()
			toA, toB = append(toA, p), append(toB, a.beat())
			b.hear(a, rapid.SampledFrom(toB).Draw(rt, "to b"))
			p = rapid.SampledFrom(toA).Draw(rt, "to a")
			if evidence := a.table.Reverted(a.peer, p); evidence != "" {
				rt.Fatal(evidence)
			}
			a.hear(b, p.Heartbeat)
		}
	})
}

func TestRevertedLeadersPacketsAreLate(t *testing.T) {
	leader, follower := connected(t)
	revert := leader.snapshot()
	if follower.table.Late(follower.peer, leader.packet()) {
		t.Fatal("a prompt packet is late")
	}
	follower.pass(2 * time.Second)
	revert()
	for range 3 {
		if !follower.table.Late(follower.peer, leader.packet()) {
			t.Fatal("not late")
		}
		leader.pass(Interval)
		follower.pass(Interval)
	}
}

func TestSlowerNetworkIsLateForOneRoundTrip(t *testing.T) {
	leader, follower := connected(t)
	slowly := func() (late bool) {
		p := leader.packet()
		leader.pass(time.Second)
		follower.pass(time.Second)
		return follower.table.Late(follower.peer, p)
	}
	if follower.table.Late(follower.peer, leader.packet()); !slowly() {
		t.Fatal("not late")
	}
	carry(follower, leader)
	for range 2 {
		if slowly() {
			t.Fatal("still late, though the leader has heard its follower since")
		}
	}
}

func TestNewIncarnationKeepsItsBoundsWithoutMovingTheClock(t *testing.T) {
	a, _ := connected(t)
	bound := a.peer.given.bound
	if a.table.NewIncarnation(9); a.clock.Now() >= bound {
		t.Fatal("the clock has jumped")
	}
	a.table.owed += Longest.Microseconds() // as if physical time were far slower than it can be
	if a.pass(Quiet); a.clock.Now() < bound+Longest.Microseconds() {
		t.Fatal("the node may vote, with its clock below a bound")
	}
}
