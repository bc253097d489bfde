package rewind

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const (
	lostPlan = "its plan was lost with the meta range"
	lostFix  = "it was a fix, and " + lostPlan
	// skippedIDs keeps the id of a rewind that was lost without a trace from coming to mean another.
	skippedIDs = 1000
)

// RebuildingReads returns the prefixes of the records that Rebuild needs.
func RebuildingReads() []string { return []string{jobPrefix, lastIDKey, string(beats), ticketPrefix} }

// Rebuild settles the jobs of a meta range that may have lost its latest records, and notes them in the recovery.
//
// A rewind has committed if any range says so. Its remaining fences then commit too, as they ask for the outcome.
// Every other undecided job is cancelled. Nobody has seen it take effect, and its user may have cancelled it already.
func Rebuild(b *meta.Rebuilding, from *pb.RebuildMeta) error {
	stored, err := meta.DecodeAll[pb.Job](b.List(jobPrefix))
	if err != nil {
		return err
	}
	jobs, commits, last := map[uint64]*pb.Job{}, map[uint64]*pb.RewindCommit{}, decodeID(b.Get(lastIDKey).Value)
	running := map[uint64]bool{}
	for _, beat := range b.List(string(beats)) {
		running[decodeID(beat.Value)] = true
	}
	for _, pin := range from.Known.Policy.Pins {
		if id, _ := strconv.ParseUint(strings.TrimPrefix(pin.Name, "rewind/"), 10, 64); id != 0 && pin.Name == pinName(id) {
			running[id], jobs[id] = true, &pb.Job{Id: id, To: pin.At, User: pin.Owner, Requested: from.Recovery.At, Reason: lostPlan}
		}
	}
	for _, seen := range from.Rewinds {
		if jobs[seen.Job] = lostJob(seen, from.Recovery.At); seen.At != 0 {
			commits[seen.Job] = seen
		}
	}
	for _, job := range stored {
		jobs[job.Id] = job
	}
	for _, id := range slices.Sorted(maps.Keys(jobs)) {
		job := jobs[id]
		// A backup's records show as cancelled the jobs that had not committed by its timestamp.
		open := undecided(job) || job.Detail == notRestored && from.Backup != ""
		if last = max(last, id); open || job.At == 0 && commits[id] != nil {
			if mayMiss(from.Gaps, job, commits[id].GetAt()) {
				job.Failure = pb.Code_UNKNOWN_OUTCOME
			}
			settle(b.Tx, job, commits[id], from.Recovery)
		}
		if running[id] && ended(job) {
			notePriority(b.Tx, job, true)
			noteRunning(b.Tx, job)
		}
	}
	for _, ticket := range b.List(ticketPrefix) { // it may have been used since
		b.Tx.Delete(ticket.Key)
	}
	b.Tx.Put(lostTokensKey, nil)
	b.Tx.PutMessage(lostRepairsKey, &pb.Gap{Until: from.Recovery.At})
	b.Tx.Put(lastIDKey, encodeID(last+skippedIDs))
	return nil
}

// lostJob stands in for the record of a job that only the ranges know of.
func lostJob(seen *pb.RewindCommit, requested int64) *pb.Job {
	job := &pb.Job{Id: seen.Job, To: seen.To, Requested: requested, Reason: lostPlan}
	if seen.Fix {
		job.Reason = lostFix
	}
	return job
}

// mayMiss reports whether some keys that are about to be rebuilt may lack a job's commit.
func mayMiss(gaps []*pb.Gap, job *pb.Job, at int64) bool {
	allKnown := job.SpanCount > 0 && uint64(len(job.Spans)) == job.SpanCount
	return slices.ContainsFunc(gaps, func(gap *pb.Gap) bool {
		return gap.After < at && (!allKnown || len(keys.Overlapping(job.Spans, gap.Span)) > 0)
	})
}

// settle ends a job, by a commit unless that is nil.
func settle(tx *meta.Tx, job *pb.Job, commit *pb.RewindCommit, r *pb.Recovery) {
	if commit != nil {
		job.Phase, job.Detail, job.At, job.Attempt, job.Requested = pb.Job_DONE, "", commit.At, commit.Attempt, min(job.Requested, commit.At)
		r.FoundRewinds = append(r.FoundRewinds, job.Id)
	} else {
		job.Phase, job.Detail = pb.Job_CANCELLED, "the meta range was recovered before this rewind reached any range"
		r.CancelledRewinds = append(r.CancelledRewinds, job.Id)
	}
	job.WaitingForRange, job.Priority = 0, false
	putJob(tx, job)
}

