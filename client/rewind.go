package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// rewindPoll is the longest that a node holds a request for a rewind's outcome.
	rewindPoll = time.Second
	// rewindPause keeps a wait from spinning on a node that answers at once.
	rewindPause = 10 * time.Millisecond
	rewindsPage = 100
)

// Phase is how far a rewind has got.
type Phase int

// The phases of a rewind.
const (
	// Arming waits until every range is ready, and blocks nobody.
	Arming = Phase(pb.Job_ARMING)
	// Fencing holds back traffic in the spans for a moment.
	Fencing = Phase(pb.Job_FENCING)
	// Resolving is decided, and can no longer be cancelled. It counts as committed once its ranges have logged that.
	Resolving = Phase(pb.Job_RESOLVING)
	Done      = Phase(pb.Job_DONE)
	Cancelled = Phase(pb.Job_CANCELLED)
	Failed    = Phase(pb.Job_FAILED)
)

func (p Phase) String() string { return strings.ToLower(pb.Job_Phase(p).String()) }

// Rewind is the record of a rewind. The cluster keeps it for ever.
type Rewind struct {
	ID uint64
	// Spans holds all SpanCount spans if the record is from GetRewind, and otherwise the first few.
	Spans     []Span
	SpanCount int
	// ListedKeys, if not 0, says that the rewind covers only so many of the keys in Spans, which its plan listed.
	ListedKeys uint64
	To         Timestamp
	// Partial says that the rewind also covers keys which the user has no right to see, and that Spans and Account leave them out.
	Partial bool
	// PartialLeave says the same of Leave.
	PartialLeave bool
	// Filter is empty for an undo. OnlyTag is its tag if it tests nothing else, and for an undo the undone rewind's Tag.
	Filter      Filter
	OnlyTag     string
	Leave       []Span
	NotCounters []Span
	Dependents  Dependents
	MaxDiscards *uint64
	// AlwaysLeft is the part of Leave that Policy.AlwaysLeave added.
	AlwaysLeft        []Span
	IgnoreAlwaysLeave bool
	// Account is set once the rewind has committed or been refused.
	// Counted says that there is one: a record of release 0.1.0 has none, and nor has a Partial one.
	Account Account
	Counted bool
	// Undoes is the rewind that this one undoes, or 0.
	Undoes       uint64
	User, Reason string
	Requested    Timestamp
	// At is the commit timestamp, or 0 until there is one.
	At    Timestamp
	Phase Phase
	// Ranges is how many the spans lie in, and Fenced how many of those the rewind stopped in order to commit.
	Ranges, Fenced int
	// WaitingForRange and Detail say what holds the rewind up, or why it failed.
	WaitingForRange uint64
	Detail          string
	// Progress says how far a filtered rewind or an undo has been worked out, if the node that answered is the one doing so.
	Progress Progress
	// Coordinator is the node that runs it.
	Coordinator uint32
	Attempt     uint64
	// Setbacks are what ended its earlier attempts or held it up, oldest first. Of many, the first and the latest are kept.
	Setbacks []Setback
	// Audit is set if it carries out a saved preview. Once it has committed, Drift says how far it differs from that.
	Audit *Audit
	Drift Drift
	// Where is the expression that made Filter.List, if one did.
	Where string
	// Warnings say what a committed rewind has missed, and is still in force. Rewind, WaitRewind and GetRewind set them.
	Warnings []Warning
	// Fix is set if it is a fix.
	Fix *FixRecord

	failure pb.Code
}

// Setback is something that ended an attempt at a rewind, or held it up.
type Setback struct {
	At      Timestamp
	Attempt uint64
	Phase   Phase
	Why     string
}

func setbackOf(s *pb.Setback) Setback {
	return Setback{At: Timestamp(s.At), Attempt: s.Attempt, Phase: Phase(s.Phase), Why: s.Why}
}

// Committed reports whether the rewind is visible to every read.
func (r Rewind) Committed() bool { return r.At != 0 }

// Ended reports whether the record will change no more.
func (r Rewind) Ended() bool { return r.Phase == Done || r.Phase == Cancelled || r.Phase == Failed }

// Undoable reports whether there is anything to undo: it has committed, and is not a fix that wrote nothing.
// A restore always can be, since until then it holds its keys against the undos of earlier repairs.
func (r Rewind) Undoable() bool {
	return r.Committed() && (r.Fix == nil || r.Partial || r.Fix.Account.Writes() > 0 || r.Fix.Plan.Restore != nil)
}

