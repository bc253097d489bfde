package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Fixes writes corrections as new history. A rewind takes whole writes back. A fix can take back one field and keep
// later changes to the others, compute a field, commit transactions that a program has drafted, or bring keys back from a backup.
//
// A fix runs on the nodes, and commits all its writes at one timestamp, with the tag fix:ID. It overwrites nothing that it
// has not seen. Its record is a [Rewind] whose Fix is set, so Client.Rewinds, GetRewind,
// WaitRewind, CancelRewind and Undo serve for fixes too.
type Fixes struct{ c *Client }

// Fixes returns the calls that preview and make fixes.
func (c *Client) Fixes() Fixes { return Fixes{c} }

// FixPlan says what to fix. It has one of Revert, Set, Restore, Draft and Stored.
type FixPlan struct {
	// Spans, To, Filter, Leave and IgnoreAlwaysLeave are as in a RewindPlan. Revert needs a Filter. With one, Set is only for the
	// keys that have a chosen write in force. A Draft gives its own Spans and To, and takes no Filter. Restore takes no To or Filter.
	Spans             []Span
	To                Timestamp
	Filter            Filter
	Leave             []Span
	IgnoreAlwaysLeave bool
	// NoCounters says that there are none but those in Leave. It is needed only until the cluster has declared its counters.
	NoCounters bool

	Revert  *Revert
	Set     *Set
	Restore *Restoration
	Draft   *Draft
	// Stored names a draft that the cluster has. A preview's plan has it in place of Draft.
	Stored DraftID

	// At is the snapshot, or 0 for now. No later write is chosen, and no row that matches only later.
	At Timestamp
	// Preview is the id of the saved preview that the plan is from, if any.
	Preview string
	// Reason and Token are as in a RewindPlan.
	Reason, Token string
}

// Revert takes out of the present values what the chosen transactions changed, and keeps every later change to other fields.
// A transaction stays, and is listed, if a later one changed the same field.
type Revert struct {
	// Fields, if there are any, limits it to those top-level fields and the Additive ones.
	Fields []string
	// Additive names amounts that writers read, change and put back, such as balances. A chosen change to one is subtracted,
	// whatever has changed it since. "value" also names a value that is a bare number. See FixAccount.LaterWriters.
	Additive []string
	// Cut decides each key by itself. Without it, one conflict keeps all of its transaction.
	Cut bool
}

// Set computes fields of rows. Expressions are as in ScanOptions.Where, over key, value and old.
type Set struct {
	// Where, if set, chooses the rows.
	Where string
	// Assignments are such as "tax=int(value.net / 5)". Each sees the row as it was before any of them.
	Assignments []string
	// Old is the time as of which the variable old has the row's value. It is null if there was none.
	Old Timestamp
}

// FixRecord is what the record of a fix has besides a rewind's.
type FixRecord struct {
	// Plan has no Token, and only as many of its Spans as the Rewind has.
	Plan FixPlan
	// Account is set once the fix has committed.
	Account FixAccount
}

// FixAccount counts what a fix would do, or has done.
type FixAccount struct {
	// Fixed counts the chosen transactions that it reverts, the rows that it sets or restores, or the draft's transactions that it commits.
	// Kept counts those that it leaves, and Reasons says why. With Revert.Cut, both count writes.
	Fixed, Kept uint64
	Reasons     []ReasonCount
	// Unchanged counts the rows that already have the values to be set.
	Unchanged uint64
	// These count its own transactions, and their writes.
	Transactions, Puts, Deletes, Adds uint64
	// LaterWriters, in a preview, have put an additive amount since a chosen change to it. The fix takes it that each only
	// added to what it read. If one set the amount outright, subtracting would be wrong, and no rule can tell.
	// A record has only those that began after the snapshot, and does not count their writes. They refuse a saved preview.
	LaterWriters []LaterWriter
}

// Writes returns how many writes the fix makes.
func (a FixAccount) Writes() uint64 { return a.Puts + a.Deletes + a.Adds }

// ReasonCount is how much a fix leaves for one reason.
type ReasonCount struct {
	Reason FixReason
	Count  uint64
}

// LaterWriter is one of FixAccount.LaterWriters.
type LaterWriter struct {
	Tag, User string
	Writes    uint64
}

