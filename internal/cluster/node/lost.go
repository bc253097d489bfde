package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// declareLost gives a node up for good, unless it runs or a range may need it. With abandon, only the meta range counts.
func (m *member) declareLost(ctx context.Context, id uint32, abandon bool) error {
	if meta.FindNode(m.known.Load().Nodes, id) == nil {
		_ = m.awaitReport(ctx) // in case it has only just joined
	}
	n := meta.FindNode(m.known.Load().Nodes, id)
	var held []*pb.Range
	switch {
	case n == nil:
		return pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
	case n.Gone():
	case id == m.id || m.isRunning(ctx, n):
		return n.NotLost()
	default:
		var err error
		if held, err = m.proveSpare(ctx, id, abandon); err != nil {
			return err
		}
	}
	if len(held) == 0 {
		return m.recordLoss(ctx, n, nil)
	}
	notice := &pb.Control_Notice{Call: m.rt.Uint64(), Node: id}
	doubtful, err := m.giveNotice(ctx, notice)
	if err == nil {
		err = checkSpare(id, held, m.known.Load().Nodes, doubtful)
	}
	if err == nil {
		err = m.recordLoss(ctx, n, held)
	}
	if pb.Is(err, pb.Code_CONFLICT) || pb.Is(err, pb.Code_UNAVAILABLE) { // nothing was declared
		m.withdraw(notice)
	}
	return err
}

// recordLoss writes a loss to the registry or, while the meta range is down, only tells the nodes.
func (m *member) recordLoss(ctx context.Context, n *pb.Node, held []*pb.Range) error {
	id := n.Id
	brief, cancel := m.patiently(ctx, metaPatience)
	defer cancel()
	err := m.records.SetNodeStateIf(brief, id, pb.Node_LOST, func(nodes []*pb.Node) error { return checkSpare(id, held, nodes, nil) })
	switch {
	case err == nil && len(held) == 0:
		return m.publish(ctx, nil)
	case err == nil:
		_ = m.publish(ctx, nil)
	case !pb.Is(err, pb.Code_UNAVAILABLE) && !pb.Is(err, pb.Code_UNKNOWN_OUTCOME), m.router.Expired(ctx):
		return err
	case len(held) == 0 && !m.tellMost(ctx, id):
		return m.reachesFew(pb.AsError(err).Code, id)
	}
	return m.spreadLoss(ctx, n)
}

// checkMayJudge refuses a loss while the node waits to learn the time, which the request needs. A sole voter's folder may
// also be a copy from before the other node took replicas, so it cannot tell whether a range needs that one.
func (m *member) checkMayJudge(req *pb.Request) error {
	set := req.GetSetNode()
	if set.GetState() != pb.Node_LOST || m.clock.IsSet() || m.rt.Mono()-m.started < lease.Quiet+callTimeout {
		return nil
	}
	if own, _ := m.store.MetaRoute(); !m.votesAlone(own.GetRange()) {
		return pb.Errorf(pb.Code_UNAVAILABLE, "node %d has yet to learn the time, which after a full stop takes every node or `ebb nodes trust`; see `ebb status`", m.id)
	}
	return pb.Errorf(pb.Code_CONFLICT, "node %d has restarted alone, and if its folder is an old copy, a range may need node %d; %s, and then repeat this",
		m.id, set.Node, text.TrustAdvice(m.id))
}

// isRunning reports whether a node answers, if only through a relay.
func (m *member) isRunning(ctx context.Context, n *pb.Node) bool {
	ctx, cancel := m.rt.WithTimeout(ctx, min(callTimeout, m.rt.Remaining(ctx)/2))
	defer cancel()
	return m.router.Reaches(ctx, n.Id)
}

// spreadLoss tells the nodes directly. If the meta range is down, they pass the word on when they can next report.
func (m *member) spreadLoss(ctx context.Context, n *pb.Node) error {
	lost := n.CloneVT()
	lost.State = pb.Node_LOST
	if m.hear(&pb.Control_Meet{Nodes: []*pb.Node{lost}}); !m.tellMost(ctx, n.Id) {
		// This node may be stopping, and take the word with it.
		return pb.Errorf(pb.Code_INTERRUPTED, "node %d could tell few others that node %d is lost", m.id, n.Id)
	}
	return nil
}

// reachesFew is the refusal of a node that is more likely cut off than the one that it is to give up.
func (m *member) reachesFew(code pb.Code, id uint32) error {
	return pb.Errorf(code, "node %d does not reach most nodes, so it cannot tell whether node %d runs, or another is being given up; "+
		"start the nodes that are down, and try again", m.id, id)
}