// Tag returns the tag of the versions that the rewind makes.
func (r Rewind) Tag() string {
	if r.Fix != nil {
		return pb.FixTag(r.ID)
	}
	return pb.RewindTag(r.ID)
}

func rewindOf(j *pb.Job) Rewind {
	if j == nil {
		return Rewind{}
	}
	r := Rewind{
		ID: j.Id, Spans: spansOf(j.Spans), SpanCount: int(j.SpanCount), ListedKeys: j.List.GetKeys(), To: Timestamp(j.To), Partial: j.Partial, PartialLeave: j.PartialLeave,
		Filter: filterOf(j.Rule.GetFilter()), Leave: spansOf(j.Leave), NotCounters: spansOf(j.NotCounters), Dependents: Dependents(j.Rule.GetDependents()),
		MaxDiscards: j.MaxDiscards, Account: accountOf(j.Account), Counted: j.Account != nil, failure: j.Failure,
		Undoes: j.Undoes, User: j.User, Reason: j.Reason, Requested: Timestamp(j.Requested), At: Timestamp(j.At),
		Phase: Phase(j.Phase), Ranges: int(j.Ranges), Fenced: int(j.Fenced), WaitingForRange: j.WaitingForRange, Detail: j.Detail,
		AlwaysLeft: spansOf(j.AlwaysLeft), IgnoreAlwaysLeave: j.IgnoreAlwaysLeave, Where: j.Narrowing.GetWhere() + j.Narrowing.GetWhereAmongNamed(), Audit: auditOf(j.Audit), Drift: driftOf(j.Drift),
		Coordinator: j.Coordinator, Attempt: j.Attempt, Setbacks: each(j.Setbacks, setbackOf), Progress: progressOf(j.Progress), Fix: fixRecordOf(j),
	}
	if j.Rule == nil && j.OnlyTag != "" {
		r.Filter, r.Dependents = Filter{Tags: []string{j.OnlyTag}}, CutTransactions
	}
	if r.OnlyTag = r.Filter.onlyTag(); j.Undoes != 0 && pb.FixOfTag(r.OnlyTag) == j.Undoes {
		r.Filter = Filter{}
	} else if j.Undoes != 0 {
		r.Filter, r.OnlyTag = Filter{}, pb.RewindTag(j.Undoes)
	}
	return r
}

func (c planner) askRewind(ctx context.Context, req *pb.Request) (Rewind, error) {
	resp, err := c.ask(ctx, req)
	return rewindOf(resp.GetJob()), err
}

// Rewind starts a rewind and waits for it, as StartRewind and WaitRewind do.
func (c *Client) Rewind(ctx context.Context, plan RewindPlan) (Rewind, error) {
	r, err := c.StartRewind(ctx, plan)
	if err != nil {
		return r, err
	}
	return c.plans().await(ctx, r, nil)
}

// Undo puts back what a rewind changed, transaction by transaction. One is left as it is if any of its keys
// has been put or deleted since, or a later rewind has taken back any of it.
// The undo is itself a rewind, and can be undone in turn.
func (c *Client) Undo(ctx context.Context, id uint64, reason string) (Rewind, error) {
	if id == 0 {
		return Rewind{}, errorf(ErrNotFound, "there is no rewind 0")
	}
	return c.Rewind(ctx, RewindPlan{Undo: id, Reason: reason})
}

// StartRewind has the cluster record a rewind and carry it out, whatever becomes of this client.
// If the plan's spans or filter match nothing, the error is ErrNotFound.
// After ErrUnknownOutcome, Rewinds shows whether it was recorded. If it is not listed then, it never runs.
func (c *Client) StartRewind(ctx context.Context, plan RewindPlan) (Rewind, error) {
	const searches = 3
	plan, list, err := c.plans().outline(plan, c.lists.spans)
	if err != nil {
		return Rewind{}, failure(ctx, err)
	}
	for search := 1; ; search++ {
		completed, start, pin, err := c.plans().complete(ctx, plan, c.router.HoldPatiently)
		var allLeft error
		if errors.Is(err, ErrInvalid) && plan.Token != "" && !plan.IgnoreAlwaysLeave { // the settings may have changed since the token was used
			regardless := plan
			regardless.IgnoreAlwaysLeave, allLeft = true, err
			pin.Release()
			if completed, start, pin, err = c.plans().complete(ctx, regardless, c.router.HoldPatiently); start != nil {
				start.IgnoreAlwaysLeave = false
			}
		}
		if asked, _ := wireSpans(plan.Leave); start.GetFilter() != nil { // the node adds what is always left
			start.Leave = asked
		} else if start != nil {
			start.Leave = keys.LeftByPlain(start.Spans, asked, start.Leave)
		}
		if errors.Is(err, ErrNotFound) && plan.Token != "" && start.GetFoundTo() { // the writes may have expired since the token was used
			start.To = 1
			if r, err := c.plans().start(ctx, start); !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrTooOld) {
				pin.Release()
				return r, err
			}
		}
		if err == nil && allLeft == nil {
			err = checkInUpgrade(ctx, c, start)
		}
		if err == nil && list != nil {
			err = c.plans().upload(ctx, list, start)
		}
		if err != nil {
			pin.Release()
			return Rewind{}, err
		}
		if allLeft != nil {
			pin.Release()
			return c.plans().startedEarlier(ctx, start, allLeft)
		}
		r, err := c.plans().start(ctx, start)
		// A To that was found by a user who may not pin it may have left the window since.
		if pin.Release(); completed.To == plan.To || search == searches || !errors.Is(err, ErrTooOld) {
			return r, err
		}
	}
}

