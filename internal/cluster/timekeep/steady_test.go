package timekeep

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestRoundsAreNotSteadyWhileOneIsLate(t *testing.T) {
	n := newNetwork(t, 8, sixKeepers())
	n.round(8)
	n.hold = func(l letter) bool { return l.Kind == pb.RoundMessage_ANSWER }
	n.begin(8, waiter{})
	steadyAfter := func(pause time.Duration) bool {
		n.sleep(pause)
		return n.nodes[8].Steady()
	}
	if out, late := steadyAfter(leastPatience/2), steadyAfter(leastPatience); !out || late {
		t.Fatalf("steady while a round is out: %v, and once it is late: %v", out, late)
	}
}
