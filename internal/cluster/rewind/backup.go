package rewind

import (
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const notRestored = "the cluster was restored to a moment before this rewind committed"

// BackedUp returns the prefixes of the records that a backup takes: those that outlast their jobs.
func BackedUp() []string {
	return []string{jobPrefix, spansPrefix, tokenPrefix, listRecordPrefix, listPiecePrefix, lastIDKey}
}

// RestoreRecord changes a record from a backup to suit a cluster that is restored as of a timestamp.
//
// No job runs there. One that had committed by then is in the data in full, whatever its record says it had yet to do. Any other
// is not in the data at all. It stays on record as cancelled, so that its id and its token never come to mean another rewind.
func RestoreRecord(r *pb.MetaRecord, at int64) error {
	if !strings.HasPrefix(string(r.Key), jobPrefix) {
		return nil
	}
	job := new(pb.Job)
	if err := pb.DecodeStored(job, r.Value); err != nil {
		return err
	}
	switch {
	case job.At != 0 && job.At <= at:
		job.Phase, job.Detail = pb.Job_DONE, ""
	case job.At != 0 || !ended(job):
		job.Phase, job.Detail = pb.Job_CANCELLED, notRestored
		job.At, job.Account, job.Fenced, job.Rounds = 0, nil, 0, 0
	}
	job.WaitingForRange, job.Priority = 0, false
	r.Value = encode(job)
	return nil
}
