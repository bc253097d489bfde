package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// checkCutAfterFix refuses a rewind that cuts transactions, if a fix may have reversed the adds that it would.
//
// A transaction that a fix has reverted is still on. What keeps a rewind from taking it back again is the fix's put over one
// of its keys, and a rewind that decides each key by itself would not look there.
func (j *Jobs) checkCutAfterFix(ctx context.Context, plan *pb.Job) error {
	if plan.Fix != nil || plan.Undoes != 0 || !plan.Rule.Selective() || plan.Rule.Dependents != pb.Rule_CUT {
		return nil
	}
	// undone says of each job that has an undo whether that has surely taken all of it back.
	undone := map[uint64]bool{}
	for opts := []meta.Option{meta.Reverse(), meta.Limit(maxListed)}; ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, opts...)
		if err != nil {
			return err
		}
		jobs, err := meta.DecodeAll[pb.Job](entries)
		for _, job := range jobs {
			if _, redone := undone[job.Id]; job.Undoes != 0 && job.At != 0 {
				undone[job.Undoes] = !redone && job.Account.GetKept()+job.Account.GetCut() == 0
			} else if !undone[job.Id] && mayHaveReversedAdds(job, plan) {
				return pb.Errorf(pb.Code_REFUSED, "fix %d may have reversed some of the chosen adds already, and a rewind that cuts transactions would reverse them again; "+
					"keep transactions whole, or undo that fix first, or choose its tag %s too", job.Id, pb.FixTag(job.Id))
			}
		}
		if err != nil || len(jobs) < maxListed || jobs[len(jobs)-1].Requested <= plan.To {
			return err
		}
		opts = append(opts[:2], meta.Below(keyOf(jobPrefix, jobs[len(jobs)-1].Id)))
	}
}

// mayHaveReversedAdds errs towards true. A fix that has not run to its end may have made more adds than it has counted.
func mayHaveReversedAdds(fix, rewind *pb.Job) bool {
	theirs, ours := fix.Rule.GetFilter(), rewind.Rule.Filter
	return fix.Fix.GetRevert() != nil && fix.Fix.At > rewind.To && (fix.Phase != pb.Job_DONE || fix.FixAccount.GetAdds() > 0) &&
		(int(fix.SpanCount) > len(fix.Spans) || keys.Meet(fix.Spans, rewind.Spans)) && mayShareTags(theirs, ours) &&
		(ours.ByID() || !ours.Matches(pb.FixTag(fix.Id), fix.User, fix.FixAccount.GetEnded()))
}

func mayShareTags(a, b *pb.Filter) bool {
	names := func(f, other *pb.Filter) bool {
		byTag := &pb.Filter{Tags: other.Tags, TagPrefixes: other.TagPrefixes, Untagged: other.Untagged}
		return slices.ContainsFunc(slices.Concat(f.Tags, f.TagPrefixes), func(tag string) bool { return byTag.Matches(tag, "", 0) })
	}
	return !a.ByTag() || !b.ByTag() || a.Untagged && b.Untagged || names(a, b) || names(b, a)
}
