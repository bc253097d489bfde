package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Preview is what a rewind would do if it committed at Summary.At. It pins the history that the
// rewind needs until it is closed, so a person can take their time.
type Preview struct {
	// Plan is the plan that was given, ready for Client.Rewind. It has its To, and with UndoDependents a
	// MaxDiscards: if none was given, twice what the preview discards.
	Plan RewindPlan
	// Spans, To, Filter and OnlyTag are as the rewind's record would have them.
	Spans   []Span
	To      Timestamp
	Filter  Filter
	OnlyTag string
	// AlwaysLeft is what Policy.Counters and Policy.AlwaysLeave add to Plan.Leave. Without a filter, it has only what meets the spans.
	AlwaysLeft []Span
	Summary
	Account Account
	// Refusal, if not nil, is the ErrRefused that the rewind would end in.
	Refusal error
	// CountersUndeclared says that it is refused because neither the cluster nor Plan.NotCounters has said which keys are counters.
	CountersUndeclared bool
	// LoweredNumbers has the first thousand left numbers for which it is refused, as far as the user may read them: each
	// has been deleted or lowered, and may count records that it brings back. Raise them again first. The undo of a rewind is refused for the counters that it could lower itself.
	LoweredNumbers []LoweredNumber
	// NumbersLowered says that it is refused for such numbers, even if the user may read none of them.
	NumbersLowered bool
	// SwitchesSpanDelete says that a rewind without a filter, which changes no key, still takes back the deletion of a span or puts
	// one back in force. That matters, since no repair revives a key beneath a span delete that is in force.
	SwitchesSpanDelete bool
	// AwaitsUpgrade says that this refusal ends with the cluster's upgrade, and that cutting transactions does not lift it.
	AwaitsUpgrade bool
	// OldHistory says that the rewind reaches back to when the cluster may have run a release before 0.3.0. See RewindPlan.AcceptOldHistory.
	OldHistory bool
	// Earlier counts the writes in the retention window that a filter of tags chooses, but that lie at or before
	// To and so would stay. FirstEarlier is the time of the first.
	Earlier      uint64
	FirstEarlier Timestamp
	// pinnedEarlier counts those that only pins still hold, in pinnedSpans.
	pinnedEarlier uint64
	pinnedSpans   []Span
	expired       expired
	// Unmatched are those of the plan's spans that had no key at To, and no write since.
	Unmatched []Span
	// UnmatchedLeave is the same for Leave, and UnmatchedNames has the filter's tags, prefixes and users that choose no write.
	UnmatchedLeave []Span
	UnmatchedNames Filter
	// Unpinned is set if the rewind would be refused for Account.Unchecked. It is the keys outside the spans that no pin
	// holds back to To. Adding them to Leave ends the doubt: whatever the transactions wrote there stays.
	Unpinned []Span
	Warnings []Warning

	client     *Client
	id         string // once it is saved
	meant      rewinding
	pin        *route.Pin
	givenTo    bool
	lastChosen Timestamp
	// earlierMatches and lateMatches warn of what a narrowed list lacks.
	earlierMatches, lateMatches []Warning
	// format1Revivals counts the keys that come back from a deletion of disk format 1.
	format1Revivals uint64
}

// ChangeOptions selects among a rewind's changes.
type ChangeOptions struct {
	ConflictsOnly bool
	// DoubtfulOnly selects the keys that are Negative or AddsOnly.
	DoubtfulOnly bool
	// SkipUnchanged leaves out the keys that are Unchanged, unless they are conflicts.
	SkipUnchanged bool
	// Discarded fills in Change.Discarded.
	Discarded bool
	// Limit, Start and Unordered are as in ScanOptions.
	Limit     int
	Start     []byte
	Unordered bool
}

