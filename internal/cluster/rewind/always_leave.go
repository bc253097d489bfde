package rewind

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// applyAlwaysLeave adds to a rewind the keys that the cluster's settings say to leave, or refuses it if nobody has said which are counters.
// It returns those settings. It asks the meta range, since a node that has been cut off may not have heard of them.
func (j *Jobs) applyAlwaysLeave(ctx context.Context, plan *pb.Job, req *pb.StartRewind) (meta.StoredSettings, error) {
	stored, err := j.cfg.Meta.AlwaysLeave(ctx)
	if err != nil {
		return stored, err
	} else if plan.Undoes != 0 {
		return stored, keys.CountersOf(stored.Settings).LeaveInUndo(plan)
	}
	return stored, leaveBySettings(plan, req, stored.Settings)
}

func leaveBySettings(plan *pb.Job, req *pb.StartRewind, settings *pb.Settings) error {
	plan.IgnoreAlwaysLeave = req.IgnoreAlwaysLeave
	always := keys.LeftBySettings(settings, req.IgnoreAlwaysLeave)
	said := keys.SaysNoCounters(req.NotCounters, keys.Subtract(plan.Spans, keys.Union(req.Leave, always)))
	left, err := keys.Repair{Spans: plan.Spans, Leave: req.Leave, IgnoreAlwaysLeave: req.IgnoreAlwaysLeave, NoCounters: said}.Left(settings)
	if plan.Leave, plan.AlwaysLeft = left, keys.Subtract(left, req.Leave); plan.Rule.Selective() || plan.Fix != nil {
		return err
	}
	// A client previews a plain rewind by itself, so it must also name what that leaves of its spans.
	if plan.AlwaysLeft = always; err == nil && keys.Meet(keys.Subtract(always, req.Leave), plan.Spans) {
		err = pb.Errorf(pb.Code_REFUSED, "the cluster's settings say to leave some of these keys, and the request does not name them: name them with --leave")
	}
	return err
}

// settingsForPreview returns those that say what to leave. A preview changes nothing and works without the meta range, so if
// that is slow it goes by what this node last heard.
func (j *Jobs) settingsForPreview(ctx context.Context) *pb.Settings {
	ctx, cancel := j.rt.WithTimeout(ctx, min(time.Second, j.rt.Remaining(ctx)/2))
	defer cancel()
	stored, err := j.cfg.Meta.AlwaysLeave(ctx)
	if err != nil {
		return j.cfg.Policy().GetSettings()
	}
	return stored.Settings
}

func (j *Jobs) leftKeys(ctx context.Context, req *pb.GetLeftKeys) (*pb.Response, error) {
	leave, err := keys.Repair{Spans: req.GetSpans(), Leave: req.GetLeave(), NoCounters: true}.Left(j.settingsForPreview(ctx))
	return &pb.Response{Result: &pb.Response_LeftKeys{LeftKeys: &pb.LeftKeys{Leave: leave}}}, err
}