func (c planner) start(ctx context.Context, start *pb.StartRewind) (Rewind, error) {
	req := &pb.Request{Op: &pb.Request_StartRewind{StartRewind: start}}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	if newest, given := ctx.Value(newestKey{}).(uint64); given {
		if open, err := c.reached(ctx, pb.GateIfNewest); err != nil {
			return Rewind{}, err
		} else if open {
			start.IfNewest = &newest
		}
	}
	relay := route.TicketRelayOf(ctx)
	if relay != nil {
		start.Ticket = relay.Held
	}
	for {
		if s := req.GetStartRewind(); len(s.Token) == 0 && s.Ticket != 0 { // the token lets any node recognize a retry
			s.Token = pb.TokenFor(s.Ticket, c.rt.Uint64())
		}
		resp, err := c.ask(ctx, req)
		if resp.GetTicket() == 0 {
			return rewindOf(resp.GetJob()), err
		}
		if relay != nil {
			relay.Issued = resp.GetTicket()
			return Rewind{}, errorf(ErrUnavailable, "the rewind starts only once its sender has sent it again")
		}
		req = req.CloneVT()
		req.GetStartRewind().Ticket = resp.GetTicket()
	}
}

// startedEarlier returns the rewind that a request's token has started, or else the refusal. It starts none.
func (c planner) startedEarlier(ctx context.Context, start *pb.StartRewind, refusal error) (Rewind, error) {
	start.Ticket = pb.VoidTicket
	r, err := c.askRewind(ctx, &pb.Request{Op: &pb.Request_StartRewind{StartRewind: start}})
	if err == nil && r.ID == 0 {
		err = refusal
	}
	return r, err
}

// WaitRewind waits until a rewind has committed, and always returns the last state that it saw.
// progress, if not nil, is given each state, about once a second.
//
// The error is ErrRewindCancelled, ErrRefused or ErrRewindFailed if the rewind ended without changing anything,
// and ErrUnknownOutcome if the wait ended first. The rewind then carries on unless it is cancelled.
// For a fix it waits for as long as the cluster answers.
func (c *Client) WaitRewind(ctx context.Context, id uint64, progress func(Rewind)) (Rewind, error) {
	return c.plans().await(ctx, Rewind{ID: id}, progress)
}

func pollRewind(id uint64) *pb.Request {
	return &pb.Request{TimeoutMs: uint32(rewindPoll.Milliseconds()), Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, Wait: true}}}
}

func (c planner) await(unbounded context.Context, last Rewind, progress func(Rewind)) (Rewind, error) {
	ctx, cancel := c.bounded(unbounded)
	defer cancel()
	req := pollRewind(last.ID)
	for polls := 0; !last.Committed() && !last.Ended() && last.Fix == nil; polls++ {
		if polls > 0 {
			sched.Sleep(ctx, c.rt, rewindPause)
		}
		r, err := c.askRewind(ctx, req)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) && last.Requested == 0 {
			return last, err
		}
		if err != nil {
			why := err.Error()
			if last.Detail != "" {
				why = last.Detail
			}
			e := errorf(ErrUnknownOutcome, "rewind %d was not seen to commit, and carries on unless it is cancelled: %s", last.ID, why)
			e.ended = ctx.Err()
			return last, e
		}
		if last = r; progress != nil {
			progress(r)
		}
	}
	if last.Fix != nil {
		return c.Fixes().await(unbounded, last, progress)
	} else if err := last.ending("rewind"); err != nil {
		return last, err
	}
	return c.withWarnings(ctx, last), nil
}

