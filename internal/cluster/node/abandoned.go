package node

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// A range goes unreported for a moment while its leader changes, so keys count as abandoned only if several censuses agree.
const (
	abandonedAfter = 4
	censusPause    = 1500 * time.Millisecond
)

// isAbandoned reports whether a descriptor leaves no majority. It may be an old one, unless every node has been asked.
func isAbandoned(rg *pb.Range, nodes []*pb.Node) bool {
	return !consensus.QuorumOf(rg, func(node uint32) bool { return !isGone(nodes, node) })
}

// abandonedKeys returns those of some keys that can never be served again. While a node is silent, that is known of none.
func (m *member) abandonedKeys(ctx context.Context, among []*pb.Span) []*pb.Span {
	if !slices.ContainsFunc(m.known.Load().Nodes, func(n *pb.Node) bool { return n.State == pb.Node_LOST }) {
		return nil
	}
	for i := 0; i < abandonedAfter && len(among) > 0; i++ {
		if i > 0 && !sched.Sleep(ctx, m.rt, censusPause) {
			return nil
		}
		nodes, active := m.known.Load().Nodes, m.activeNodes()
		census, answered := m.control.Census(ctx, active)
		if answered < len(active) {
			return nil
		}
		var dead []*pb.Span
		for _, s := range census {
			if s.Range.Id == 0 || isAbandoned(s.Range, nodes) {
				dead = append(dead, s.Range.Span)
			}
		}
		among = keys.Common(among, keys.Normalize(dead))
	}
	return among
}
