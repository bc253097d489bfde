package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// findOldHistory sets OldHistory for a rewind without a filter. For any other, the node that plans it says.
func (p *Preview) findOldHistory(ctx context.Context) error {
	resp, err := p.client.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	p.OldHistory = err == nil && p.meant.To < resp.GetPolicy().OldHistoryUntil()
	return err
}

// NeedsConsent reports whether the rewind is refused for lack of RewindPlan.AcceptOldHistory.
func (p *Preview) NeedsConsent() bool {
	return p.OldHistory && p.meant.selective() && !p.Plan.AcceptOldHistory
}

func (p *Preview) warnOfOldHistory() {
	const reaches = "it reaches back to before the end of the cluster's upgrade; "
	switch {
	case !p.OldHistory || p.NeedsConsent():
	case p.meant.selective():
		p.Warnings = append(p.Warnings, Warning{ReachesOldHistory, reaches + keys.OldHistoryRisk})
	default:
		p.Warnings = append(p.Warnings, Warning{ReachesOldHistory, reaches +
			"releases before 0.3.0 did not record every span delete, so a transaction with one outside the spans could be undone only in part, and is not counted"})
	}
}