// query asks the ranges what the rewind changes if it commits just after at.
func (r rewinding) query(at Timestamp, opts ChangeOptions, summary bool) query {
	return query{
		spans: spansOf(r.switched), at: at, limit: opts.Limit, start: opts.Start, opts: route.ReadOptions{Unordered: opts.Unordered},
		kind: &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{
			To: r.To, OnlyTag: r.OnlyTag, Rule: r.Rule, Summary: summary,
			ConflictsOnly: opts.ConflictsOnly, DoubtfulOnly: opts.DoubtfulOnly, Discarded: opts.Discarded, SkipUnchanged: opts.SkipUnchanged,
		}}},
	}
}

// question asks a node the same. Only a node can work out which transactions a selective rewind keeps.
func (r rewinding) question(at Timestamp) *pb.PreviewRewind {
	return &pb.PreviewRewind{
		Spans: r.switched, Leave: r.Leave, LeaveIsComplete: true, To: r.To, Rule: r.Rule, At: int64(at), MaxDiscards: r.MaxDiscards, NotCounters: r.NotCounters,
		LeavesAsRewind: cmp.Or(r.Id, r.Undoes), IgnoreAlwaysLeave: r.IgnoreAlwaysLeave,
	}
}

// askPreview waits for as long as the node is at work. Past the timeout, it ends when the node gives up on a range.
func (c planner) askPreview(ctx context.Context, question *pb.PreviewRewind) (*pb.PreviewResult, error) {
	for began := c.rt.Mono(); ; {
		resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_PreviewRewind{PreviewRewind: question}})
		if !resp.GetPreview().GetWorking() {
			if page := resp.GetPreview().GetPage(); page != nil {
				page.Erased = resp.Erased
			}
			return resp.GetPreview(), err
		}
		reportProgress(ctx, resp.GetPreview().Progress)
		if setback := resp.GetPreview().Setback; setback != nil && c.rt.Mono()-began >= c.timeout {
			return nil, failure(ctx, setback)
		}
	}
}

// Preview works out, on the nodes, what a rewind would change. It changes nothing. Close the preview
// once the rewind has started, or has been decided against. If the plan's spans or filter match nothing,
// the error is ErrNotFound.
func (c *Client) Preview(ctx context.Context, plan RewindPlan) (*Preview, error) {
	p, err := c.plans().preview(ctx, plan)
	for began := c.rt.Mono(); err == nil && p.AwaitsUpgrade && c.plans().awaitMending(ctx, began); {
		refused := p
		p, err = c.plans().preview(ctx, plan)
		refused.Close()
	}
	return p, err
}

// awaitMending reports whether an upgrade that was about to end at a monotonic time has done so.
func (c planner) awaitMending(ctx context.Context, began time.Duration) bool {
	// These are how long the version may take to follow the last node, and the mending to follow the version.
	const versionLag, mendingLag, poll = 3 * time.Second, 7 * time.Second, 200 * time.Millisecond
	for patience := versionLag; c.rt.Mono()-began < patience && sched.Sleep(ctx, c.rt, poll); {
		resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
		if policy := resp.GetPolicy(); err != nil || policy.MendedAt() != pb.Unmended {
			return err == nil
		} else if policy.ClusterVersion() >= pb.SpanDeletesRecorded {
			patience = versionLag + mendingLag
		}
	}
	return false
}

func (c planner) preview(ctx context.Context, plan RewindPlan) (*Preview, error) {
	p, err := c.openPreview(ctx, plan)
	if err != nil {
		return nil, err
	}
	if err := p.compute(ctx); err != nil {
		p.Close()
		return nil, err
	}
	if plan.Dependents == UndoDependents && plan.MaxDiscards == nil {
		p.Plan.MaxDiscards = new(2 * p.Account.Discarded)
	}
	return p, nil
}

// Confirmed returns Plan for someone who has read the preview and agrees to it. A rewind without a filter is then refused if
// another rewind changes its spans first, or if by its commit it would discard more than twice the writes that the preview
// does. If the preview has warned of StillWriting, it may discard 100 more.
func (p *Preview) Confirmed() RewindPlan {
	plan := p.Plan
	if !p.meant.selective() {
		plan.Leave = slices.Concat(plan.Leave, p.AlwaysLeft) // also if the settings change
		plan.Seen = &Seen{At: p.At, MostUnseen: p.Total.Discarded}
		if slices.ContainsFunc(p.Warnings, func(w Warning) bool { return w.Kind == StillWriting }) {
			plan.Seen.MostUnseen += 100
		}
	}
	return plan
}

