package rewind

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A revert reverses an add by adding the opposite, and both stay in force. Only its put over the same transaction's document
// ties the two together:
//
//	doc       bad put ── the fix's put      which holds the bad transaction, and comes back only on top of it
//	balance   add 5 ──── add -5             which build on nothing
//
// That is enough while every job treats those transactions whole. So there is one rule: once a job may have cut them, no job
// may take back the adds while the fix may be in force, or bring the fix back. That goes for the job that cuts, too.
//
// Two kinds of job are exempt, since they give each key a state that it has had: a plain rewind, and the undo of the
// latest job, if it leaves nothing out. The rule goes by the jobs' records alone, so it also refuses some jobs that would be right.

// effect is what a job may do to a fix, and to the transactions that the fix chose.
type effect uint8

const (
	takesAdds effect = 1 << iota
	restoresAdds
	takesFix
	restoresFix
	// switchesRival is for the writes of another fix of the same transactions.
	switchesRival
)

// undone returns the effect of the job's undo.
func (e effect) undone() effect {
	const takes = takesAdds | takesFix
	return e&takes<<1 | e>>1&takes | e&switchesRival
}

// reversal follows one fix that reverses adds through the other jobs, in the order of their commits. All have their whole spans.
type reversal struct {
	fix   *pb.Job
	spans []*pb.Span
	state
	// steps has the jobs so far that had an effect, and rivals the other fixes among them.
	steps  []step
	rivals []*pb.Job
	// switched is when the last of those ended, and fixSwitched the last that may have switched the fix.
	switched, fixSwitched int64
	// everCut says that one of them may have cut the transactions, whatever has been undone since.
	everCut bool
}

// state is what the fix and the jobs since have left. An undo of all that the latest did restores the state before it.
type state struct {
	latest  *pb.Job
	inForce bool
	// cutBy is a job that may have cut the transactions, or nil. The fix itself reverts only those that it finds whole.
	cutBy *pb.Job
}

type step struct {
	job *pb.Job
	effect
	// cuts says that it may switch only part of a transaction, and earlier that it ended before the fix began.
	cuts, earlier bool
	before, after state
}

// never is when a job ends that has yet to.
const never = math.MaxInt64

func endOf(job *pb.Job) int64 { return cmp.Or(job.At, never) }

// reversesAdds reports whether a job is a fix that may have reversed an add, or may yet.
func reversesAdds(job *pb.Job) bool {
	revert := job.GetFix().GetRevert()
	// A last-resort recovery may have found the commit, and not the account.
	return revert != nil && len(revert.Fields) == 0 && !job.Rule.ByKey() && (undecided(job) || job.At != 0 && (job.FixAccount == nil || job.FixAccount.Adds > 0))
}

// mayBePartial reports whether a last-resort recovery may have lost a job's commit in some ranges, and so cut its transactions.
func mayBePartial(job *pb.Job) bool { return job.At != 0 && job.Failure == pb.Code_UNKNOWN_OUTCOME }

// canSwitch reports whether a job may have changed which adds count, or may yet.
func canSwitch(job *pb.Job) bool {
	return reversesAdds(job) || job.Fix == nil && (job.At != 0 || undecided(job))
}

// follow returns what some jobs have made of a fix, which is one of them.
func follow(fix *pb.Job, jobs []*pb.Job) *reversal {
	r := &reversal{fix: fix, spans: notLeft(fix, fix.Spans)}
	timeOf := func(job *pb.Job) int64 {
		if job == fix {
			return fix.Requested
		}
		return endOf(job)
	}
	for _, job := range slices.SortedStableFunc(slices.Values(jobs), func(a, b *pb.Job) int { return cmp.Compare(timeOf(a), timeOf(b)) }) {
		r.take(job)
	}
	return r
}

func (r *reversal) take(job *pb.Job) {
	s, target := r.stepOf(job)
	if s.effect == 0 {
		return
	}
	whole := job.At != 0 && job.Fix == nil && !mayBePartial(job) && job.Account.GetKept()+job.Account.GetCut() == 0
	switch r.everCut = r.everCut || s.cuts; {
	case s.earlier:
	case whole && r.isLatest(target):
		r.state = target.before
	default:
		r.latest, r.inForce = job, s.effect&restoresFix != 0 || r.inForce && (!whole || job.Undoes != r.fix.Id)
		if s.cuts {
			r.cutBy = cmp.Or(r.cutBy, job)
		}
	}
	if r.switched = max(r.switched, endOf(job)); s.effect&(takesFix|restoresFix) != 0 {
		r.fixSwitched = max(r.fixSwitched, endOf(job))
	}
	if job.Fix != nil && job != r.fix {
		r.rivals = append(r.rivals, job)
	}
	s.after = r.state
	r.steps = append(r.steps, s)
}

func (r *reversal) isLatest(s *step) bool { return s != nil && !s.earlier && s.after == r.state }

