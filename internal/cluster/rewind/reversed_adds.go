package rewind

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A fix reverses an add by adding the opposite, so the add itself stays in force. What keeps a rewind from taking it back as well
// is the fix's put to another key of its transaction. A rewind that cuts transactions, or leaves that key, does not see the put.
// So it is refused, unless it takes back the fix's writes too.
//
// The two may start together. Each is recorded before it looks for the other, so at least one finds the other. The rewind is then
// refused, or the fix waits until the rewind is decided. That leaves nothing to check inside the fence.

// recordingSkew bounds how much earlier a job was requested than one with a lower id.
const recordingSkew = time.Minute

// blindSpans returns the keys where a fix's put would not keep a rewind from taking back the rest of its transaction.
func (j *Jobs) blindSpans(s repair.Spec) []*pb.Span {
	switch {
	case s.Rule.GetFilter().Empty():
		return nil
	case s.Rule.ByKey():
		return []*pb.Span{{}}
	}
	return keys.Subtract(s.Leave, keys.LeftBySettings(j.cfg.Policy().GetSettings(), false))
}

// checkBlindRewinds returns CONFLICT while a rewind is undecided that the fix would have had refused.
func (r *fixRun) checkBlindRewinds() error {
	if !reversesAdds(r.job) {
		return nil
	}
	ctx, cancel := r.rt.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	running, err := r.cfg.Meta.List(ctx, string(beats))
	if err != nil {
		return err
	}
	for _, beat := range running {
		other, err := r.read(ctx, decodeID(beat.Value))
		if err != nil {
			return err
		}
		s := repair.Spec{Leave: other.Leave, To: other.To, Rule: other.Rule}
		if other.Fix != nil || !undecided(other) || !keys.Meet(r.spans, r.blindSpans(s)) || !reversesAddsOf(r.job, s) {
			continue
		}
		if spans, err := r.allSpans(ctx, other); err != nil {
			return err
		} else if keys.Meet(r.spans, notLeft(other, spans)) {
			return pb.Errorf(pb.Code_CONFLICT, "waiting for rewind %d, which may take back the same adds", other.Id)
		}
	}
	return nil
}

// checkReversedAdds returns REFUSED if a rewind might take back an add that a fix has reversed, or is about to.
func (j *Jobs) checkReversedAdds(ctx context.Context, s repair.Spec) error {
	blind := j.blindSpans(s)
	if len(blind) == 0 {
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
		if err != nil {
			return err
		}
		for _, job := range jobs {
			if _, redone := undone[job.Id]; job.Undoes != 0 && job.At != 0 {
				undone[job.Undoes] = !redone && job.Account.GetKept()+job.Account.GetCut() == 0
			}
			if undone[job.Id] || !reversesAddsOf(job, s) {
				continue
			}
			spans, err := j.allSpans(ctx, job)
			if err != nil {
				return err
			}
			if spans = notLeft(job, spans); keys.Meet(spans, s.Spans) && keys.Meet(spans, blind) {
				return pb.Errorf(pb.Code_REFUSED, "fix %d may have reversed some of these adds, and a rewind of parts of their transactions would do so again: "+
					"rewind whole transactions, or undo that fix first, or choose the tag %s too, with all that it reverted", job.Id, pb.FixTag(job.Id))
			}
		}
		if len(jobs) < maxListed || slices.ContainsFunc(jobs, func(job *pb.Job) bool { return job.Requested < s.To-recordingSkew.Microseconds() }) {
			return nil
		}
		opts = append(opts[:2], meta.Below(keyOf(jobPrefix, jobs[len(jobs)-1].Id)))
	}
}

// reversesAdds reports whether a job is a fix that reverts whole transactions.
func reversesAdds(job *pb.Job) bool {
	revert := job.GetFix().GetRevert()
	return revert != nil && len(revert.Fields) == 0 && !job.Rule.ByKey()
}

// reversesAddsOf reports whether a job may reverse adds that a rewind chooses, by writes that the rewind does not choose. It ignores keys.
func reversesAddsOf(job *pb.Job, s repair.Spec) bool {
	filter := s.Rule.GetFilter()
	switch {
	case !reversesAdds(job), job.Phase == pb.Job_DONE && job.FixAccount.GetAdds() == 0:
		return false
	case s.To <= job.Requested && !filter.ByID() && filter.Matches(pb.FixTag(job.Id), job.User, cmp.Or(job.FixAccount.GetEnded(), filter.Until+1)):
		return false
	}
	return max(job.To, s.To) < min(job.Fix.At, cmp.Or(job.Rule.GetFilter().GetUntil(), job.Fix.At), cmp.Or(filter.Until, job.Fix.At)) &&
		filter.SharesTagWith(job.Rule.GetFilter())
}

// previewReversedAdds returns that refusal, or nil. A preview works without the meta range, so it does not wait long for that.
func (j *Jobs) previewReversedAdds(ctx context.Context, s repair.Spec) *pb.Error {
	ctx, cancel := j.rt.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := j.checkReversedAdds(ctx, s); pb.Is(err, pb.Code_REFUSED) {
		return pb.AsError(err)
	}
	return nil
}
