package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

// FixPreview is what a fix would do as of its snapshot. It pins the history that the fix needs until it is closed.
type FixPreview struct {
	// Plan is ready for Fixes.Run. It chooses just what the preview did. Each key is read again as it is fixed, so later changes are kept.
	Plan FixPlan
	// AlwaysLeft is what the cluster's settings add to Plan.Leave.
	AlwaysLeft []Span
	Account    FixAccount
	// Samples and Conflicts have the first few of each.
	Samples   []FixChange
	Conflicts []FixConflict
	Warnings  []Warning

	fixes    Fixes
	prepared preparedFix
}

// FixChange is a key that a fix writes, or in which it leaves something, or both.
type FixChange struct {
	Key           []byte
	Before, After Version
	// Written says that the fix gives the key a version. It may hold the same as Before, which marks the key as fixed.
	Written  bool
	Conflict *FixConflict
}

// FixConflict says why a fix leaves a key, or one of its writes, as it is.
type FixConflict struct {
	Key    []byte
	Reason FixReason
	// Detail is the field that is to blame, or an expression's error.
	Detail string
	// By is the write that is in the way, without its value. Its At is 0 if there is none.
	By Version
	// Drafted has the positions in a draft, from 0, of the transactions that write the key and are left out.
	Drafted []int
}

// FixReason says why a fix leaves something as it is.
type FixReason int

// The reasons.
const (
	// Overwritten is for a later change to the same field. For a draft, a key has been written since it was read, and for a restore since the damage.
	Overwritten = FixReason(pb.FixReason_OVERWRITTEN)
	// EarlierFix is for a key that a fix has written since, and that may have been reverted already.
	EarlierFix = FixReason(pb.FixReason_EARLIER_FIX)
	NotJSON    = FixReason(pb.FixReason_NOT_JSON)
	// NotNumber is for an amount that is no number, or would overflow.
	NotNumber = FixReason(pb.FixReason_NOT_NUMBER)
	// NoResult is for a row for which an expression has no result.
	NoResult = FixReason(pb.FixReason_UNJUDGED)
	// WithTransaction is for a write whose transaction stays because of another key.
	WithTransaction = FixReason(pb.FixReason_WITH_TRANSACTION)
	// OnlyAdds is for a transaction that only added. A rewind can take it back.
	OnlyAdds = FixReason(pb.FixReason_ONLY_ADDS)
	// Outside is for a transaction that also wrote outside the spans, or may have.
	Outside       = FixReason(pb.FixReason_OUTSIDE)
	PartlyRewound = FixReason(pb.FixReason_PARTLY_REWOUND)
	// TooLarge is for a value past the limit, or for transactions that share keys and do not fit in one.
	TooLarge = FixReason(pb.FixReason_TOO_LARGE)
	// ErasedKey is for a drafted transaction that names an erased key, or scanned one before its erasure.
	ErasedKey = FixReason(pb.FixReason_ERASED_KEY)
	LeftKey   = FixReason(pb.FixReason_LEFT_KEY)
	// NotWritten is for what the fix did not get to, or whose keys changed each time that it had read them.
	NotWritten = FixReason(pb.FixReason_NOT_WRITTEN)
	// NoFields is for a write that created, deleted or replaced a whole value, of which Revert.Fields cannot be taken back.
	NoFields = FixReason(pb.FixReason_NO_FIELDS)
)

func (r FixReason) String() string { return strings.ToLower(pb.FixReason(r).String()) }

func fixConflictOf(c *pb.FixConflict) FixConflict {
	return FixConflict{
		Key: c.Key, Reason: FixReason(c.Reason), Detail: c.Detail, By: Version{At: Timestamp(c.ByAt), Tag: c.ByTag, User: c.ByUser},
		Drafted: each(c.DraftTxns, func(i uint32) int { return int(i) }),
	}
}

func fixChangeOf(c *pb.Change) FixChange {
	change := FixChange{Key: c.Key, Before: versionOf(c.Before), After: versionOf(c.After), Written: c.Rewound}
	if !c.Rewound {
		change.After = change.Before
	}
	if c.Conflict {
		change.Conflict = new(fixConflictOf(cmp.Or(c.Why, &pb.FixConflict{})))
		change.Conflict.Key = c.Key
	}
	return change
}

