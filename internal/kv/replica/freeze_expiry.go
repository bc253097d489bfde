package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// expiry returns when a freeze ends, as far as the node has heard, and whether it is sure to have.
// Cluster time alone does not show that, since it may have leapt: see pb/skips.go.
func (r *Replica) expiry(f *pb.Freeze) (at int64, passed bool) {
	policy, now := r.env.Window.Policy, r.env.Clock.Now()
	if f.Skipped != nil {
		now = min(now, policy.GetTicked()+pb.TickGrace)
	}
	at = f.ExpiresAfter(policy.GetSkipped())
	return at, at <= now
}

// EndFreezes logs the end of those that have expired. A later leader may have an older policy, and could not tell.
func (r *Replica) EndFreezes() {
	if len(r.freezes) == 0 {
		return
	}
	if r.noticeTerm(); !r.mayLog() || slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return p.command.Freeze != nil }) {
		return
	}
	for _, f := range r.freezes {
		if _, passed := r.expiry(f); passed && f.Skipped != nil {
			r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Freeze: &pb.Freeze{Name: f.Name, Added: f.Added, Ended: true}}, nil, nil)
		}
	}
}