func fixAccountOf(a *pb.FixAccount) FixAccount {
	return FixAccount{
		Fixed: a.GetFixed(), Kept: a.GetKept(), Unchanged: a.GetUnchanged(), Transactions: a.GetTransactions(), Puts: a.GetPuts(), Deletes: a.GetDeletes(), Adds: a.GetAdds(),
		Reasons:      each(a.GetReasons(), func(r *pb.ReasonCount) ReasonCount { return ReasonCount{FixReason(r.Reason), r.Count} }),
		LaterWriters: each(a.GetLaterWriters(), func(w *pb.LaterWriter) LaterWriter { return LaterWriter{w.Tag, w.User, w.Writes} }),
	}
}

func fixRecordOf(j *pb.Job) *FixRecord {
	if j.Fix == nil {
		return nil
	}
	plan := fixPlanOf(&pb.StartRewind{
		Spans: j.Spans, To: j.To, Filter: j.Rule.GetFilter(), Dependents: j.Rule.GetDependents(), Leave: keys.Subtract(j.Leave, j.AlwaysLeft),
		IgnoreAlwaysLeave: j.IgnoreAlwaysLeave, Reason: j.Reason, NotCounters: j.NotCounters, Narrowing: j.Narrowing, Fix: j.Fix,
	})
	plan.Preview = j.Audit.GetPreview()
	return &FixRecord{plan, fixAccountOf(j.FixAccount)}
}

func fixPlanOf(start *pb.StartRewind) FixPlan {
	plan := FixPlan{
		Spans: spansOf(start.Spans), To: Timestamp(start.To), Filter: filterOf(start.Filter), Leave: spansOf(start.Leave), IgnoreAlwaysLeave: start.IgnoreAlwaysLeave,
		NoCounters: len(start.NotCounters) > 0, At: Timestamp(start.Fix.At), Reason: start.Reason, Stored: draftIDOf(start.Fix.GetDraft()),
	}
	if plan.Filter.List != nil {
		plan.Filter.List.narrowing = start.Narrowing
	}
	if r := start.Fix.GetRevert(); r != nil {
		plan.Revert = &Revert{r.Fields, r.Additive, start.Dependents == pb.Rule_Dependents(CutTransactions)}
	} else if s := start.Fix.GetSet(); s != nil {
		plan.Set = &Set{s.Where, s.Assignments, Timestamp(s.Old)}
	} else if r := start.Fix.GetRestore(); r != nil {
		plan.Restore = &Restoration{URL: r.Url, At: Timestamp(r.At), Until: Timestamp(r.Until)}
	}
	return plan
}

// Choice returns the rewind that chooses the same writes as the plan.
func (p FixPlan) Choice() RewindPlan {
	choice := RewindPlan{Spans: p.Spans, To: p.To, Filter: p.Filter, Leave: p.Leave, IgnoreAlwaysLeave: p.IgnoreAlwaysLeave}
	if p.NoCounters {
		choice.NotCounters = []Span{All()}
	}
	if p.Revert != nil && p.Revert.Cut {
		choice.Dependents = CutTransactions
	}
	return choice
}

func (p FixPlan) check() error {
	sources := slices.DeleteFunc([]bool{p.Revert != nil, p.Set != nil, p.Restore != nil, p.Draft != nil, p.Stored.Given()}, func(given bool) bool { return !given })
	switch filtered := !p.Filter.Empty(); {
	case len(sources) != 1 && p.Restore != nil:
		return errorf(ErrInvalid, "a restore neither reverts nor sets fields, and takes no draft")
	case len(sources) != 1:
		return errorf(ErrInvalid, "a fix has just one of these: something to revert, fields to set, or a draft")
	case p.Restore != nil && (filtered || p.To != 0 && p.At == 0):
		return errorf(ErrInvalid, "a restore takes no filter, and no time but those of its backup and of the damage")
	case p.Revert != nil && !filtered:
		return errorf(ErrInvalid, "a fix that reverts needs a filter, to choose the transactions")
	case p.Draft != nil && (filtered || len(p.Spans) > 0 || p.To != 0):
		return errorf(ErrInvalid, "a draft names its own keys and times, so it takes no spans, filter or time")
	case p.Set != nil && !filtered && p.To != 0 && p.To != p.At:
		return errorf(ErrInvalid, "without a filter, a fix sets fields of every row that matches, so it takes no time to go back to")
	case filtered && p.To == 0 && p.Filter.List == nil && !p.Filter.NamesTags():
		return errorf(ErrInvalid, "this filter needs the time after which it chooses writes")
	}
	return nil
}

