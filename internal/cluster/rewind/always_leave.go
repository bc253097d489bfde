package rewind

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// applyAlwaysLeave adds to a rewind the keys that the cluster's settings say to leave, and returns those settings. It asks the meta range,
// since a node that has been cut off may not have heard of them.
func (j *Jobs) applyAlwaysLeave(ctx context.Context, plan *pb.Job, req *pb.StartRewind) (*pb.Settings, error) {
	if plan.Undoes != 0 {
		return nil, nil
	}
	settings, err := j.cfg.Meta.AlwaysLeave(ctx)
	prefixes := settings.GetAlwaysLeave()
	switch plan.IgnoreAlwaysLeave = req.IgnoreAlwaysLeave; {
	case err != nil || plan.IgnoreAlwaysLeave:
	case plan.Rule.Selective():
		plan.Leave, err = keys.WithAlwaysLeft(plan.Spans, req.Leave, prefixes)
		plan.AlwaysLeft = keys.Subtract(plan.Leave, req.Leave)
	case keys.Meet(keys.Subtract(keys.AlwaysLeft(prefixes), req.Leave), plan.Spans):
		// A client previews a plain rewind by itself, so it must also name what that leaves.
		err = pb.Errorf(pb.Code_REFUSED, "the cluster's settings say to always leave some of these keys: leave them, or pass --ignore-always-leave")
	default:
		plan.AlwaysLeft = keys.Common(req.Leave, keys.AlwaysLeft(prefixes))
	}
	return settings, err
}

// settingsForPreview returns those that say what to leave. A preview changes nothing and works without the meta range, so if
// that is slow it goes by what this node last heard.
func (j *Jobs) settingsForPreview(ctx context.Context) *pb.Settings {
	ctx, cancel := j.rt.WithTimeout(ctx, min(time.Second, j.rt.Remaining(ctx)/2))
	defer cancel()
	settings, err := j.cfg.Meta.AlwaysLeave(ctx)
	if err != nil {
		return j.cfg.Policy().GetSettings()
	}
	return settings
}

func (j *Jobs) leftKeys(ctx context.Context, req *pb.GetLeftKeys) (*pb.Response, error) {
	leave, err := keys.WithAlwaysLeft(req.GetSpans(), req.GetLeave(), j.settingsForPreview(ctx).GetAlwaysLeave())
	return &pb.Response{Result: &pb.Response_LeftKeys{LeftKeys: &pb.LeftKeys{Leave: leave}}}, err
}
