package query_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The planner, the markers and the stored versions together must do what the eager model does: under traffic, with
// stacked rewinds and undos, and whatever each replica has settled, collected, split or been sent.
func TestRepairsEqualTheEagerModel(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+3**seeds; seed++ {
		if err := runLedger(newLedger(t, seed, seen)); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run EagerModel -seed %d -seeds 1", err, seed)
		}
	}
	if *seeds < 40 {
		return
	}
	for _, name := range []string{
		"kept", "discarded", "cut", "negative", "adds only", eager.ErrOutside.Error(), eager.ErrNothing.Error(), "a stale plan", "a split under a plan",
		"a long chain's value", "a chain over several pages", "an undo from below the threshold", "an exception among folded adds", "a range cut into parts", "a suspect",
		"a version with several links",
	} {
		if seen[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

func TestRepairsOfAQueueEqualTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		l := newLedger(t, seed, map[string]int{})
		l.queue, l.longChain = true, 2
		if err := runLedger(l); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run RepairsOfAQueue -seed %d -seeds 1", err, seed)
		}
	}
}

// Chains are abridged, and one node leaps over adds by its index, while the other steps through them.
func TestRepairsOfBusyKeysEqualTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		l := newLedger(t, seed, map[string]int{})
		l.busy, l.longChain = true, pick(l.world, 0, 2)
		if err := runLedger(l); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run RepairsOfBusyKeys -seed %d -seeds 1", err, seed)
		}
	}
}