func (p FixPlan) message() *pb.Fix {
	fix := &pb.Fix{At: int64(p.At)}
	switch {
	case p.Revert != nil:
		fix.Source = &pb.Fix_Revert{Revert: &pb.FixRevert{Fields: p.Revert.Fields, Additive: p.Revert.Additive}}
	case p.Set != nil:
		fix.Source = &pb.Fix_Set{Set: &pb.FixSet{Where: p.Set.Where, Assignments: p.Set.Assignments, Old: int64(p.Set.Old)}}
	case p.Restore != nil:
		fix.Source = &pb.Fix_Restore{Restore: &pb.FixRestore{Url: p.Restore.URL, At: int64(p.Restore.At), Until: int64(p.Restore.Until)}}
	default:
		fix.Source = &pb.Fix_Draft{Draft: p.Stored.message()}
	}
	return fix
}

// preparedFix is a plan that has its times, and whose draft is stored.
type preparedFix struct {
	plan  FixPlan
	start *pb.StartRewind
	// leave is all that it leaves, by the plan or by the settings.
	leave []*pb.Span
	// pin holds the history that it needs, and may be nil.
	pin *route.Pin
	// backup is set for a restore.
	backup *pb.FoundBackup
}

func (f Fixes) prepare(ctx context.Context, plan FixPlan, hold pinner) (p preparedFix, err error) {
	if err := plan.check(); err != nil {
		return p, err
	}
	if err := f.checkVersion(ctx, plan); err != nil {
		return p, err
	}
	if plan.Draft != nil {
		if plan, err = f.store(ctx, plan); err != nil {
			return p, err
		}
	}
	if err := f.checkReadable(ctx, plan); err != nil {
		return p, err
	}
	if p.plan = plan; plan.Restore != nil {
		err = f.findBackup(ctx, &p, hold)
		defer p.pin.Release() // once the next is held
		if plan = p.plan; err != nil {
			return p, err
		}
	}
	if plan.Filter.Empty() && plan.Set != nil || plan.Restore != nil && plan.Restore.Until == 0 {
		if plan.At, err = f.c.instant(ctx, plan.Spans, plan.At, cmp.Or(plan.Set, new(Set)).Old); err != nil {
			return p, err
		}
		plan.To = plan.At
	}
	choice, start, edge, err := f.c.plans().complete(ctx, plan.Choice(), hold)
	defer edge.Release()
	if plan.To = choice.To; err == nil {
		plan.At, err = f.c.instant(ctx, plan.Spans, plan.At, plan.To)
	}
	if err != nil {
		return p, err
	}
	p = preparedFix{plan: plan, start: start, leave: start.Leave, backup: p.backup}
	start.Leave, _ = wireSpans(plan.Leave) // complete has checked them, and the node adds what is always left
	start.Fix, start.Reason, start.Token = plan.message(), plan.Reason, []byte(plan.Token)
	if err := f.noteUnrelated(ctx, start); err != nil {
		return preparedFix{}, err
	}
	if plan.Preview != "" {
		start.Audit = &pb.Audit{Preview: plan.Preview, At: int64(plan.At)}
	}
	from := plan.To
	if plan.Set != nil && plan.Set.Old != 0 {
		from = min(from, plan.Set.Old)
	}
	p.pin, _ = holdRepair(ctx, hold, choice, start.Spans, p.leave, int64(from)) // without one, the ranges decide
	return p, nil
}

// checkVersion refuses a fix before an older node can, which would only say that it does not understand.
func (f Fixes) checkVersion(ctx context.Context, plan FixPlan) error {
	feature := "a fix"
	if plan.Restore != nil {
		feature = "a restore, unless you use the ebb of release 0.5.0,"
	}
	return f.require(ctx, pb.GateFix, feature)
}

func (f Fixes) require(ctx context.Context, gate pb.Gate, feature string) error {
	if open, err := f.c.reached(ctx, gate); open || err != nil {
		return err
	}
	// That node may only be late to hear of it.
	resp, err := f.c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	if err != nil {
		return err
	}
	return failure(ctx, resp.GetPolicy().Require(gate, feature))
}

// checkReadable refuses a time of old values, or of a draft, as a read would. Before the cluster began, every row would seem absent.
func (f Fixes) checkReadable(ctx context.Context, plan FixPlan) error {
	var at Timestamp
	if plan.Set != nil {
		at = plan.Set.Old
	} else if plan.Stored.Given() {
		at = plan.To
	}
	if at == 0 {
		return nil
	}
	policy, err := f.c.Policy(ctx)
	if err == nil && at < policy.Began {
		_, err = f.c.Scan(ctx, plan.Spans, ScanOptions{At: at, Limit: 1, KeysOnly: true}).Collect()
	}
	return err
}

