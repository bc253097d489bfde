package replica

import "github.com/ebbkv/ebb/internal/base/pb"

// From the moment that a restore went back to until the restore ended, only the old cluster had a history. Whoever names a time in
// between may have seen writes that this cluster lacks, so nothing that depends on the state at such a time is answered.
// Unlike a recovery's gap, those times hold no lost write of this cluster's own. So a search or a feed may pass over them.

// statesRead returns the times whose state a read's answer depends on. Some may be 0.
func statesRead(p *pb.Page, at int64) [3]int64 {
	switch {
	case p == nil, p.GetRows() != nil, p.GetHistory() != nil, p.GetDiff() != nil:
		return [3]int64{at, p.GetDiff().GetFrom(), restoredBy(p)}
	case p.GetVersions().GetPrevious(): // a feed's consumer applies it to the state at its start
		return [3]int64{p.GetVersions().From, at}
	}
	return [3]int64{restoredBy(p)}
}

// checkRestored refuses any of times that a restore has left out.
func (r *Replica) checkRestored(times ...int64) error {
	policy := r.env.Window.Policy
	switch {
	case len(policy.GetUnrestored()) == 0, r.desc.Id == pb.MetaRange:
		return nil
	case policy.Restoring():
		return pb.Errorf(pb.Code_NOT_LEADER, "node %d has yet to hear that the cluster's restore has ended", r.env.Node)
	}
	for _, at := range times {
		if err := policy.CheckRestored(at); err != nil {
			return err
		}
	}
	return nil
}
