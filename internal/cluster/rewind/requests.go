package rewind

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

const (
	// maxRunning bounds the jobs that have not ended, since each pins history and writes to the meta range.
	maxRunning = 1000
	maxListed  = 200
	// A wait looks at the record after each tenth of the time that it has lasted, within these bounds.
	shortestPoll = 5 * time.Millisecond
	longestPoll  = 100 * time.Millisecond
	longestWait  = time.Minute
	// resolvingWait is how long an answer waits for the jobs in it that are about to be done.
	resolvingWait = time.Second
	// longestMatch is how long a start looks for something to rewind. After that the job is recorded, and goes on looking.
	longestMatch = 750 * time.Millisecond
)

// Handle serves StartRewind, GetRewind, CancelRewind, ListRewinds, PreviewRewind, CountSlice, UseCache and GetLeftKeys. The request has passed kinds.Check.
func (j *Jobs) Handle(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	var job *pb.Job
	var err error
	switch op := req.GetOp().(type) {
	case *pb.Request_StartRewind:
		start := op.StartRewind
		if start.Piece != nil {
			return &pb.Response{}, j.storePiece(ctx, req.User, start.List, start.Piece)
		}
		if job, err = j.start(ctx, req.User, start); errors.Is(err, errNoTicket) {
			return j.issueTicket(ctx)
		}
		if start.List != nil && job.GetList().GetId() != start.List.Id && (err == nil || (trouble{err: err}).final() || pb.Is(err, pb.Code_CONFLICT) || pb.Is(err, pb.Code_FUTURE)) {
			// No job will claim it. If this fails, it expires.
			_ = j.dropUnclaimed(ctx, func(upload *pb.Job) bool {
				return upload.List.Id == start.List.Id && upload.User == req.User
			})
		}
	case *pb.Request_GetRewind:
		job, err = j.get(ctx, op.GetRewind, time.Duration(req.TimeoutMs)*time.Millisecond)
	case *pb.Request_CancelRewind:
		job, err = j.cancelJob(ctx, req.User, op.CancelRewind.GetId())
	case *pb.Request_PreviewRewind:
		if err := j.awaitErasures(ctx); err != nil {
			return nil, err
		}
		return j.previews.ask(ctx, op.PreviewRewind)
	case *pb.Request_CountSlice:
		count, err := j.plans.CountSlice(ctx, op.CountSlice)
		return &pb.Response{Result: &pb.Response_SliceCount{SliceCount: count}}, err
	case *pb.Request_UseCache:
		result, err := j.plans.UseCache(op.UseCache)
		return &pb.Response{Result: &pb.Response_CacheResult{CacheResult: result}}, err
	case *pb.Request_GetLeftKeys:
		return j.leftKeys(ctx, op.GetLeftKeys)
	case *pb.Request_ListRewinds:
		return j.list(ctx, op.ListRewinds)
	default:
		err = pb.Errorf(pb.Code_INVALID, "the request is not about rewinds")
	}
	// A job has an account only once it is decided. A start or a cancellation that finds it so has changed nothing, and may be refused.
	if err == nil {
		err = j.awaitErasuresFor(ctx, job)
	}
	if err != nil {
		return nil, err
	}
	return &pb.Response{Result: &pb.Response_Job{Job: j.shown(job)}}, nil
}

// shown returns a job as its users see it. They learn of its commit only once its ranges have logged that.
// Until then the meta range alone may have the decision, and a recovery of that range would cancel the job.
func (j *Jobs) shown(job *pb.Job) *pb.Job {
	if job.GetPhase() == pb.Job_RESOLVING {
		job = job.CloneVT()
		job.At, job.Account, job.Drift = 0, nil, nil
	}
	return j.hideErased(job)
}

// awaitResolving replaces the jobs that are decided with their records once they are done, if that is soon.
// So whoever has read a rewind's effect, and then asks for it, is as a rule told that it has committed.
func (j *Jobs) awaitResolving(ctx context.Context, jobs []*pb.Job) []*pb.Job {
	until := j.rt.Mono() + min(resolvingWait, j.rt.Remaining(ctx)/2)
	for i, job := range jobs {
		if job.Phase == pb.Job_RESOLVING {
			if later, err := j.await(ctx, job.Id, until-j.rt.Mono()); err == nil {
				jobs[i] = later
			}
		}
	}
	return jobs
}

