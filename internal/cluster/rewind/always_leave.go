package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// applyAlwaysLeave adds to a filtered rewind the keys that the cluster's settings say to leave. It asks the meta range,
// since a node that has been cut off may not have heard of them.
func (j *Jobs) applyAlwaysLeave(ctx context.Context, plan *pb.Job, req *pb.StartRewind) error {
	if plan.Undoes != 0 || !plan.Rule.Selective() {
		return nil
	}
	if plan.IgnoreAlwaysLeave = req.IgnoreAlwaysLeave; plan.IgnoreAlwaysLeave {
		return nil
	}
	prefixes, err := j.cfg.Meta.AlwaysLeave(ctx)
	if err == nil {
		plan.Leave, err = keys.WithAlwaysLeft(plan.Spans, req.Leave, prefixes)
		plan.AlwaysLeft = keys.Subtract(plan.Leave, req.Leave)
	}
	return err
}
