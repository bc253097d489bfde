package node

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// declareLost gives a node up for good, unless it runs or a range cannot do without it.
func (m *member) declareLost(ctx context.Context, id uint32) error {
	if meta.FindNode(m.known.Load().Nodes, id) == nil {
		_ = m.awaitReport(ctx) // in case it has only just joined
	}
	n := meta.FindNode(m.known.Load().Nodes, id)
	var held []*pb.Range
	spare := func(nodes []*pb.Node) error { return checkSpare(id, held, nodes) }
	switch {
	case n == nil:
		return pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
	case n.Gone():
	case id == m.id || m.isRunning(ctx, n):
		return n.NotLost()
	default:
		var err error
		if held, err = m.rangesOn(ctx, id); err != nil {
			return err
		}
		if err := spare(m.known.Load().Nodes); err != nil {
			return err
		}
	}
	brief, cancel := m.patiently(ctx, metaPatience)
	defer cancel()
	err := m.records.SetNodeStateIf(brief, id, pb.Node_LOST, spare) // another node may be being given up
	if !pb.Is(err, pb.Code_UNAVAILABLE) && !pb.Is(err, pb.Code_UNKNOWN_OUTCOME) {
		return m.publish(ctx, err)
	}
	if m.router.Expired(ctx) {
		return err
	}
	return m.spreadLoss(ctx, n, spare, err)
}

// isRunning reports whether a node answers, if only through a relay.
func (m *member) isRunning(ctx context.Context, n *pb.Node) bool {
	ctx, cancel := m.rt.WithTimeout(ctx, min(callTimeout, m.rt.Remaining(ctx)/2))
	defer cancel()
	return m.router.Reaches(ctx, n.Id)
}

// checkSpare refuses to give up a node without which one of its ranges could never have a majority again.
func checkSpare(id uint32, held []*pb.Range, nodes []*pb.Node) error {
	for _, rg := range held {
		voters := rg.Voters()
		left := slices.DeleteFunc(slices.Clone(voters), func(node uint32) bool { return node == id || meta.FindNode(nodes, node).Gone() })
		if 2*len(left) <= len(voters) {
			return pb.Errorf(pb.Code_CONFLICT, "range %d would be left with %d of its %d replicas, and could never serve again; "+
				"start node %d with its own folder, and decommission it if it is to go", rg.Id, len(left), len(voters), id)
		}
	}
	return nil
}

// rangesOn returns the ranges in which a node votes.
func (m *member) rangesOn(ctx context.Context, id uint32) (held []*pb.Range, _ error) {
	note := func(rg *pb.Range) error {
		if rg.GetId() == 0 {
			return pb.Errorf(pb.Code_CONFLICT, "no running node has reported the keys %s, so node %d may have the last copy; "+
				"start the nodes that are down, and try again", keys.Format(rg.GetSpan()), id)
		}
		if slices.Contains(rg.Voters(), id) {
			held = append(held, rg)
		}
		return nil
	}
	for span := keys.All(); ; {
		resp, err := m.listRanges(ctx, &pb.ListRanges{Span: span})
		if err != nil {
			return nil, err
		}
		for _, state := range resp.GetRanges().Ranges {
			if err := note(state.Route.Range); err != nil {
				return nil, err
			}
			span = &pb.Span{Start: state.Route.Range.Span.GetEnd()}
		}
		if len(span.Start) == 0 {
			err := note(m.router.Directory().Meta().GetRange())
			return held, err
		}
	}
}

// spreadLoss tells the nodes directly while the meta range is down, and they pass it on when they can next report.
// A node that reaches few others is more likely cut off itself, and keeps the error with which the meta range failed it.
func (m *member) spreadLoss(ctx context.Context, n *pb.Node, spare func([]*pb.Node) error, failure error) error {
	rest := slices.DeleteFunc(m.activeNodes(), func(other *pb.Node) bool { return other.Id == n.Id })
	mostHear := func() bool {
		answers := m.control.AskAll(ctx, rest, m.meetRequest())
		return 2*len(slices.DeleteFunc(answers, func(answer *pb.Response) bool { return answer.Error != nil })) > len(rest)
	}
	if !mostHear() {
		return pb.Errorf(pb.AsError(failure).Code, "node %d reaches neither the meta range nor most nodes, so it cannot tell whether node %d runs", m.id, n.Id)
	}
	if err := spare(m.known.Load().Nodes); err != nil {
		return err
	}
	lost := n.CloneVT()
	lost.State = pb.Node_LOST
	if m.hear(&pb.Control_Meet{Nodes: []*pb.Node{lost}}); !mostHear() {
		// This node may be stopping, and take the word with it.
		return pb.Errorf(pb.Code_INTERRUPTED, "node %d could tell few others that node %d is lost", m.id, n.Id)
	}
	return nil
}
