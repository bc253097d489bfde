package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/control"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// A node can be spared only if every range that is not abandoned shows a majority among the other nodes that answer.
// Of an abandoned range, one of them must have a replica, since a recovery can still use that.
// Silent nodes prove nothing: if they make up a range's majority, they may have moved it anywhere, also onto the node that is to be given up.

const (
	recoverAdvice = "; if the disks are gone for good, see `ebb ranges recover`"
	abandonAdvice = recoverAdvice + ", or add --abandon-ranges to do without those keys"
	// proofPatience gives ranges the time to elect leaders, if the node has only just stopped.
	proofPatience = 4 * time.Second
)

// proveSpare returns the ranges that a node belongs to, once all have shown that they can do without it, or only the meta range has.
// Leaders move while nodes are asked, so each range need show it only once.
func (m *member) proveSpare(ctx context.Context, id uint32, onlyMeta bool) (held []*pb.Range, _ error) {
	unproven := []*pb.Span{keys.All()}
	if onlyMeta {
		unproven = nil
	}
	until := m.rt.Mono() + min(proofPatience, m.rt.Remaining(ctx)/3)
	for patience := firstPatience; ; patience = min(4*patience, callTimeout) {
		next := m.rt.Mono() + patience
		v := m.canvass(ctx, id, &pb.Control_Notice{}, patience)
		var census []control.Standing
		var counted int
		if len(unproven) > 0 {
			census, counted = m.control.Census(ctx, v.answered)
		}
		var proven []*pb.Span
		var doubt error
		for _, s := range append(census, m.metaStanding(ctx, v.answered)) {
			isMeta, nodes := s.Range.GetId() == pb.MetaRange, m.known.Load().Nodes
			if !isMeta && len(keys.Overlapping(unproven, s.Range.GetSpan())) == 0 {
				continue
			}
			if s.Range.Member(id) != nil {
				if err := checkSpare(id, []*pb.Range{s.Range}, nodes, nil); err != nil {
					return nil, err
				}
				held = append(held, s.Range)
			}
			certain := counted == v.asked || !isMeta && keys.Covers(m.policy().GetAbandoned(), s.Range.Span)
			beyondHelp := s.Range.Id != 0 && certain && control.LacksMajority(s.Range, nodes)
			if err := m.checkStanding(id, s); err != nil && !beyondHelp {
				doubt = cmp.Or(doubt, err)
			} else if !isMeta {
				proven = append(proven, s.Range.Span)
			}
		}
		if doubt == nil {
			return held, nil
		}
		if next >= until || !sched.Sleep(ctx, m.rt, max(0, next-m.rt.Mono())) {
			return nil, doubt
		}
		unproven = keys.Subtract(unproven, keys.Normalize(proven))
	}
}

// metaStanding is what a census lacks. A report that gets through brings the leader's own descriptor.
func (m *member) metaStanding(ctx context.Context, answered []*pb.Node) control.Standing {
	ctx, cancel := m.patiently(ctx, routeMetaPatience)
	defer cancel()
	s := control.Standing{Led: m.awaitReport(ctx) == nil, Present: map[uint32]bool{}}
	s.Range = cmp.Or(m.router.Directory().Meta().GetRange(), &pb.Range{})
	for _, n := range answered {
		s.Present[n.Id] = true
	}
	return s
}

// checkStanding refuses a loss unless a range has a majority without the node.
// Without a leader, a change of members may have been committed unbeknown, so then the range may lack only one of them.
func (m *member) checkStanding(id uint32, s control.Standing) error {
	rg := s.Range
	if rg.Id == 0 {
		return pb.Errorf(pb.Code_CONFLICT, "no running node has reported the keys %s, so node %d may have the last copy; "+
			"start the nodes that are down, and try again%s", keys.Format(rg.Span), id, abandonAdvice)
	}
	var missing []uint32
	for _, member := range rg.Members {
		if !s.Present[member.Node] {
			missing = append(missing, member.Node)
		}
	}
	slices.Sort(missing)
	advice := "start the nodes that are down, and try again"
	switch {
	case !consensus.QuorumOf(rg, func(node uint32) bool { return s.Present[node] }):
		advice = withAbandon(rg, advice)
	case s.Led || len(missing) <= 1:
		return nil
	default:
		advice = "start the nodes that are down, or run `ebb nodes trust` for those that `ebb status` says are waiting, and try again"
	}
	return pb.Errorf(pb.Code_CONFLICT, "node %d cannot tell whether range %d can do without node %d, since the range does not serve, and lacks %s; %s",
		m.id, rg.Id, id, text.Nodes(missing), advice)
}

// checkSpare refuses to give up a node without which one of its ranges could never have a majority again. Doubtful nodes may have been given up.
func checkSpare(id uint32, held []*pb.Range, nodes []*pb.Node, doubtful []uint32) error {
	for _, rg := range held {
		remains := func(node uint32) bool { return node != id && !isGone(nodes, node) }
		if !consensus.QuorumOf(rg, remains) {
			return pb.Errorf(pb.Code_CONFLICT, "range %d would be left without a majority of its replicas, and could never serve again; %s",
				rg.Id, withAbandon(rg, fmt.Sprintf("start node %d with its own folder, and decommission it if it is to go", id)))
		}
		if !consensus.QuorumOf(rg, func(node uint32) bool { return remains(node) && !slices.Contains(doubtful, node) }) {
			others := slices.DeleteFunc(slices.Clone(doubtful), func(node uint32) bool { return !remains(node) || rg.Member(node) == nil })
			return pb.Errorf(pb.Code_CONFLICT, "range %d would depend on %s, which an unfinished `ebb nodes lost` may have given up; "+
				"try again once the replicas of node %d have been rebuilt on another node", rg.Id, text.Nodes(others), id)
		}
	}
	return nil
}

func isGone(nodes []*pb.Node, id uint32) bool { return meta.FindNode(nodes, id).Gone() }

func withAbandon(rg *pb.Range, advice string) string {
	if rg.Id == pb.MetaRange {
		return advice + recoverAdvice
	}
	return advice + abandonAdvice
}