func runLedger(l *ledger) error {
	defer l.close()
	rewinds := pick(l.world, 4, 12)
	for step := range 300 {
		var err error
		switch roll := l.IntN(100); {
		case roll < 4 && !l.queue:
			l.fix()
		case roll < 12 && l.reverts:
			l.revert()
		case roll < 40:
			l.transact()
		case roll < 40+rewinds:
			err = l.rewind(false)
		case roll < 55 && len(l.jobs) > 0:
			err = l.checkCommitted(pick(l.world, l.jobs...))
		default:
			l.idle()
		}
		if err = errors.Join(err, l.checkReads(), l.checkActivity()); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	// Once every rewind has left the window, nothing holds history.
	l.setThreshold(l.now, l.now)
	for _, n := range l.nodes {
		l.finish(n)
		if err := errors.Join(l.checkReads(), l.checkCollected(n)); err != nil {
			return err
		}
	}
	return nil
}

func versionOf(v *pb.Version) eager.Version {
	return eager.Version{At: v.GetAt(), Exists: v.GetExists(), Value: string(v.GetValue()), Tag: v.GetTag(), User: v.GetUser(), Added: v.GetAdded(), Amount: v.GetAmount()}
}

func countsOf(a *pb.Account) *eager.Counts {
	return &eager.Counts{
		Undone: int(a.Undone), Kept: int(a.Kept), Cut: int(a.Cut), Discarded: int(a.Discarded),
		Outside: int(a.Outside), Negative: int(a.Negative), Unchecked: int(a.Unchecked),
	}
}

// same allows for a deletion that reads as never written.
func (l *ledger) same(got, want eager.Version) bool {
	return got == want || got == eager.Version{} && !want.Exists && want.At <= l.model.threshold
}

// checkReads compares every key's history, as one replica has it, by point reads and by a pass.
func (l *ledger) checkReads() (err error) {
	n, at := pick(l.world, l.nodes[:]...), pick(l.world, l.now, l.time(l.now))
	for _, r := range n.replicas {
		l.read(n, r, r.markers, func(reader *mvcc.Reader) {
			compare := func(h *mvcc.History) {
				versions, v := l.eager.History(string(h.Key()), at), h.AsOf(at)
				for _, want := range slices.Backward(append([]eager.Version{{}}, versions...)) {
					if got := versionOf(h.Copy(v)); !l.same(got, want) {
						err = fmt.Errorf("as of %d, %s has %+v for %+v", at, h.Key(), got, want)
					}
					if v = h.Before(v); want.At <= l.model.threshold || err != nil {
						return
					}
				}
			}
			if key := l.key(); keys.Contains(r.span, key) {
				l.must(reader.Visit(key, compare))
			}
			_, failed := reader.Each(mvcc.Walk{Spans: []*pb.Span{r.span}, UpTo: at, Reverse: l.coin(), Budget: 1 << 30}, func(c *mvcc.Cursor) bool {
				compare(&c.History)
				return true
			})
			l.must(failed)
		})
	}
	return err
}

func (l *ledger) checkCollected(n *node) error {
	for _, r := range n.replicas {
		var err error
		l.read(n, r, nil, func(reader *mvcc.Reader) {
			deletes, failed := reader.SpanDeletes([]*pb.Span{r.span}, 0, l.now)
			if l.must(failed); len(deletes) > 0 {
				err = fmt.Errorf("%d span deletes are left", len(deletes))
			}
			_, failed = reader.Each(mvcc.Walk{Spans: []*pb.Span{r.span}, UpTo: l.now, Budget: 1 << 30}, func(c *mvcc.Cursor) bool {
				if v := c.Newest(); !c.Load(v).Exists || c.Before(v).At != 0 {
					err = fmt.Errorf("%s has garbage left", c.Key())
				}
				return true
			})
			l.must(failed)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func keyReports(changes []*pb.Change) []eager.KeyReport {
	reports := []eager.KeyReport{}
	for _, c := range changes {
		reports = append(reports, eager.KeyReport{
			Key: string(c.Key), Rewound: c.Rewound, Conflict: c.Conflict, Negative: c.Negative, OnlyAdds: c.AddsOnly,
			Before: versionOf(c.Before), After: versionOf(c.After), Undamaged: versionOf(c.Undamaged),
		})
	}
	return reports
}

// changes pages through a query of the ranges.
func (l *ledger) changes(spans []*pb.Span, at int64, q *pb.PlanQuery) (changes []*pb.Change, err error) {
	for rest := spans; len(rest) > 0 && err == nil; {
		err = l.Each(l.t.Context(), rest, 1, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
			resp, err := l.Do(ctx, &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: part, At: at, Query: &pb.Page_Plan{Plan: q}}}})
			if err != nil {
				return err
			}
			if page := resp.GetPage(); page.More {
				part = keys.Clip(part, &pb.Span{End: page.Resume})
			}
			changes, rest = append(changes, resp.GetPage().Changes...), keys.Subtract(rest, part)
			return nil
		})
	}
	slices.SortFunc(changes, func(a, b *pb.Change) int { return slices.Compare(a.Key, b.Key) })
	return changes, err
}

// checkCommitted compares what the ranges say that a rewind did, if they still have its history.
func (l *ledger) checkCommitted(j committed) error {
	if j.spec.To < l.model.threshold {
		return nil
	}
	defer func(pinned int64) { l.pinned = pinned }(l.pinned)
	l.pinned = min(l.pinned, j.spec.To)
	at, q := j.At-1, &pb.PlanQuery{To: j.spec.To, Rule: j.spec.Rule}
	if j.spec.Rule.Selective() {
		at, q.Committed = j.At, true
	}
	changes, err := l.changes(j.spec.Spans, at, q)
	if err != nil {
		return err
	}
	return j.Verify(eager.Report{Keys: keyReports(changes)}, l.same)
}

func (l *ledger) checkPreview(plan *repair.Plan, p eager.Plan) error {
	ctx := l.t.Context()
	job, refusal := l.eager.Preview(p)
	if p.Undoes != nil {
		if to := p.Undoes.To; to != 0 && to < l.model.threshold {
			l.seen["an undo from below the threshold"]++
		}
	} else if found, err := l.matches(plan, p); err != nil || found == errors.Is(refusal, eager.ErrNothing) {
		return errors.Join(err, fmt.Errorf("whether it matches anything: %t, and the model says %w", found, refusal))
	} else if !found {
		return nil
	}
	plan.Locate(ctx)
	if a := plan.Account(); a.Outside > 0 && len(a.OutsidePrefixes) == 0 {
		return errors.New("it does not say where transactions wrote outside")
	}
	report := eager.Report{Preview: true, Refused: l.refused(plan), Counts: countsOf(plan.Account())}
	if plan.Rule.Selective() {
		if err := errors.Join(l.listKeys(plan, &report), l.listTransactions(plan, &report)); err != nil {
			return err
		}
	}
	return job.Verify(report, l.same)
}

// matches asks as of now, which the ranges of a real cluster would pick.
func (l *ledger) matches(plan *repair.Plan, p eager.Plan) (bool, error) {
	return (&repair.Env{Runtime: l.env.Runtime, Router: current{l}}).Matches(l.t.Context(), wire(p.Spans...), plan.Leave, plan.To, plan.Rule.Filter)
}

type current struct{ *ledger }

func (c current) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	req.GetPage().At = c.now
	return c.ledger.Do(ctx, req)
}

