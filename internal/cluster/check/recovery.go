package check

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// unconfirmedKey has the pb.Gap of a recovery of the meta range, until an operator has confirmed the checks.
// Only the lost nodes may have known that a check was declared, changed or removed in it.
const unconfirmedKey = "check-unconfirmed"

const confirmAdvice = "see that `ebb check` lists the right ones, and run `ebb ranges confirm checks`"

// Rebuild has the checks from before a recovery wait for Confirm before they freeze anybody.
func Rebuild(b *meta.Rebuilding, r *pb.Recovery) {
	b.Tx.PutMessage(unconfirmedKey, &pb.Gap{Until: r.At})
}

// Confirm takes an operator's word that the checks are as they should be.
func Confirm(tx *meta.Tx) { tx.Delete(unconfirmedKey) }

// isUnconfirmed reports whether a check may have been removed or changed. The commit depends on the answer.
func isUnconfirmed(tx *meta.Tx, c *pb.Check) (bool, error) {
	e, err := tx.Get(unconfirmedKey)
	if err != nil || e.At == 0 {
		return false, err
	}
	gap, err := meta.Decode[pb.Gap](e)
	return c.Declared <= gap.GetUntil(), err
}

// Unconfirmed returns the problem of a cluster that waits for Confirm.
func (s *Service) Unconfirmed(ctx context.Context) ([]*pb.Problem, error) {
	if e, err := s.Meta.Get(ctx, unconfirmedKey); err != nil || e.At == 0 {
		return nil, err
	}
	return []*pb.Problem{{
		Kind:    pb.Problem_CHECKS_UNCONFIRMED,
		Message: "a recovery may have lost checks or brought removed ones back, so those from before it freeze nobody; " + confirmAdvice,
	}}, nil
}
