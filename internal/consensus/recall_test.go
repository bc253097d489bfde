package consensus

import (
	"testing"

	"github.com/ebbkv/ebb/internal/pb"
)

// Node 1 restarts knowing that node 3 is lost, and hears only later that node 3 has been replaced everywhere.
func TestRecallIsTakenUpAgainIfItsMembershipWasOutOfDate(t *testing.T) {
	var wire []*pb.RangeMessage
	g, vacated := leaderless(t, 1, terms{2}, 0, &wire), false
	g.recall.done = false
	g.env.Lost = func(node uint32) bool { return node == 3 }
	g.env.Vacated = func(node uint32) bool { return node == 3 && vacated }
	g.Tick(false)
	answer := Witness(wire[0], g.log, g.desc, 1)
	g.deliver(answer)
	if g.Tick(false); g.Awaits() != nil {
		t.Fatalf("with node 3 excused, it still waits for %v", g.Awaits())
	}
	vacated = true
	g.Tick(false)
	if g.deliver(answer); g.recall.done {
		t.Error("it trusts a membership with a node that has left every range")
	}
}
