package node

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// stragglerWait is how long one last node is waited for.
const stragglerWait = 50 * time.Millisecond

// now returns a timestamp at or above every acknowledged write.
//
// Such a write has moved the clocks of two nodes, so the highest clock among all nodes will do, and
// usually that among all but one. Otherwise the ranges' leaders are asked. If one cannot be,
// there is no answer: that range may be taking writes out of this node's sight.
func (m *member) now(ctx context.Context) (int64, error) {
	if !m.clock.IsSet() {
		return 0, route.ErrTimeUnknown
	}
	nodes := m.activeNodes()
	// A node gives its status only once its clock has passed all that it reached in an earlier life.
	var heard []*pb.Node
	var holders, leaders, leaderless uint32
	ask := &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}
	m.poll(ctx, nodes, ask, stragglerWait, func(n *pb.Node, answer *pb.Response) bool {
		store := answer.GetNodeStatus().GetStore()
		heard = append(heard, n)
		holders, leaders, leaderless = holders+min(1, store.GetReplicas()), leaders+store.GetLeaders(), leaderless+store.GetLeaderless()
		return false
	})
	// A replica that has not heard from a leader may be on an old disk, and have forgotten what only the silent node knows.
	if silent := len(nodes) - len(heard); silent > 1 || silent == 1 && (holders < 2 || leaderless > 0) || leaders == 0 {
		if err := m.askLeaders(ctx); err != nil {
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "%d of %d nodes answer, and the latest write cannot be known (a read as of now needs only its own keys): %v",
				len(heard), len(nodes), err)
		}
	}
	// This makes every later write, from any client, come after the answer.
	at := m.clock.Now()
	m.swapClocks(ctx, heard)
	return at, ctx.Err()
}

func (m *member) askLeaders(ctx context.Context) error {
	ctx, cancel := m.rt.WithTimeout(ctx, m.rt.Remaining(ctx)*2/3)
	defer cancel()
	resp, err := m.router.Node(ctx, m.id, &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.All()}}}})
	m.clock.Forward(resp.GetAt())
	return err
}

// swapClocks moves this node's clock and those of nodes up to each other.
func (m *member) swapClocks(ctx context.Context, nodes []*pb.Node) {
	m.poll(ctx, nodes, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, stragglerWait, func(*pb.Node, *pb.Response) bool { return false })
}