// start records a job and coordinates it. If the outcome of recording it is lost, the job is adopted like any orphan.
func (j *Jobs) start(ctx context.Context, user string, req *pb.StartRewind) (*pb.Job, error) {
	if err := j.checkFix(ctx, req.Fix); err != nil {
		return nil, err
	}
	if req.Ticket == 0 {
		return nil, errNoTicket
	}
	steps := stopwatch.New(j.rt)
	ctx = steps.Watch(ctx)
	plan, err := j.plan(ctx, req)
	if err != nil {
		return nil, err
	}
	// A refusal goes by how things are now. It counts only if the token has not started a job already.
	settings, refusal := j.applyAlwaysLeave(ctx, plan, req)
	if refusal == nil {
		refusal = j.applyAudit(ctx, plan, req.Audit)
	} else if settings.Settings == nil { // they could not be read
		return nil, refusal
	}
	if refusal == nil {
		refusal = j.checkUnrelated(ctx, plan)
	}
	plan.User = user
	tokenKey := fmt.Sprintf("%s%x/%x", tokenPrefix, user, req.Token)
	var job *pb.Job
	var isNew bool
	var matched bool
	matching := sched.NewGroup(j.rt) // beside the reads of the records, so that it adds no round trip
	matching.Go(func() {
		if refusal != nil {
			return
		}
		if matched, refusal = j.match(ctx, plan); refusal == nil {
			refusal = j.checkOldHistory(ctx, req, plan)
		}
	})
	defer matching.Wait()
	number := numbering{Jobs: j}
	err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		if err := tx.Prefetch(tokenKey, keyOf(ticketPrefix, req.Ticket), lastIDKey, lostTokensKey); err != nil {
			return err
		}
		token, err := tx.Get(tokenKey)
		if err != nil {
			return err
		}
		if isNew = token.At == 0; !isNew {
			if job, err = getJob(tx, decodeID(token.Value)); err != nil {
				return err
			}
			if isNew, err = tx.WasNamesake(user, job.Requested); err != nil || !isNew {
				tx.Delete(keyOf(ticketPrefix, req.Ticket))
				return err
			}
		}
		if err := useTicket(tx, req.Ticket); err != nil {
			return err
		}
		if err := cmp.Or(checkUnsent(tx, req), checkNewest(tx, req.IfNewest)); err != nil {
			return err
		}
		job, err = j.record(ctx, tx, plan, func() (uint64, error) {
			if matching.Wait(); refusal != nil {
				return 0, refusal
			}
			return number.next(ctx, tx)
		})
		if err != nil {
			return err
		}
		if len(req.Token) > 0 {
			tx.Put(tokenKey, encodeID(job.Id))
		}
		return tx.Audit(subjectOf(job))
	})
	if err != nil {
		return nil, err
	}
	if !isNew {
		matching.Wait() // it reads the plan
		if req.FoundTo || plan.Fix != nil && !plan.Rule.Selective() {
			plan.To = job.To
		}
		return job, j.checkSamePlan(ctx, job, plan, req.Leave)
	}
	steps.Lap("record")
	j.launch(&coordinator{job: job, steps: steps, asked: plan.Spans, matched: matched, settings: settings, numbers: lowered.Of(job, plan.Spans, settings.Settings)})
	return job, nil
}

// checkNewest refuses a conditional start if a job has been recorded above the newest that its sender saw.
// Ids need not be recorded in order. Yet of two such starts that did not see each other's jobs, only one commits:
// when the first does, nothing is above what it saw, so the other saw no more than that, and the first job's id is higher.
func checkNewest(tx *meta.Tx, newest *uint64) error {
	if newest == nil {
		return nil
	}
	none, err := tx.NoneAbove(jobPrefix, keyOf(jobPrefix, *newest))
	if err == nil && !none {
		return pb.Errorf(pb.Code_CONFLICT, "another rewind or fix has started meanwhile; nothing was started")
	}
	return err
}

// match looks briefly for something that a plan would rewind. It returns NOT_FOUND if there is surely nothing, and no other error.
func (j *Jobs) match(ctx context.Context, plan *pb.Job) (matched bool, unmatched error) {
	if plan.Undoes != 0 || plan.Fix != nil && !plan.Rule.Selective() || plan.Rule.Selective() && j.previews.finds(specOf(plan, plan.Spans)) {
		return true, nil
	}
	if !j.cfg.Clock.Await(ctx, plan.To) {
		return false, nil
	}
	ctx, cancel := j.rt.WithTimeout(ctx, min(longestMatch, j.rt.Remaining(ctx)/2))
	defer cancel()
	matched, err := j.plans.Matches(ctx, plan.Spans, plan.Leave, plan.To, plan.Rule.GetFilter())
	if err == nil && !matched {
		return false, keys.NothingToRewind(plan.Rule.GetFilter())
	}
	return matched && plan.List == nil, nil // its spans are only an outline
}

