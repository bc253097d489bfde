package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// An undo learns from the jobs' records what it must not reverse. A recovery of the meta range may lose any of the latest, and
// a job that found its keys right leaves no other trace. So no earlier job is undone until an operator vouches for the records.

// lostRepairsKey has the pb.Gap of such a recovery, until then.
const lostRepairsKey = "rewind/lost-repairs"

func (r jobRecords) InDoubtUntil(ctx context.Context) (int64, error) {
	e, err := r.jobs.cfg.Meta.Get(ctx, lostRepairsKey)
	if err != nil || e.At == 0 {
		return 0, err
	}
	gap, err := meta.Decode[pb.Gap](e)
	return gap.GetUntil(), err
}

// ConfirmRepairs takes an operator's word that each job whose record was lost has been repeated, or is not wanted.
func ConfirmRepairs(tx *meta.Tx) { tx.Delete(lostRepairsKey) }