// NoteFound records a commit that Rebuild did not hear of, unless the job's record has it, and notes that in the recovery.
func (j *Jobs) NoteFound(ctx context.Context, commit *pb.RewindCommit, r *pb.Recovery) error {
	var found bool
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		job, err := getJob(tx, commit.Job)
		if pb.Is(err, pb.Code_NOT_FOUND) {
			job = lostJob(commit, commit.At)
		} else if err != nil {
			return err
		}
		// An earlier try may have got as far as the job's record.
		if found = job.At == 0 || job.Reason == lostPlan || job.Reason == lostFix || slices.Contains(r.CancelledRewinds, job.Id); job.At == 0 {
			if job.Reason == lostPlan && commit.Fix { // only its pin was known
				job.Reason = lostFix
			}
			settle(tx, job, commit, new(pb.Recovery))
		}
		return nil
	})
	if err == nil && found {
		r.FoundRewinds = slices.Compact(slices.Sorted(slices.Values(append(r.FoundRewinds, commit.Job))))
		r.CancelledRewinds = slices.DeleteFunc(r.CancelledRewinds, func(id uint64) bool { return id == commit.Job })
	}
	return err
}

// missedIDs returns the jobs that some recovered keys may lack.
func (j *Jobs) missedIDs(ctx context.Context) (ids []uint64, _ error) {
	recoveries, err := j.cfg.Meta.Recoveries(ctx)
	for _, r := range recoveries {
		ids = append(ids, r.MissedRewinds...)
	}
	return ids, err
}

// missed is repair.Env.Missed.
func (j *Jobs) missed(ctx context.Context, at int64) (found []*pb.Job, _ error) {
	ids, err := j.missedIDs(ctx)
	if len(ids) == 0 {
		return nil, err
	}
	repeats, err := j.later(ctx, at-1, at)
	if len(repeats) == 0 {
		return nil, err
	}
	found, err = j.later(ctx, slices.MinFunc(repeats, func(a, b *pb.Job) int { return cmp.Compare(a.To, b.To) }).To, at-1)
	return slices.DeleteFunc(found, func(job *pb.Job) bool { return !slices.Contains(ids, job.Id) }), err
}

// CommittedIn returns the ids of the rewinds that committed in a gap of their keys, or may have.
func (j *Jobs) CommittedIn(ctx context.Context, gaps []*pb.Gap) (ids []uint64, _ error) {
	jobs, err := j.all(ctx)
	for _, job := range jobs {
		var lost []*pb.Span
		for _, gap := range gaps {
			if gap.After < job.At && job.At <= gap.Until {
				lost = append(lost, gap.Span.CloneVT())
			}
		}
		if len(lost) == 0 {
			continue
		}
		spans, err := j.allSpans(ctx, job)
		if err != nil {
			return nil, err
		}
		if len(spans) == 0 || keys.Meet(spans, keys.Normalize(lost)) {
			ids = append(ids, job.Id)
		}
	}
	return ids, err
}

func (j *Jobs) all(ctx context.Context) ([]*pb.Job, error) {
	entries, err := j.cfg.Meta.List(ctx, jobPrefix)
	if err != nil {
		return nil, err
	}
	return meta.DecodeAll[pb.Job](entries)
}

// CancelIn cancels the undecided rewinds of some keys that are about to be rebuilt, and returns their ids.
// Their plans may rest on writes that are lost, and the new ranges may lack the pieces that the old ones had acknowledged.
func (j *Jobs) CancelIn(ctx context.Context, dead []*pb.Span) (ids []uint64, _ error) {
	jobs, err := j.all(ctx)
	for _, job := range slices.DeleteFunc(jobs, ended) {
		spans, err := j.allSpans(ctx, job)
		if err == nil && keys.Meet(spans, dead) {
			job, err = j.change(ctx, job.Id, func(job *pb.Job) {
				if noteLostRange(job); undecided(job) {
					job.Phase, job.WaitingForRange, job.Detail = pb.Job_CANCELLED, 0, "some of its keys were recovered after a loss of nodes; start it again"
				}
			})
		}
		if err != nil {
			return nil, err
		} else if job.Phase == pb.Job_CANCELLED {
			ids = append(ids, job.Id)
		}
	}
	return ids, err
}

// noteLostRange keeps a job from passing for a success if one of its ranges may have been lost before it had heard the outcome.
// The survivor may have missed the fence, and drops that of a selective rewind.
func noteLostRange(job *pb.Job) {
	if job.Phase == pb.Job_RESOLVING {
		job.Failure = pb.Code_UNKNOWN_OUTCOME
	}
}

// ForgetPlans keeps any rewind from taking over a plan that a preview has made so far.
func (j *Jobs) ForgetPlans() {
	j.previews.mu.Lock()
	defer j.previews.mu.Unlock()
	for _, k := range j.previews.kept {
		k.spec = digest{}
	}
	j.previews.keptFixes = nil
}
