package control

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Keys are abandoned once their range's majority has been declared lost. The meta range records them, so that nothing
// waits for them. Freezes and the mending of span deletes then leave them out, so the record must never name a sound range.
//
// The picture only gives cause to look, since a descriptor may be old and a range may go unreported. The proof is that
// every node lists all its replicas, and either none has the keys or their latest descriptor has lost its majority.
// Nodes do not answer at one instant, so a range that moves could slip past them. It must do so twice.

const censusPause = 1500 * time.Millisecond

// LacksMajority reports whether too many of a descriptor's voters have gone. It does for keys that no node spoke for.
func LacksMajority(rg *pb.Range, nodes []*pb.Node) bool {
	return rg.Id == 0 || !consensus.QuorumOf(rg, func(node uint32) bool { return !meta.FindNode(nodes, node).Gone() })
}

// isAbandoned reports whether the record has a range, and its descriptor bears that out.
func isAbandoned(rg *pb.Range, policy *pb.Policy, nodes []*pb.Node) bool {
	return keys.Covers(policy.GetAbandoned(), rg.Span) && LacksMajority(rg, nodes)
}

// noteAbandoned brings the record up to date, if the picture disagrees with it.
func (l *leader) noteAbandoned() {
	records, err := l.recent()
	if err != nil || !l.doubtsAbandoned(records) {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(records.Nodes), (*pb.Node).Gone)
	first, ok := l.deadKeys(nodes, records)
	if !ok || !l.leadsAfter(censusPause) {
		return
	}
	dead, ok := l.deadKeys(nodes, records)
	if !ok || !sameKeys(dead, first) || sameKeys(dead, records.Policy.Abandoned) {
		return
	}
	l.step("recording abandoned keys", func(ctx context.Context) error {
		if err := l.Meta.NoteAbandoned(ctx, dead, nodes, records.Edition.At); err != nil {
			return err
		}
		l.Logger.Warn("some keys can never be served again, since most of their nodes were declared lost", "spans", len(dead))
		return l.publish(ctx)
	})
}

// doubtsAbandoned reports whether a census could be complete, and might change the record.
func (l *leader) doubtsAbandoned(records *meta.Snapshot) bool {
	if !slices.ContainsFunc(records.Nodes, func(n *pb.Node) bool { return n.State == pb.Node_LOST }) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	if !l.warm || slices.ContainsFunc(records.Nodes, func(n *pb.Node) bool { return !n.Gone() && !l.picture.live(now, n) }) {
		return false
	}
	var dead []*pb.Span
	l.picture.walk(now, keys.All(), func(state *pb.RangeState, settled bool) bool {
		if rg := state.Route.Range; settled && LacksMajority(rg, records.Nodes) {
			dead = append(dead, rg.Span)
		}
		return true
	})
	return !sameKeys(keys.Normalize(dead), records.Policy.Abandoned)
}

// deadKeys takes one census, which counts only if all of nodes answer.
func (l *leader) deadKeys(nodes []*pb.Node, records *meta.Snapshot) (dead []*pb.Span, complete bool) {
	all, answered := census(l.reports(l.ctx, nodes, &pb.Control_Survey{EveryReplica: true}))
	for _, s := range all {
		if !s.Led && LacksMajority(s.Range, records.Nodes) {
			dead = append(dead, s.Range.Span)
		}
	}
	return keys.Normalize(dead), answered == len(nodes)
}

func sameKeys(a, b []*pb.Span) bool {
	return len(keys.Subtract(a, b)) == 0 && len(keys.Subtract(b, a)) == 0
}
