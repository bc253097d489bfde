package lease

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func (s *side) packet() *pb.Packet {
	p := &pb.Packet{Boot: s.table.boot}
	s.table.Stamp(s.peer, p)
	return p
}

// carry passes a packet without a heartbeat from one side to the other.
func carry(from, to *side) { to.table.Hear(to.peer, from.packet()) }

func TestOnlyAnEchoOfALaterTurnConfirms(t *testing.T) {
	leader, follower := connected(t)
	epoch := follower.peer.Given()
	carry(leader, follower)
	early := follower.packet()

	leader.pass(0)
	arrived := leader.table.Turn()
	if leader.table.Hear(leader.peer, early); leader.peer.Echoed(epoch) >= arrived {
		t.Fatal("a packet that was already on its way confirms the turn")
	}
	carry(leader, follower)
	follower.pass(0)
	carry(follower, leader)
	if leader.table.Hear(leader.peer, early); leader.peer.Echoed(epoch) != arrived {
		t.Fatalf("echoed %d of %d", leader.peer.Echoed(epoch), arrived)
	}
}

func TestEchoAfterALapseConfirmsNothing(t *testing.T) {
	leader, follower := connected(t)
	epoch := follower.peer.Given()
	follower.pass(2 * Duration) // but not for the leader
	leader.pass(0)
	carry(leader, follower)
	if carry(follower, leader); leader.peer.Backs(epoch) == 0 || leader.peer.Echoed(epoch) != 0 {
		t.Fatalf("the leader has the bound %d and the echo %d", leader.peer.Backs(epoch), leader.peer.Echoed(epoch))
	}
}

func TestEchoOfAnotherIncarnationConfirmsNothing(t *testing.T) {
	leader, follower := connected(t)
	carry(leader, follower)
	p := follower.packet()
	p.EchoBoot++
	if leader.table.Hear(leader.peer, p); leader.peer.Echoed(p.Epoch) != 0 {
		t.Fatal("confirmed")
	}
}

func TestUnansweredPingMakesAPeerLate(t *testing.T) {
	leader, follower := connected(t)
	if leader.table.Ping(leader.peer); !leader.packet().Ping {
		t.Fatal("the packet is no ping")
	}
	carry(leader, follower)
	leader.pass(time.Millisecond)
	carry(follower, leader)
	leader.table.Ping(leader.peer)
	for waited := time.Millisecond; waited < 10*time.Millisecond; waited += time.Millisecond {
		leader.pass(time.Millisecond)
		if _, late := leader.peer.EchoTime(leader.mono); late != (waited > 2*time.Millisecond+leastPatience) {
			t.Fatalf("after %v, late is %v", waited, late)
		}
	}
}