// openPreview pins the history that a plan needs, and counts nothing yet.
func (c planner) openPreview(ctx context.Context, plan RewindPlan) (*Preview, error) {
	givenTo, given := plan.To != 0, plan.Spans
	plan, list, err := c.outline(plan, MaxRewindSpans)
	if err != nil {
		return nil, failure(ctx, err)
	}
	plan, start, pin, err := c.complete(ctx, plan, c.router.Hold)
	defer pin.Release()
	if err != nil {
		return nil, err
	}
	meant, err := c.meaning(ctx, start)
	if err != nil {
		return nil, err
	}
	if list := plan.Filter.List; list != nil { // the request may lack some of it
		meant.Narrowing = list.narrowing
	}
	record := rewindOf(meant.Job)
	if meant.list = list.without(start.Leave); list != nil {
		plan.Spans, record.Spans = given, given
	}
	p := &Preview{Plan: plan, Spans: record.Spans, To: record.To, Filter: record.Filter, OnlyTag: record.OnlyTag, client: c.Client, meant: meant, givenTo: givenTo}
	asked, _ := wireSpans(plan.Leave) // complete has checked them
	left := start.Leave
	if !meant.selective() {
		left = keys.LeftByPlain(start.Spans, asked, left)
	}
	p.AlwaysLeft = spansOf(keys.Subtract(left, asked))
	p.pinHistory(ctx)
	return p, nil
}

// pinHistory pins the history that the rewind needs. If no pin is granted, the ranges decide whether it can be read.
//
// An undo looks for the rest of its transactions in whatever people have pinned, and so does a rewind whose own keys have not all
// kept their history: those that it leaves, or those between the keys of its list. The preview then holds all that those pins do.
func (p *Preview) pinHistory(ctx context.Context) {
	c, meant := p.client, p.meant
	own := keys.Normalize(slices.Concat(meant.Spans, meant.Leave))
	var err error
	p.pin, err = holdRepair(ctx, c.router.Hold, p.Plan, meant.Spans, meant.Leave, meant.To)
	partly := pb.Is(err, pb.Code_TOO_OLD) && (len(meant.Leave) > 0 || meant.list != nil)
	if !partly && (err != nil || meant.Undoes == 0) {
		return
	}
	resp, _ := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}}) // without it there is no other pin, as after any refusal
	pinned := keys.PinnedFor(resp.GetPolicy().GetPins(), meant.switched, meant.Leave, meant.To)
	tries := [][]*pb.Span{pinned, keys.Common(own, pinned)}
	switch {
	case !partly && len(pinned) > 0:
		tries = [][]*pb.Span{keys.Normalize(slices.Concat(own, pinned))}
	case !partly, !meant.within(pinned):
		return
	}
	for _, spans := range tries {
		pin, err := c.router.Hold(ctx, keys.PreviewPin, spans, meant.To)
		if err == nil || !p.pin.Held() {
			pin, p.pin = p.pin, pin
		}
		if pin.Release(); err == nil {
			return
		}
	}
}

// within reports whether some spans have all the keys that a rewind switches.
func (r rewinding) within(spans []*pb.Span) bool {
	if r.list != nil {
		return len(spans) > 0 && !slices.ContainsFunc(r.list.keys, func(key []byte) bool { return !keys.Has(spans, key) })
	}
	return len(spans) > 0 && len(keys.Subtract(r.switched, spans)) == 0
}