// Run starts a fix and waits for it, as Start and Client.WaitRewind do.
func (f Fixes) Run(ctx context.Context, plan FixPlan) (Rewind, error) {
	r, err := f.Start(ctx, plan)
	if err != nil {
		return r, err
	}
	return f.await(ctx, r, nil)
}

// Start has the cluster record a fix and carry it out, whatever becomes of this client.
// After ErrUnknownOutcome, Client.Rewinds shows whether it was recorded. If it is not listed then, it never runs.
func (f Fixes) Start(ctx context.Context, plan FixPlan) (Rewind, error) {
	p, err := f.prepare(ctx, plan, f.c.router.HoldPatiently)
	if err != nil {
		return Rewind{}, err
	}
	defer p.pin.Release()
	if plan.Restore != nil && plan.Restore.RaiseCounters {
		if err := f.raiseCounters(ctx, p); err != nil {
			return Rewind{}, err
		}
	}
	r, err := f.c.plans().start(ctx, p.start)
	// The node lets a token's snapshot differ, since a plan without one takes a later one each time.
	if err == nil && plan.At.wire() != 0 && r.Fix != nil && r.Fix.Plan.At != p.plan.At {
		return Rewind{}, errorf(ErrConflict, "the token has already started fix %d, which has another snapshot, so its plan is not this one; nothing was started", r.ID)
	}
	return r, err
}

// await waits for as long as the cluster answers, since a large fix takes longer than any one request may.
func (f Fixes) await(ctx context.Context, last Rewind, progress func(Rewind)) (Rewind, error) {
	for !last.Committed() && !last.Ended() {
		r, err := f.c.plans().askRewind(ctx, pollRewind(last.ID))
		if err != nil {
			e := errorf(ErrUnknownOutcome, "fix %d was not seen to commit, and carries on unless it is cancelled: %v", last.ID, err)
			e.ended = ctx.Err()
			return last, e
		}
		if last = r; progress != nil {
			progress(r)
		}
		if !r.Committed() && !r.Ended() {
			sched.Sleep(ctx, f.c.rt, rewindPause)
		}
	}
	if err := last.ending("fix"); err != nil {
		return last, err
	}
	last.Warnings = f.warnOfLater(ctx, last.Fix.Plan)
	if late := last.Fix.Account.LaterWriters; len(late) > 0 {
		names := pb.FormatLaterWriters(each(late, func(w LaterWriter) *pb.LaterWriter { return &pb.LaterWriter{Tag: w.Tag, User: w.User} }))
		last.Warnings = append(last.Warnings, Warning{LateWriters, "after the fix's snapshot, writes " + names +
			" put the additive amounts: if they set an amount outright, the fix has subtracted too much, so undo it"})
	}
	return last, nil
}

// warnOfLater looks for chosen writes that came after a fix's snapshot. It is only advice, so it gives up on any error.
func (f Fixes) warnOfLater(ctx context.Context, plan FixPlan) []Warning {
	if n := f.countChosen(ctx, plan, plan.At, AsOfNow); n > 0 {
		return []Warning{{LateMatches, fmt.Sprintf("%s that the filter chooses came after the fix's snapshot, and stay: stop their writer, and fix those too", text.Count(n, "write"))}}
	}
	return nil
}

// countChosen returns how many writes a plan's filter chooses between two times. It is 0 if their writer cannot go on, or if it cannot tell.
func (f Fixes) countChosen(ctx context.Context, plan FixPlan, from, to Timestamp) uint64 {
	if plan.Filter.Empty() || plan.Filter.Until != 0 || plan.Filter.ByID() || pb.FixOfTag(plan.Filter.onlyTag()) != 0 {
		return 0
	}
	ctx, cancel := f.c.rt.WithTimeout(ctx, recentWrite)
	defer cancel()
	spans, failed := f.c.plans().switchedBy(ctx, plan.Choice())
	to, err := f.c.instant(ctx, spans, to, from)
	if cmp.Or(failed, err) != nil {
		return 0
	}
	n, _, _ := f.c.plans().chosen(ctx, query{spans: spans, at: to}, from, plan.Filter.message())
	return n
}
