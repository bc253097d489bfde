package etcdapi

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A revision is a timestamp. A client may read at any that it finds in a header, and expects that read to have
// every write that was acknowledged before. The node's own clock does not promise that.

// clusterNow returns a revision that has every acknowledged write, and none that has yet to begin.
func clusterNow(ctx context.Context, router *route.Router) (int64, error) {
	resp, err := router.Any(ctx, &pb.Request{Op: &pb.Request_Now{Now: new(pb.Now)}})
	return resp.GetAt(), err
}

// checkIssued returns nil if some node may have given revision out, and FUTURE if none can have.
func (c *call) checkIssued(revision int64) error {
	if revision <= c.router.Seen() {
		return nil
	}
	now, err := clusterNow(c.ctx, c.router)
	if err == nil && revision > max(now, c.router.Seen()) {
		return pb.Errorf(pb.Code_FUTURE, "revision %d is after the cluster's time, %d", revision, now)
	}
	return err
}

// checkOwn refuses a revision of the cluster before a restore. That counts as compacted, so etcd's clients read their keys afresh.
func checkOwn(policy *pb.Policy, revision int64) error {
	if !policy.IsRead() {
		return pb.Errorf(pb.Code_UNAVAILABLE, "the node has yet to hear where the cluster's history begins")
	}
	return policy.CheckRestored(revision)
}
