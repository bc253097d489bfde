package node

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// stragglerWait is how long one last node is waited for.
	stragglerWait = 50 * time.Millisecond
	// keeperPatience is how long a read as of now waits for the timekeepers before it asks its own ranges.
	keeperPatience = 100 * time.Millisecond
)

func init() {
	serveInTask[pb.Request_Now](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		m.clock.Observe(req.Clock)
		at, err := m.now(ctx)
		return &pb.Response{At: at}, err
	})
	serveInTask[pb.Request_Instant](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		at, err := m.instant(ctx, req)
		return &pb.Response{At: at}, err
	})
}

// now returns a timestamp at or above every acknowledged write, and below every write that has yet to begin.
func (m *member) now(ctx context.Context) (int64, error) {
	if !m.clock.IsSet() {
		return 0, route.ErrTimeUnknown
	}
	// The second pass is for a node that learns from the round that the cluster has become small.
	for poll := m.rounds.Small(); ; poll = true {
		if poll {
			if err := m.hearSmallCluster(ctx); err != nil {
				return 0, err
			}
		}
		if at, small, err := m.askKeepers(ctx); err != nil || !small || poll {
			return at, err
		}
	}
}

// askKeepers is now for the writes that a quorum of keepers has acked. That is all of them, unless the cluster is small.
func (m *member) askKeepers(ctx context.Context) (at int64, small bool, err error) {
	at, epoch, err := m.rounds.Now(ctx)
	return at, epoch.GetSmall(), err
}

// instant chooses the timestamp of a read. One as of now goes by the keepers, at a cost that does not follow its ranges.
// Without them it asks the ranges' leaders, so that reads go on where writes cannot.
func (m *member) instant(ctx context.Context, req *pb.Request) (int64, error) {
	if !req.GetInstant().Linearizable && !m.rounds.Small() && m.clock.IsSet() && m.clock.Observe(req.Clock) {
		brief, cancel := m.rt.WithTimeout(ctx, min(keeperPatience, m.rt.Remaining(ctx)/2))
		defer cancel()
		if at, small, err := m.askKeepers(brief); err == nil && !small {
			return at, nil
		}
	}
	in := req.GetInstant()
	if in.Linearizable && !in.Delegated && len(in.Spans) > 0 && m.store.Ailing() {
		return m.delegateInstant(ctx, in)
	}
	return m.coordinator.Instant(ctx, in)
}

// delegateInstant has the leader of a current read's first range choose its timestamp. Writers are held off for two of the
// chooser's round trips, so a slow node that chose would pass its slowness on to them. It leads only where nobody else can.
func (m *member) delegateInstant(ctx context.Context, in *pb.Instant) (int64, error) {
	if leader := m.router.LeaderOf(in.Spans[0].Start); leader != 0 && leader != m.id {
		passed := &pb.Instant{Spans: in.Spans, Linearizable: true, Delegated: true}
		resp, err := m.router.Node(ctx, leader, &pb.Request{Op: &pb.Request_Instant{Instant: passed}})
		switch {
		case pb.Is(err, pb.Code_INTERRUPTED):
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "node %d is slow, and node %d did not choose a time to read at for it: %v", m.id, leader, err)
		case !pb.Is(err, pb.Code_UNREACHABLE) && !pb.Is(err, pb.Code_WRONG_NODE) && !pb.Is(err, pb.Code_NOT_LEADER):
			return resp.GetAt(), err
		}
	}
	return m.coordinator.Instant(ctx, in) // which also finds the leader for the next read
}

// hearSmallCluster moves the clock past every write that was acknowledged on the word of its range's quorum alone.
//
// Such a write has moved the clocks of two nodes, so the highest clock among all nodes will do, and
// usually that among all but one. Otherwise the ranges' leaders are asked. If one cannot be,
// there is no answer: that range may be taking writes out of this node's sight.
func (m *member) hearSmallCluster(ctx context.Context) error {
	nodes := m.activeNodes()
	// A node gives its status only once its clock has passed all that it reached in an earlier incarnation.
	var heard int
	var holders, leaders, leaderless uint32
	ask := &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}
	m.poll(ctx, nodes, ask, stragglerWait, func(_ *pb.Node, answer *pb.Response) bool {
		store := answer.GetNodeStatus().GetStore()
		heard, holders, leaders, leaderless = heard+1, holders+min(1, store.GetReplicas()), leaders+store.GetLeaders(), leaderless+store.GetLeaderless()
		return false
	})
	// A replica that has not heard from a leader may be on an old disk, and have forgotten what only the silent node knows.
	if silent := len(nodes) - heard; silent > 1 || silent == 1 && (holders < 2 || leaderless > 0) || leaders == 0 {
		if err := m.askLeaders(ctx); err != nil {
			return pb.Errorf(pb.Code_UNAVAILABLE, "%d of %d nodes answer, and the latest write cannot be known (a read as of now needs only its own keys): %v",
				heard, len(nodes), err)
		}
	}
	return nil
}

func (m *member) askLeaders(ctx context.Context) error {
	ctx, cancel := m.rt.WithTimeout(ctx, m.rt.Remaining(ctx)*2/3)
	defer cancel()
	at, err := m.coordinator.Instant(ctx, &pb.Instant{Spans: []*pb.Span{keys.All()}})
	m.clock.Forward(at)
	return err
}

// HearKeepers moves the node's clock past every acknowledged write, unless the timekeepers do not answer soon.
// That holds in a small cluster too, where a quorum of them shares a node with every range's.
func (n *Node) HearKeepers(ctx context.Context) {
	if m, err := n.active(); err == nil {
		ctx, cancel := m.rt.WithTimeout(ctx, min(keeperPatience, m.rt.Remaining(ctx)/2))
		defer cancel()
		_, _, _ = m.rounds.Round(ctx) // reads go on where writes cannot
	}
}
