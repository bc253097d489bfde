package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// An undo learns from the jobs' records what it must not reverse. A recovery of the meta range may lose any of the latest, and
// a job that found its keys right leaves no other trace. So no earlier job is undone until an operator vouches for the records.

// lostRepairsKey has a pb.Gap. Its Until is the time of the last such recovery, and its After that of the operator's word, or 0.
const lostRepairsKey = "rewind/lost-repairs"

func (r jobRecords) InDoubtUntil(ctx context.Context) (int64, error) {
	e, err := r.jobs.cfg.Meta.Get(ctx, lostRepairsKey)
	if err != nil {
		return 0, err
	}
	return inDoubtUntil(e)
}

func inDoubtUntil(e meta.Entry) (int64, error) {
	if e.At == 0 {
		return 0, nil
	}
	gap, err := meta.Decode[pb.Gap](e)
	if err != nil || gap.After != 0 {
		return 0, err
	}
	return gap.Until, nil
}

// ConfirmRepairs takes an operator's word that each job whose record was lost has been repeated, or is not wanted.
func ConfirmRepairs(tx *meta.Tx) error {
	e, err := tx.Get(lostRepairsKey)
	if err != nil {
		return err
	}
	until, err := inDoubtUntil(e)
	if until != 0 {
		tx.PutMessage(lostRepairsKey, &pb.Gap{After: tx.Now(), Until: until})
	}
	return err
}

// restoreDoubt takes that word back in a cluster that is restored to before it was given, and so may lack the repeated jobs.
func restoreDoubt(r *pb.MetaRecord, at int64) error {
	gap := new(pb.Gap)
	err := pb.DecodeStored(gap, r.Value)
	if err == nil && gap.After > at {
		r.Value, err = (&pb.Gap{Until: gap.Until}).MarshalVT()
	}
	return err
}
