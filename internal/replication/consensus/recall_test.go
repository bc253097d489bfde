package consensus

import (
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// restarted returns node 1's replica of a range on nodes 1 to 3, in a cluster of that many nodes, and a way to answer it.
func restarted(t *testing.T, nodes uint32, lost ...uint32) (g *Group, answer func(from, highest uint32, desc *pb.Range)) {
	g = leaderless(t, 1, terms{2}, 0, new([]*pb.RangeMessage))
	g.desc.Generation, g.desc.Members[0].Since = 1, 1 // as a founder has, or an empty descriptor would exclude it
	g.id, g.recall.done = ID(g.desc.Members[0]), false
	g.env.Lost = func(node uint32) bool { return slices.Contains(lost, node) }
	g.env.HighestNode = func() uint32 { return nodes }
	return g, func(from, highest uint32, desc *pb.Range) {
		env := Env{HighestNode: func() uint32 { return highest }}
		g.deliver(env.Witness(&pb.RangeMessage{From: g.id, To: uint64(from), Nonce: g.recall.nonce}, nil, desc, 0))
	}
}

func wantAwaits(t *testing.T, g *Group, nodes ...uint32) {
	t.Helper()
	if got := g.Awaits(); !slices.Equal(got, nodes) {
		t.Fatalf("it waits for %v, want %v", got, nodes)
	}
}

func TestNobodyIsCanvassedWithoutALoss(t *testing.T) {
	g, answer := restarted(t, 9, 7)
	answer(2, 9, g.desc)
	wantAwaits(t, g, 3)
	answer(3, 9, nil)
	wantAwaits(t, g)
}

func TestLostVoterIsExcusedOnceEveryNodeHasAnswered(t *testing.T) {
	g, answer := restarted(t, 5, 3, 4)
	wantAwaits(t, g, 2, 5)
	answer(2, 3, g.desc)
	wantAwaits(t, g, 5)
	answer(5, 7, nil) // it knows of two nodes that joined later
	wantAwaits(t, g, 6, 7)
	answer(6, 7, nil)
	answer(7, 7, nil)
	wantAwaits(t, g)
}

func TestCanvassFindsNewerMembers(t *testing.T) {
	g, answer := restarted(t, 9, 3)
	answer(2, 9, g.desc)
	answer(5, 9, nil)
	newer := &pb.Range{Generation: 8, Members: []*pb.Member{{Node: 1, Since: 1}, {Node: 4, Since: 1}, {Node: 5, Since: 5}}}
	answer(4, 9, newer)
	wantAwaits(t, g, 5)
	answer(5, 9, nil)
	wantAwaits(t, g)
}

func TestHalfOfTheVotersAreNeverExcused(t *testing.T) {
	g, answer := restarted(t, 4, 2, 3)
	answer(4, 4, nil)
	wantAwaits(t, g, 2, 3)
}

func TestLargeClusterIsCanvassedAPartAtATime(t *testing.T) {
	g, answer := restarted(t, 1000, 3)
	answer(2, 1000, g.desc)
	asked := 0
	for nodes := g.Awaits(); len(nodes) > 0; nodes = g.Awaits() {
		if asked += len(nodes); len(nodes) > canvassWidth {
			t.Fatalf("it asks %d nodes at once", len(nodes))
		}
		for _, node := range nodes {
			answer(node, 1000, nil)
		}
	}
	if asked != 997 {
		t.Errorf("it asked %d nodes besides the members, want 997", asked)
	}
}