// A preview has up to fixSamples changes, of which samplesInPrefix share their first segment.
const fixSamples, samplesInPrefix = 8, 2

// Preview works out, on the nodes, what a fix would do. It changes nothing. Close the preview once the fix has started,
// or has been decided against. A context from WithProgress hears how far it has got.
func (f Fixes) Preview(ctx context.Context, plan FixPlan) (*FixPreview, error) {
	prepared, err := f.prepare(ctx, plan, f.c.router.Hold)
	if err != nil {
		return nil, err
	}
	p := &FixPreview{Plan: prepared.plan, AlwaysLeft: spansOf(keys.Subtract(prepared.leave, prepared.start.Leave)), fixes: f, prepared: prepared}
	var raised []LoweredNumber
	sched.Parallel(f.c.rt, 2, 2, func(i int) {
		if i == 0 {
			raised, err = p.count(ctx)
		} else {
			p.warn(ctx, plan)
		}
	})
	if err != nil {
		p.Close()
		return nil, err
	} else if len(raised) > 0 {
		p.Warnings = append(p.Warnings, Warning{RaisesCounters, "some numbers have fallen since the backup (" + listLowered(raised) + "), so it first raises them again"})
	}
	return p, nil
}

// count returns the numbers that a restore would raise.
func (p *FixPreview) count(ctx context.Context) (raised []LoweredNumber, _ error) {
	if policy, err := p.fixes.c.Policy(ctx); err != nil {
		return nil, err
	} else if !policy.CountersAnswered() && !p.Plan.NoCounters {
		return nil, failure(ctx, keys.ErrCountersUndeclared)
	}
	result, err := p.fixes.c.plans().askPreview(ctx, p.prepared.question())
	if err != nil {
		return nil, err
	}
	verdict := verdictOf(result.Refusal, result.LoweredNumbers)
	if from := p.Plan.Restore; from == nil && result.Refusal != nil {
		return nil, refusal(result.Refusal.Message, Account{})
	} else if result.Refusal != nil && (!from.RaiseCounters || len(verdict.lowered) == 0) {
		return nil, verdict.refusal
	}
	p.Account, p.Conflicts = fixAccountOf(result.Fix), each(result.Fix.GetConflicts(), fixConflictOf)
	if p.Account.Writes() == 0 {
		return verdict.lowered, nil
	}
	return verdict.lowered, p.sample(ctx)
}

// sample takes a few changes from the start of each of the first prefixes, so that a correction shows its invoices and its balances.
func (p *FixPreview) sample(ctx context.Context) error {
	const searched = 50 // the first keys may be conflicts
	var start []byte
	for range fixSamples {
		changes, err := p.Changes(ctx, FixChangeOptions{Start: start, Limit: searched}).Collect()
		if err != nil {
			return err
		}
		for _, change := range changes {
			n := len(p.Samples)
			if change.Written && (n < samplesInPrefix || !bytes.Equal(keys.FirstSegment(p.Samples[n-samplesInPrefix].Key), keys.FirstSegment(change.Key))) {
				p.Samples = append(p.Samples, change)
			}
		}
		if len(changes) < searched || len(p.Samples) >= fixSamples {
			break
		} else if start = Prefix(keys.FirstSegment(changes[searched-1].Key)).End; len(start) == 0 {
			break
		}
	}
	p.Samples = p.Samples[:min(len(p.Samples), fixSamples)]
	return nil
}

// warn finds the slips that a rewind of the same writes would be warned of. They are only advice, so it gives up on any error.
func (p *FixPreview) warn(ctx context.Context, given FixPlan) {
	if given.Restore != nil {
		p.warnOfBackup(ctx)
	}
	if given.Filter.Empty() {
		return
	}
	p.Warnings, _ = p.fixes.c.CheckPlan(ctx, given.Choice())
	n := p.fixes.countChosen(ctx, p.Plan, max(p.Plan.To, p.Plan.At.Add(-recentWrite)), p.Plan.At)
	if n > 0 && !p.fixes.c.plans().frozen(ctx, p.Plan.Filter, p.prepared.question().Spans) {
		p.Warnings = append(p.Warnings, Warning{StillWriting, fmt.Sprintf("the filter chooses %s of the last %v before the preview, "+
			"so their writer may still be at work: the fix leaves whatever it writes after the preview", text.Count(n, "write"), recentWrite)})
	}
}

