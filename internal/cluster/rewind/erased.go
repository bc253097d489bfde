package rewind

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func (j *Jobs) mayLackErasures() bool {
	return j.cfg.MayLackErasures != nil && j.cfg.MayLackErasures()
}

func (j *Jobs) erasures() []*pb.ErasedKeys_Entry {
	if j.cfg.Erasures == nil {
		return nil
	}
	return j.cfg.Erasures().GetEntries()
}

// awaitErasures gives a node that has just started a moment to hear of the erasures, and otherwise sends the caller to another.
// Ranges give a plan their erased keys too, so only the node's own list keeps those out of an answer.
func (j *Jobs) awaitErasures(ctx context.Context) error {
	const poll = 10 * time.Millisecond
	until := j.rt.Mono() + min(previewPoll, j.rt.Remaining(ctx)/2)
	for j.mayLackErasures() {
		if j.rt.Mono() >= until || !sched.Sleep(ctx, j.rt, poll) {
			return pb.Errorf(pb.Code_NOT_LEADER, "node %d has yet to hear from the meta range which keys are erased", j.cfg.Node)
		}
	}
	return nil
}

// awaitErasuresFor is awaitErasures if hideErased could have anything to take out of the records.
func (j *Jobs) awaitErasuresFor(ctx context.Context, jobs ...*pb.Job) error {
	for _, job := range jobs {
		if a := job.GetAccount(); (job.GetNarrowing() != nil || job.GetFix().GetSet() != nil) && !undecided(job) ||
			len(a.GetNegativeKeys())+len(a.GetAddsOnlyKeys())+len(a.GetHolding())+len(a.GetOutsidePrefixes())+len(a.GetOutsideSpans()) > 0 {
			return j.awaitErasures(ctx)
		}
	}
	return nil
}

// hideErased returns a job's record without what it says of keys that have since been erased.
func (j *Jobs) hideErased(job *pb.Job) *pb.Job {
	erased := j.plans.Erased()
	if job == nil || len(erased) == 0 {
		return job
	}
	job = job.CloneVT()
	if unquoteJob(job, j.erasures()); job.Account != nil {
		hideErasedIn(job.Account, erased)
	}
	return job
}

// hideErasedIn takes erased keys out of an account. A prefix or a span's bound can be a whole key, so those go too.
// The advice to widen a rewind then has the erasure's own span, which is on record anyway.
func hideErasedIn(a *pb.Account, erased []*pb.Span) {
	without := func(count uint64, named [][]byte) (uint64, [][]byte) {
		rest := slices.DeleteFunc(named, func(key []byte) bool { return keys.Has(erased, key) })
		return count - uint64(len(named)-len(rest)), rest
	}
	a.Negative, a.NegativeKeys = without(a.Negative, a.NegativeKeys)
	a.AddsOnly, a.AddsOnlyKeys = without(a.AddsOnly, a.AddsOnlyKeys)

	outside := slices.Clone(a.OutsideSpans)
	for _, span := range a.OutsideSpans {
		outside = append(outside, keys.Overlapping(erased, keys.Point(span.Start))...)
		if len(span.End) > 0 {
			outside = append(outside, keys.Overlapping(erased, keys.Point(span.End))...)
		}
	}
	for _, p := range a.OutsidePrefixes {
		outside = append(outside, keys.Overlapping(erased, keys.Point(p.Prefix))...)
	}
	isErased := func(p *pb.PrefixCount) bool { return keys.Covers(erased, keys.Prefix(p.Prefix)) }
	a.Holding, a.OutsidePrefixes = slices.DeleteFunc(a.Holding, isErased), slices.DeleteFunc(a.OutsidePrefixes, isErased)
	a.OutsideSpans = keys.Normalize(outside)
}

// checkNotPurged refuses a job if a purge may have taken writes that its saved preview read. A plan as of the preview's
// timestamp is then not the one that was audited, and comparing with it would show no difference.
func (c *coordinator) checkNotPurged(ctx context.Context) error {
	if !c.mayLackErasures() && !keys.Meet(c.plans.Erased(), c.asked) {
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