func (p *Preview) compute(ctx context.Context) error {
	c, meant := p.client, p.meant
	at, err := c.instant(ctx, spansOf(meant.Spans), p.Plan.Audit.at(), p.To)
	if err == nil && !meant.selective() { // it may find that there is nothing to count
		err = p.findUnmatched(ctx, at)
	}
	if err != nil {
		return err
	}
	var uncounted bool
	var counters counterVerdict
	var errs [6]error
	sched.Parallel(c.rt, len(errs), len(errs), func(i int) {
		switch {
		case i == 0 && meant.selective():
			errs[i] = p.findUnmatched(ctx, at)
		case i == 1:
			uncounted, errs[i] = p.count(ctx, at)
		case i == 0:
			p.Summary, errs[i] = summarizeSoon(ctx, c, p.Plan.MayEstimate && meant.list == nil, func(ctx context.Context, estimate bool) (Summary, error) {
				q := meant.query(at, ChangeOptions{}, true)
				q.opts.Pinned, q.kind.GetPlan().Estimate = p.pin.Held(), estimate
				return c.plans().summarizeList(ctx, meant.list, q)
			})
		case i == 2:
			errs[i] = p.countEarlier(ctx)
		case i == 5:
			counters, errs[i] = p.judgeCounters(ctx, at)
		case i == 4:
			p.lateMatches = c.plans().warnOfUnlisted(ctx, meant.Job, at)
		case i == 3 && !meant.selective():
			errs[i] = p.findOldHistory(ctx)
		}
	})
	if err = cmp.Or(errs[:]...); err == nil {
		err = p.checkChosen(ctx)
	}
	if err == nil {
		err = p.findUnmatchedNames(ctx, at)
	}
	if err == nil && p.Total.Keys() == 0 {
		err = p.findSpanDeletes(ctx, at)
	}
	if err == nil {
		err = p.findUnpinned(ctx)
	}
	if err == nil {
		p.warn(ctx, uncounted)
	}
	if counters.refusal != nil && !p.AwaitsUpgrade {
		p.Refusal, p.CountersUndeclared, p.LoweredNumbers = counters.refusal, counters.undeclared, counters.lowered
		p.NumbersLowered = !counters.undeclared
	}
	return err
}

// count asks a node for the account and, if the rewind is selective, the summary.
func (p *Preview) count(ctx context.Context, at Timestamp) (tooMany bool, err error) {
	if !p.meant.selective() && p.meant.coversAll() {
		return false, nil // nothing is outside
	}
	if p.meant.list != nil {
		return true, nil
	}
	question := p.meant.question(at)
	question.AcceptOldHistory = p.Plan.AcceptOldHistory
	asking := ctx
	if p.Plan.MayEstimate && !p.meant.selective() { // the count is then only for a warning, which can say that there is none
		var cancel context.CancelFunc
		asking, cancel = p.client.rt.WithTimeout(ctx, countPatience)
		defer cancel()
	}
	result, err := p.client.plans().askPreview(asking, question)
	if (errors.Is(err, ErrLimit) || err != nil && asking.Err() != nil && ctx.Err() == nil) && !p.meant.selective() {
		return true, nil
	}
	p.lastChosen = Timestamp(result.GetAccount().GetLastChosen())
	if p.Account = accountOf(result.GetAccount()); result.GetRefusal() != nil {
		p.Refusal, p.AwaitsUpgrade = refusal(result.Refusal.Message, p.Account), result.AwaitsUpgrade
	}
	if result.GetPage() != nil {
		p.format1Revivals, p.OldHistory = result.Page.Format1Revivals, result.OldHistory
		p.Summary, err = summarize(func(yield func(*pb.PageResult, error) bool) { yield(result.Page, nil) })
	}
	return false, err
}

func vacancies(from int64) *pb.Page {
	return &pb.Page{Query: &pb.Page_Vacant{Vacant: &pb.VacantQuery{From: from}}}
}

// checkChosen tells a filter that matches nothing from one whose writes have all been taken back already.
func (p *Preview) checkChosen(ctx context.Context) error {
	if a := p.Account; p.Filter.Empty() || a.Undone+a.Kept+a.Cut > 0 {
		return nil
	}
	if matched, err := p.choosesAny(ctx, p.At, p.meant.Rule.Filter); matched || err != nil {
		return err
	}
	err := keys.NothingToRewind(p.meant.Rule.Filter)
	if p.Earlier > 0 {
		return errorf(ErrNotFound, "%v, but %s came earlier: go further back", err, text.Count(p.Earlier, "such write"))
	}
	return failure(ctx, err)
}