func (l *ledger) planChanges(plan *repair.Plan, q *pb.PlanQuery) (changes []*pb.Change, err error) {
	for rest := plan.Spans; len(rest) > 0; {
		page, err := plan.Changes(l.t.Context(), &pb.Page{Spans: rest, Query: &pb.Page_Plan{Plan: q}})
		if err != nil {
			return nil, err
		}
		if changes, rest = append(changes, page.Changes...), keys.Clip(rest, &pb.Span{Start: page.Resume}); !page.More {
			break
		}
	}
	return changes, nil
}

func (l *ledger) listKeys(plan *repair.Plan, report *eager.Report) error {
	alike := func(a, b *pb.Change) bool {
		return bytes.Equal(a.Key, b.Key) && a.Conflict == b.Conflict && a.Rewound == b.Rewound && bytes.Equal(a.After.Value, b.After.Value)
	}
	changes, err := l.planChanges(plan, &pb.PlanQuery{})
	conflicts, failed := l.planChanges(plan, &pb.PlanQuery{ConflictsOnly: true})
	if err = errors.Join(err, failed); err != nil {
		return err
	}
	if !slices.EqualFunc(conflicts, slices.DeleteFunc(slices.Clone(changes), func(c *pb.Change) bool { return !c.Conflict }), alike) {
		return fmt.Errorf("the conflicts are %v, and the list has %v", conflicts, changes)
	}
	report.Keys = keyReports(changes)
	page, err := plan.Summary(l.t.Context())
	if err != nil {
		return err
	}
	t := new(eager.Totals)
	for _, tag := range page.Summary.Tags {
		t.Changed, t.Created, t.Deleted = t.Changed+int(tag.Changed), t.Created+int(tag.Created), t.Deleted+int(tag.Deleted)
		t.Unchanged += int(tag.Unchanged)
		t.Conflicts, t.Discarded = t.Conflicts+int(tag.Conflicts), t.Discarded+int(tag.Discarded)
	}
	changes = slices.DeleteFunc(changes, func(c *pb.Change) bool { return c.Unchanged && !c.Conflict })
	if report.Totals = t; !slices.EqualFunc(page.Summary.Samples, changes[:min(len(changes), rows.MaxSamples)], alike) {
		return fmt.Errorf("the summary's samples are %v, and the list has %v", page.Summary.Samples, changes)
	}
	return nil
}

func (l *ledger) listTransactions(plan *repair.Plan, report *eager.Report) error {
	report.Txns = []eager.TxnReport{}
	for more := true; more; {
		page, again, err := plan.Transactions(l.t.Context(), &pb.TransactionsQuery{Skip: uint64(len(report.Txns)), Limit: pick[uint64](l.world, 0, 2)})
		if more = again; err != nil {
			return err
		}
		for _, t := range page {
			txn := eager.TxnReport{At: t.At, Fate: []eager.Fate{eager.Kept, eager.Discarded, eager.WasCut}[t.Fate]}
			for _, w := range t.Writes {
				if txn.Tag, txn.User = w.Version.Tag, w.Version.User; !w.Span {
					txn.Writes = append(txn.Writes, eager.WriteReport{Key: string(w.Key), Version: versionOf(w.Version), InForce: w.On, Cause: w.Cause.GetAt()})
				}
			}
			// What keeps an undo's may be outside its spans.
			explained := slices.ContainsFunc(t.Writes, func(w *pb.ListedWrite) bool { return w.Cause != nil })
			if !explained && plan.Rule.Undoes == 0 && t.Fate != pb.Transaction_CUT {
				return fmt.Errorf("%v is listed with no reason", t)
			}
			report.Txns = append(report.Txns, txn)
		}
	}
	return nil
}