// checkSamePlan refuses a plan whose token has started a job that does something else. The reason may differ.
func (j *Jobs) checkSamePlan(ctx context.Context, job, plan *pb.Job, leave []*pb.Span) error {
	spans, err := j.allSpans(ctx, job)
	if err != nil {
		return err
	}
	if plan.Undoes != 0 { // its request names no keys
		leave = plan.Leave
	}
	// The settings may have changed in between, and a plain rewind does not say which of its left keys came from them.
	leavesOthers := len(keys.Subtract(job.Leave, keys.Union(job.AlwaysLeft, leave)))+len(keys.Subtract(leave, keys.Union(plan.AlwaysLeft, job.Leave))) > 0
	sameLeave := len(keys.Subtract(job.Leave, plan.Leave))+len(keys.Subtract(plan.Leave, job.Leave)) == 0
	if sameLeave && (!plan.Rule.Selective() || plan.Undoes != 0) { // the flag has made no difference, and records below cluster version 5 lack it
		plan = plan.CloneVT()
		plan.IgnoreAlwaysLeave = job.IgnoreAlwaysLeave
	}
	if leavesOthers || !bytes.Equal(meaning(job, spans), meaning(plan, plan.Spans)) {
		return pb.Errorf(pb.Code_CONFLICT, "the token has already started rewind %d, which has another plan; nothing was started", job.Id)
	}
	return nil
}

// meaning encodes what a job does but for the keys that it leaves, in whichever disk format it was recorded.
func meaning(job *pb.Job, spans []*pb.Span) []byte {
	meant := &pb.Job{Spans: spans, To: job.To, Undoes: job.Undoes, IgnoreAlwaysLeave: job.IgnoreAlwaysLeave, MaxDiscards: job.MaxDiscards}
	if job.List != nil { // its spans are only an outline, which depends on the pins
		meant.Spans, meant.List = nil, &pb.KeyList{Digest: job.List.Digest}
	}
	meant.Rule = &pb.Rule{Filter: filterWith(job.Rule.GetFilter(), job.OnlyTag), Dependents: job.Rule.GetDependents()}
	if job.Fix != nil { // a sender that tries again takes a later snapshot
		meant.Fix = &pb.Fix{Source: job.Fix.Source}
	}
	return encode(meant)
}

// filterWith adds a tag to a filter, unless it is empty.
func filterWith(f *pb.Filter, tag string) *pb.Filter {
	if tag != "" {
		f = cmp.Or(f.CloneVT(), new(pb.Filter))
		f.Tags = append(f.Tags, tag)
	}
	if f.Empty() {
		return nil
	}
	return f
}

// plan returns what a request asks for, as a job with all its spans and no id.
func (j *Jobs) plan(ctx context.Context, req *pb.StartRewind) (*pb.Job, error) {
	if at := req.Seen.GetAt(); !j.cfg.Clock.Await(ctx, at) { // its coordinators move their clocks there
		return nil, pb.Errorf(pb.Code_FUTURE, "the time of the preview, %s, has yet to come", hlc.Format(at))
	}
	if req.Undoes == 0 {
		job := &pb.Job{Spans: req.Spans, To: req.To, Leave: req.Leave, MaxDiscards: req.MaxDiscards, Reason: req.Reason, List: req.List, Seen: req.Seen}
		job.NotCounters, job.Narrowing, job.Fix = req.NotCounters, req.Narrowing, req.Fix
		job.Rule = &pb.Rule{Filter: filterWith(req.Filter, req.OnlyTag), Dependents: req.Dependents, Listed: req.List != nil}
		return job, nil
	}
	undone, err := j.read(ctx, req.Undoes)
	if err != nil {
		return nil, err
	}
	if undone.At == 0 {
		return nil, pb.Errorf(pb.Code_CONFLICT, "%s has not committed, so there is nothing to undo", subjectOf(undone))
	}
	if undone.SpanCount == 0 {
		return nil, pb.Errorf(pb.Code_CONFLICT, "rewind %d cannot be undone: %s; rewind its keys to %d instead", undone.Id, lostPlan, undone.At-1)
	}
	j.cfg.Clock.Forward(undone.At) // another node's clock issued it, and may be ahead
	spans, err := j.allSpans(ctx, undone)
	return &pb.Job{Spans: spans, To: undone.At - 1, Leave: undone.Leave, AlwaysLeft: undone.AlwaysLeft, Rule: undone.UndoRule(req.Dependents), Undoes: undone.Id, Reason: req.Reason}, err
}