// stepOf works out what a job may do next. target is the step that it undoes, or nil.
func (r *reversal) stepOf(job *pb.Job) (s step, target *step) {
	s = step{job: job, before: r.state, earlier: job != r.fix && endOf(job) <= r.fix.Requested}
	undoes := job.Rule.GetUndoes()
	if i := slices.IndexFunc(r.steps, func(s step) bool {
		return undoes != 0 && s.job.At == undoes || job.Undoes != 0 && s.job.Id == job.Undoes
	}); i >= 0 {
		target = &r.steps[i]
	}
	// Where there is a cut, a job finds only part of a transaction to switch. A plain rewind can also go back to one.
	s.cuts = r.leavesOut(job) || mayBePartial(job) || target != nil && target.cuts || r.cutBy != nil || r.everCut && (s.earlier || !job.Rule.Selective())
	switch {
	case job == r.fix:
		s.effect, s.cuts = restoresFix, mayBePartial(job)
	case !keys.Meet(r.spans, notLeft(job, job.Spans)):
	case undoes != 0 && target != nil:
		s.effect = target.undone()
	case undoes != 0:
	case job.Rule.Selective() || job.OnlyTag != "":
		s.effect = r.effectOfFilter(job)
	case endOf(job) > r.fix.To && job.To < max(r.switched, r.fix.Fix.At):
		if s.effect = takesAdds | restoresAdds; job.To < r.fixSwitched {
			s.effect |= takesFix
		}
		if r.fix.Requested <= job.To && job.To < r.fixSwitched {
			s.effect |= restoresFix
		}
	}
	return s, target
}

// effectOfFilter is for a filtered rewind or a revert.
func (r *reversal) effectOfFilter(job *pb.Job) (e effect) {
	filter, chosen := filterWith(job.Rule.GetFilter(), job.OnlyTag), r.fix.Rule.GetFilter()
	if job.Rule.GetDependents() == pb.Rule_UNDO { // it may discard anything
		filter = nil
	}
	if max(job.To, r.fix.To) < min(endOf(job), r.fix.Fix.At, cmp.Or(chosen.GetUntil(), never), cmp.Or(filter.GetUntil(), never)) && filter.SharesTagWith(chosen) {
		e |= takesAdds
	}
	chooses := func(fix *pb.Job) bool {
		return job.To < endOf(fix) && fix.Requested < endOf(job) && filter.Matches(pb.FixTag(fix.Id), fix.User, fix.Requested)
	}
	if chooses(r.fix) {
		e |= takesFix
	}
	if slices.ContainsFunc(r.rivals, chooses) {
		e |= switchesRival
	}
	return e
}

// leavesOut reports whether a job may decide one of the fix's keys without regard to another.
// A filtered job whose spans are too narrow does not: it finds that the transaction also wrote outside them.
func (r *reversal) leavesOut(job *pb.Job) bool {
	return job.Rule.ByKey() || job.Rule.GetListed() || job.OnlyTag != "" || keys.Meet(r.spans, job.Leave) ||
		!job.Rule.Selective() && len(keys.Subtract(r.spans, job.Spans)) > 0
}

// objection is why a job must not commit. The zero objection is none.
type objection struct {
	refusal *pb.Error
	// ifItKeeps limits it to a plan that leaves some transaction as it is.
	ifItKeeps bool
}

// to returns the refusal of a plan that has an account, or nil.
func (o objection) to(account *pb.Account) *pb.Error {
	if o.ifItKeeps && account.GetKept() == 0 {
		return nil
	}
	return o.refusal
}

// judge applies the rule to a job that would come next.
func (r *reversal) judge(job *pb.Job) objection {
	s, target := r.stepOf(job)
	latest, id := job.Rule.GetUndoes() != 0 && r.isLatest(target), r.fix.Id
	why := "this may cut their transactions"
	switch {
	case !job.Rule.Selective(), latest && job.Rule.ByKey(), !s.cuts:
		return objection{}
	case r.cutBy != nil && mayBePartial(r.cutBy):
		why = "a recovery may have lost part of " + subjectOf(r.cutBy)
	case r.cutBy != nil:
		why = subjectOf(r.cutBy) + " may have cut their transactions"
	}
	switch {
	case s.effect&restoresFix != 0:
		return objection{pb.Errorf(pb.Code_REFUSED, "this may bring back fix %d, which reversed some adds, and %s, so those could be taken back twice: "+
			"run that fix or this repair afresh", id, why), latest}
	case s.effect&takesAdds != 0 && r.inForce && !r.takesBoth(job):
		return objection{pb.Errorf(pb.Code_REFUSED, "fix %d may have reversed some of these adds, and %s, so they could be taken back twice: "+
			"undo that fix first, or rewind with --dependents cut and choose the tag %s too", id, why, pb.FixTag(id)), latest}
	}
	return objection{}
}

// takesBoth reports whether a rewind surely takes back the opposite of each add that it takes back.
func (r *reversal) takesBoth(job *pb.Job) bool {
	filter, fix := job.Rule.GetFilter(), r.fix
	return job.Fix == nil && filter != nil && !filter.ByID() && job.Rule.Dependents != pb.Rule_KEEP && endOf(fix) != never &&
		job.To <= fix.Requested && filter.Matches(pb.FixTag(fix.Id), fix.User, endOf(fix))
}
