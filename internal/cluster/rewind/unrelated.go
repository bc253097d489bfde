package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// checkUnrelated refuses a fix that calls an earlier one unrelated when the record does not show that. It could revert a change twice.
func (j *Jobs) checkUnrelated(ctx context.Context, plan *pb.Job) error {
	if len(plan.Fix.GetUnrelated()) > pb.MaxUnrelated {
		return pb.Errorf(pb.Code_INVALID, "a fix may call at most %d others unrelated", pb.MaxUnrelated)
	}
	for _, id := range plan.Fix.GetUnrelated() {
		earlier, err := j.read(ctx, id)
		if err != nil {
			return err
		} else if !earlier.IsUnrelated(plan.Fix, plan.To, plan.Rule.GetFilter()) {
			return pb.Errorf(pb.Code_INVALID, "fix %d may have reverted the same changes, though the request says that it has not", id)
		}
	}
	return nil
}