func (j *Jobs) get(ctx context.Context, req *pb.GetRewind, timeout time.Duration) (*pb.Job, error) {
	var patience time.Duration
	if req.GetWait() {
		limit := min(j.rt.Remaining(ctx), cmp.Or(timeout, longestWait), longestWait)
		patience = limit - min(limit/4, time.Second) // the answer needs time to get back
	}
	job, err := j.await(ctx, req.GetId(), patience)
	if pb.Is(err, pb.Code_NOT_FOUND) {
		if err = j.voidTickets(ctx); err == nil {
			job, err = j.read(ctx, req.GetId())
		}
	}
	if err == nil && !req.GetWait() {
		job = j.awaitResolving(ctx, []*pb.Job{job})[0]
	}
	found, _ := j.meters.Load(req.GetId())
	if meter, _ := found.(*repair.Meter); err == nil && meter != nil && job.Phase == pb.Job_ARMING && job.Fix == nil {
		job.Progress = meter.Progress()
	}
	if err == nil && req.GetAllSpans() {
		job.Spans, err = j.allSpans(ctx, job)
	}
	return job, err
}

// await returns a job's record once it has ended, or when patience runs out.
func (j *Jobs) await(ctx context.Context, id uint64, patience time.Duration) (*pb.Job, error) {
	signal, stop := j.runner.Watch(id)
	defer stop()
	for began := j.rt.Mono(); ; {
		job, err := j.read(ctx, id)
		waited := j.rt.Mono() - began
		if err != nil || ended(job) || waited >= patience || j.ctx.Err() != nil {
			return job, err
		}
		poll := longestPoll
		if !j.runner.Coordinates(id) { // or it will be told
			poll = min(max(waited/10, shortestPoll), poll)
		}
		signal.Wait(ctx, min(poll, patience-waited))
		if ctx.Err() != nil {
			return job, nil
		}
	}
}

// cancelJob ends a job that has not committed. Its coordinator lifts any fences, or else they lapse.
func (j *Jobs) cancelJob(ctx context.Context, user string, id uint64) (*pb.Job, error) {
	job, err := j.change(ctx, id, func(job *pb.Job) {
		if undecided(job) {
			job.Phase, job.WaitingForRange, job.Detail = pb.Job_CANCELLED, 0, ""
			if user != "" {
				job.Detail = "cancelled by " + user
			}
		}
	})
	if err != nil || job.At == 0 {
		return job, err
	}
	if job.Phase != pb.Job_DONE {
		// The refusal tells of the decision, so it waits for the timekeepers. A job that is done has waited already.
		if err := j.cfg.Order.AwaitQuorumAck(ctx, job.At); err != nil {
			return nil, err
		}
		return nil, pb.Errorf(pb.Code_CONFLICT, "%s is being committed, so it cannot be cancelled; wait for it, and then undo it", subjectOf(job))
	}
	return nil, pb.Errorf(pb.Code_CONFLICT, "%s has committed, so it cannot be cancelled; undo it instead", subjectOf(job))
}

func (j *Jobs) list(ctx context.Context, req *pb.ListRewinds) (*pb.Response, error) {
	opts := []meta.Option{meta.Reverse(), meta.Limit(int(min(cmp.Or(req.GetLimit(), maxListed), maxListed)))}
	if req.GetBefore() != 0 {
		opts = append(opts, meta.Below(keyOf(jobPrefix, req.Before)))
	} else if err := j.voidTickets(ctx); err != nil {
		return nil, err
	}
	entries, err := j.cfg.Meta.List(ctx, jobPrefix, opts...)
	if err != nil {
		return nil, err
	}
	jobs, err := meta.DecodeAll[pb.Job](entries)
	jobs = j.awaitResolving(ctx, jobs)
	if err := j.awaitErasuresFor(ctx, jobs...); err != nil {
		return nil, err
	}
	for i, job := range jobs {
		jobs[i] = j.shown(job)
	}
	return &pb.Response{Result: &pb.Response_Jobs{Jobs: &pb.JobList{Jobs: jobs}}}, err
}