// ending returns the error of a job that has committed or ended, if any.
func (r Rewind) ending(kind string) error {
	switch {
	case r.Committed() && r.failure == pb.Code_UNKNOWN_OUTCOME:
		return errorf(ErrUnknownOutcome, "%s %d committed, but a range was lost before it had heard so; repeat the %[1]s once that range has been recovered", kind, r.ID)
	case r.Committed():
		return nil
	case r.Phase == Cancelled:
		return errorf(ErrRewindCancelled, "%s %d was cancelled, and changed nothing", kind, r.ID)
	case r.failure == pb.Code_REFUSED:
		return refusal(fmt.Sprintf("%s %d was refused, and changed nothing: %s", kind, r.ID, r.Detail), r.Account)
	case r.failure == pb.Code_NOT_FOUND:
		return errorf(ErrNotFound, "%s %d changed nothing: %s", kind, r.ID, r.Detail)
	}
	return errorf(ErrRewindFailed, "%s %d failed, and changed nothing: %s", kind, r.ID, r.Detail)
}

// GetRewind returns a rewind's record, with all its spans.
func (c *Client) GetRewind(ctx context.Context, id uint64) (Rewind, error) {
	r, err := c.plans().askRewind(ctx, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, AllSpans: true}}})
	return c.plans().withWarnings(ctx, r), err
}

// CancelRewind stops a rewind so that it changes nothing. Once it has committed, the error is ErrConflict.
func (c *Client) CancelRewind(ctx context.Context, id uint64) (Rewind, error) {
	return c.plans().askRewind(ctx, &pb.Request{Op: &pb.Request_CancelRewind{CancelRewind: &pb.CancelRewind{Id: id}}})
}

// Rewinds lists every rewind there has been, newest first.
func (c *Client) Rewinds(ctx context.Context) iter.Seq2[Rewind, error] {
	return c.plans().rewindsBefore(ctx, 0)
}

// rewindsBefore lists the ids below one. Unless that is 0, it voids no tickets, so a start that is under way may yet add to the list.
func (c planner) rewindsBefore(ctx context.Context, id uint64) iter.Seq2[Rewind, error] {
	return func(yield func(Rewind, error) bool) {
		// Ids start at 1, so nothing comes before it.
		for before := id; before != 1; {
			page, err := c.rewindsPage(ctx, before)
			if err != nil {
				yield(Rewind{}, err)
				return
			}
			before = 1
			for _, job := range page.GetJobs() {
				if before = job.GetId(); !yield(rewindOf(job), nil) {
					return
				}
			}
		}
	}
}

func (c planner) rewindsPage(ctx context.Context, before uint64) (*pb.JobList, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{Before: before, Limit: rewindsPage}}})
	return resp.GetJobs(), err
}

// RewindChanges lists exactly what a committed rewind changed, and the conflicts that it left. It
// needs the history from the rewind's To onward, so it works while that is in the window or pinned.
// If the rewind's record is Partial, so is the list. The After of a key that it rewound is the version that the rewind made.
func (c *Client) RewindChanges(ctx context.Context, id uint64, opts ChangeOptions) *Listing[Change] {
	return listChanges(c.plans().rewindPages(ctx, id, opts, false))
}

// RewindSummary totals RewindChanges on the nodes.
func (c *Client) RewindSummary(ctx context.Context, id uint64) (Summary, error) {
	return summarize(c.plans().rewindPages(ctx, id, ChangeOptions{}, true))
}

func (c planner) rewindPages(ctx context.Context, id uint64, opts ChangeOptions, summary bool) iter.Seq2[*pb.PageResult, error] {
	var r rewinding
	pages := c.deferred(ctx, func() (_ query, err error) {
		if r, err = c.committed(ctx, id); err != nil {
			return query{}, err
		}
		if !r.selective() && !r.Rule.GetListed() {
			return r.query(Timestamp(r.At-1), opts, summary), nil
		}
		q := r.query(Timestamp(r.At), opts, summary)
		q.kind.GetPlan().Committed = true
		return q, nil
	})
	return func(yield func(*pb.PageResult, error) bool) {
		for page, err := range pages {
			// The ranges give the old version that the value comes from. Whoever keeps the newer of two versions would ignore that.
			for _, change := range slices.Concat(page.GetChanges(), page.GetSummary().GetSamples()) {
				if change.Rewound {
					change.After = &pb.Version{At: r.At, Tag: pb.RewindTag(id), Exists: change.After.GetExists(), Value: change.After.GetValue()}
				}
			}
			if !yield(page, err) {
				return
			}
		}
	}
}