func (p preparedFix) question() *pb.PreviewRewind {
	s := p.start
	return &pb.PreviewRewind{
		Spans: keys.Subtract(s.Spans, p.leave), Leave: p.leave, LeaveIsComplete: true, IgnoreAlwaysLeave: s.IgnoreAlwaysLeave, NotCounters: s.NotCounters,
		To: s.To, Rule: &pb.Rule{Filter: s.Filter, Dependents: s.Dependents}, At: s.Fix.At, Fix: s.Fix,
	}
}

// Close releases the history that the preview pins.
func (p *FixPreview) Close() { p.prepared.pin.Release() }

// Save is as Preview.Save. Client.View reads the data as the fix would leave it, and Fixes.Saved returns its plan.
func (p *FixPreview) Save(ctx context.Context) (id string, err error) {
	if p.Plan.Preview != "" {
		return p.Plan.Preview, nil
	}
	start := p.prepared.start.CloneVT()
	start.Token, start.FoundTo = nil, false
	resp, err := p.fixes.c.ask(ctx, &pb.Request{Op: &pb.Request_SavePreview{SavePreview: &pb.SavePreview{Plan: start, Question: p.prepared.question()}}})
	return resp.GetSavedPreview().GetId(), err
}

// View returns the data as the fix would leave it, had all of it committed just after its snapshot.
func (p *FixPreview) View(ctx context.Context) (*View, error) {
	return p.fixes.c.plans().view(ctx, p.prepared.question(), p.Plan.Preview)
}

// SavedFix is what FixPreview.Save has stored.
type SavedFix struct {
	Plan FixPlan
	// User saved it.
	User    string
	Expires Timestamp
}

// Saved returns the preview of a fix that has an id, or ErrNotFound.
func (f Fixes) Saved(ctx context.Context, id string) (SavedFix, error) {
	saved, err := f.c.plans().savedPreview(ctx, id)
	if err != nil {
		return SavedFix{}, err
	} else if saved.Plan.Fix == nil {
		return SavedFix{}, errorf(ErrInvalid, "preview %s is of a rewind, and not of a fix; apply it as a rewind", id)
	}
	plan := fixPlanOf(saved.Plan)
	plan.Preview = id
	return SavedFix{plan, saved.User, Timestamp(saved.Expires)}, nil
}

// FixChangeOptions selects among a fix's changes.
type FixChangeOptions struct {
	ConflictsOnly bool
	// Limit and Start are as in ScanOptions.
	Limit int
	Start []byte
}

// Changes lists the keys that the fix would write, and its conflicts, in key order.
func (p *FixPreview) Changes(ctx context.Context, opts FixChangeOptions) *Listing[FixChange] {
	return p.fixes.list(ctx, opts, func() (*pb.PreviewRewind, error) { return p.prepared.question(), nil })
}

// PlanChanges is FixPreview.Changes for a preview that has been closed, given its Plan.
func (f Fixes) PlanChanges(ctx context.Context, plan FixPlan, opts FixChangeOptions) *Listing[FixChange] {
	return f.list(ctx, opts, func() (*pb.PreviewRewind, error) {
		p, err := f.prepare(ctx, plan, f.c.router.Hold)
		if err != nil {
			return nil, err
		}
		p.pin.Release()
		return p.question(), nil
	})
}

func (f Fixes) list(ctx context.Context, opts FixChangeOptions, ask func() (*pb.PreviewRewind, error)) *Listing[FixChange] {
	var pages iter.Seq2[*pb.PageResult, error] = func(yield func(*pb.PageResult, error) bool) {
		question, err := ask()
		if err != nil {
			yield(nil, err)
			return
		}
		f.planned(ctx, question, opts)(yield)
	}
	return &Listing[FixChange]{unpack: unpackList((*pb.PageResult).GetChanges, fixChangeOf), pages: pages}
}

// planned has a node work a fix out, and list the result.
func (f Fixes) planned(ctx context.Context, question *pb.PreviewRewind, opts FixChangeOptions) iter.Seq2[*pb.PageResult, error] {
	kind := &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: question.To, Rule: question.Rule, ConflictsOnly: opts.ConflictsOnly}}}
	return f.c.plans().plannedPages(ctx, question, query{kind: kind, start: opts.Start, limit: opts.Limit})
}