// Changes lists the changes that the preview has totalled, and the conflicts.
func (p *Preview) Changes(ctx context.Context, opts ChangeOptions) *Listing[Change] {
	return listChanges(p.client.plans().previewPages(ctx, p.meant, p.At, opts, p.pin.Held()))
}

// PlanChanges is Preview.Changes for a preview that has been closed, given its Plan and its At.
// An at of 0 means AsOfNow.
func (c *Client) PlanChanges(ctx context.Context, plan RewindPlan, at Timestamp, opts ChangeOptions) *Listing[Change] {
	return listChanges(func(yield func(*pb.PageResult, error) bool) {
		meant, at, err := c.plans().reopen(ctx, plan, at)
		if err == nil && meant.selective() {
			err = c.plans().checkWindow(ctx, meant, at)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		c.plans().previewPages(ctx, meant, at, opts, false)(yield)
	})
}

// reopen returns what a plan does, and the timestamp to preview it at.
func (c planner) reopen(ctx context.Context, plan RewindPlan, at Timestamp) (meant rewinding, _ Timestamp, err error) {
	plan, list, err := c.outline(plan, MaxRewindSpans)
	if err != nil {
		return meant, at, failure(ctx, err)
	}
	_, start, pin, err := c.complete(ctx, plan, c.router.Hold)
	defer pin.Release()
	if err == nil {
		meant, err = c.meaning(ctx, start)
	}
	if meant.list = list.without(start.GetLeave()); err == nil {
		at, err = c.instant(ctx, spansOf(meant.Spans), at, Timestamp(meant.To))
	}
	return meant, at, err
}

// checkWindow refuses a rewind whose To has left the window. A node that has kept its plan would not notice.
func (c planner) checkWindow(ctx context.Context, r rewinding, at Timestamp) error {
	_, err := total(c.pages(ctx, query{spans: spansOf(r.switched), at: at, limit: 1, kind: vacancies(r.To)}), func(*pb.PageResult) {})
	return err
}

func (c planner) previewPages(ctx context.Context, meant rewinding, at Timestamp, opts ChangeOptions, pinned bool) iter.Seq2[*pb.PageResult, error] {
	q := meant.query(at, opts, false)
	if q.opts.Pinned = pinned; !meant.selective() {
		return c.listPages(ctx, meant.list, q)
	}
	return c.plannedPages(ctx, meant.question(at), q)
}

// plannedPages lists the changes of a plan that a node works out. It takes the kind, the start and the limit from q.
func (c planner) plannedPages(ctx context.Context, plan *pb.PreviewRewind, q query) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		if q.limit < 0 {
			yield(nil, errorf(ErrInvalid, "the limit is negative"))
			return
		}
		spans := plan.Spans
		if plan.Fix.GetDraft() != nil { // a transaction that stays may write only keys that are left
			spans = keys.Union(spans, plan.Leave)
		}
		for rest, left := keys.Clip(spans, &pb.Span{Start: q.start}), uint64(q.limit); len(rest) > 0; {
			question := plan.CloneVT() // it has the spans, so the listing need only say where among them
			question.Listing = &pb.PreviewRewind_Changes{Changes: &pb.Page{Spans: []*pb.Span{keys.Hull(rest)}, Limit: left, Query: q.kind.Query}}
			result, err := c.askPreview(ctx, question)
			page := result.GetPage()
			if !yield(page, err) || !page.GetMore() || left > 0 && page.Count >= left {
				return
			}
			rest, left = keys.Clip(rest, &pb.Span{Start: page.Resume}), left-min(left, page.Count)
		}
	}
}

// Close releases the history that the preview pins.
func (p *Preview) Close() { p.pin.Release() }
