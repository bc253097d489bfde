package client

import (
	"context"
	"errors"
	"math"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// noteUnrelated names in a revert the latest earlier ones that need not hold its writes. A preview's reads go straight to the ranges,
// so the list must travel with the plan. The node that starts the fix checks it.
func (f Fixes) noteUnrelated(ctx context.Context, start *pb.StartRewind) error {
	if start.Fix.GetRevert() == nil {
		return nil
	} else if open, err := f.c.reached(ctx, pb.GateUnrelatedFixes); !open {
		return err
	}
	page, err := f.c.plans().rewindsPage(ctx, math.MaxInt64)
	if errors.Is(err, ErrDenied) { // then every earlier fix holds
		return nil
	}
	for _, job := range page.GetJobs() {
		if len(start.Fix.Unrelated) < pb.MaxUnrelated && job.IsUnrelated(start.Fix, start.To, start.Filter) {
			start.Fix.Unrelated = append(start.Fix.Unrelated, job.Id)
		}
	}
	return err
}
