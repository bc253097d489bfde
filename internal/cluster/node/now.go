package node

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// stragglerWait is how long one last node is waited for.
	stragglerWait = 50 * time.Millisecond
	// leadersWait is how long every range is waited for. It outlasts a failover.
	leadersWait = 1500 * time.Millisecond
	// clockSpread is more than the clocks of nodes that have been in touch can differ.
	clockSpread = 2 * hlc.MaxOffset * time.Microsecond
)

// now returns a timestamp at or above every acknowledged write.
//
// Such a write has moved the clocks of two nodes, so the highest clock among all nodes will do, and
// usually that among all but one. Otherwise the ranges' leaders are asked. If some range has none,
// the rest must still be readable: a majority of nodes then waits out the spread of the clocks.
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
		spreadEnds := m.rt.Mono() + clockSpread
		if err := m.askLeaders(ctx); err != nil {
			if silent >= len(heard) || leaders == 0 || !sched.Sleep(ctx, m.rt, max(0, spreadEnds-m.rt.Mono())) {
				return 0, pb.Errorf(pb.Code_UNAVAILABLE, "%d of %d nodes answer, and the latest write cannot be known: %v", len(heard), len(nodes), err)
			}
			m.swapClocks(ctx, heard)
		}
	}
	// This makes every later write, from any client, come after the answer.
	at := m.clock.Now()
	m.swapClocks(ctx, heard)
	return at, ctx.Err()
}

func (m *member) askLeaders(ctx context.Context) error {
	ctx, cancel := m.rt.WithTimeout(ctx, min(leadersWait, m.rt.Remaining(ctx)*2/3))
	defer cancel()
	resp, err := m.router.Node(ctx, m.id, &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.All()}}}})
	m.clock.Forward(resp.GetAt())
	return err
}

// swapClocks moves this node's clock and those of nodes up to each other.
func (m *member) swapClocks(ctx context.Context, nodes []*pb.Node) {
	m.poll(ctx, nodes, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, stragglerWait, func(*pb.Node, *pb.Response) bool { return false })
}
