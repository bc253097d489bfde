package rewind

import (
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const notRestored = "the cluster was restored to a moment before this rewind committed"

// BackedUp returns the prefixes of the records that a backup takes: those that outlast their jobs.
func BackedUp() []string {
	return []string{jobPrefix, spansPrefix, tokenPrefix, lostTokensKey, lostRepairsKey, listRecordPrefix, listPiecePrefix, lastIDKey}
}

// RestoreRecord changes a record from a backup to suit a cluster that is restored as of a timestamp.
//
// No job runs there. One that had committed by then is in the data in full, whatever its record says it had yet to do. Any other
// is not in the data at all. It stays on record as cancelled, so that its id and its token never come to mean another rewind.
// The erasures count as purged there, so their values must not arrive in its expression.
func RestoreRecord(r *pb.MetaRecord, at int64, erasures []*pb.Erasure) error {
	if string(r.Key) == lostRepairsKey {
		return restoreDoubt(r, at)
	} else if !strings.HasPrefix(string(r.Key), jobPrefix) {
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
		job.At, job.Account, job.FixAccount, job.Progress, job.Fenced, job.Rounds = 0, nil, nil, nil, 0, 0
	}
	for _, e := range erasures {
		unquoteJob(job, []*pb.ErasedKeys_Entry{{Spans: e.Spans, HiddenAt: e.HiddenAt}})
	}
	job.WaitingForRange, job.Priority = 0, false
	r.Value = encode(job)
	return nil
}

// AddLater adds to a backup's records the rewinds that only a later backup has, as cancelled, and that one's last id.
func AddLater(records, later []*pb.MetaRecord) ([]*pb.MetaRecord, error) {
	had := map[string]*pb.MetaRecord{}
	for _, r := range records {
		had[string(r.Key)] = r
	}
	for _, r := range later {
		switch key := string(r.Key); {
		case key == lastIDKey && had[key] != nil:
			had[key].Value = encodeID(max(decodeID(had[key].Value), decodeID(r.Value)))
		case had[key] == nil && slices.ContainsFunc([]string{jobPrefix, spansPrefix, tokenPrefix, lastIDKey}, func(p string) bool { return strings.HasPrefix(key, p) }):
			if err := RestoreRecord(r, 0, nil); err != nil {
				return nil, err
			}
			records = append(records, r)
		}
	}
	return records, nil
}
