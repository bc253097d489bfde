package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// hideErased returns a job's record without what it says of the values of keys that have since been erased.
func (j *Jobs) hideErased(job *pb.Job) *pb.Job {
	erased := j.plans.Erased()
	if job.GetAccount() == nil || len(erased) == 0 {
		return job
	}
	without := func(count uint64, named [][]byte) (uint64, [][]byte) {
		rest := slices.DeleteFunc(named, func(key []byte) bool { return keys.Has(erased, key) })
		return count - uint64(len(named)-len(rest)), rest
	}
	job = job.CloneVT()
	a := job.Account
	a.Negative, a.NegativeKeys = without(a.Negative, a.NegativeKeys)
	a.AddsOnly, a.AddsOnlyKeys = without(a.AddsOnly, a.AddsOnlyKeys)
	return job
}

// checkNotPurged refuses a job if a purge may have taken writes that its saved preview read. A plan as of the preview's
// timestamp is then not the one that was audited, and comparing with it would show no difference.
func (c *coordinator) checkNotPurged(ctx context.Context) error {
	if !keys.Meet(c.plans.Erased(), c.asked) {
		return nil
	}
	records, err := c.cfg.Meta.Snapshot(ctx) // the ranges may have heard of a purge before this node
	if err != nil {
		return err
	}
	all := records.Erased
	for i, e := range all.GetEntries()[:all.GetDue()] {
		over := uint64(i) < all.Purged && all.PurgedAt < c.job.Audit.At
		if !over && keys.MayHaveWritesAfter(e, c.job.To) && keys.Meet(e.Spans, c.asked) {
			return pb.Errorf(pb.Code_REFUSED, "the purge of erasure %d may have taken writes that the preview went by: "+
				"preview it again once that is purged, or rewind without the saved preview", i+1)
		}
	}
	return nil
}
