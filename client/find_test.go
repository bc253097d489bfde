//go:build integration

package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func (s space) listOf(ids ...client.TransactionID) client.RewindPlan {
	list, err := client.NewTransactionList(ids)
	s.ok(err)
	return client.RewindPlan{Spans: s.all(), Filter: client.Filter{List: list}, NotCounters: s.all()}
}

func TestTransactionsAreListedAndChosen(t *testing.T) {
	s, to := books(t)
	since := client.TransactionQuery{From: to}
	s.same(s.transactions(s.Transactions(ctx, s.all(), since).All()), "[committed:bad:0,1,3 committed:app:0 committed:bad:0,2,4 committed:app:0,2]")
	all, err := s.Transactions(ctx, []client.Span{client.Key(s.key(1))}, client.TransactionQuery{}).Collect()
	s.ok(err)
	versions, err := s.History(ctx, s.key(3), client.HistoryOptions{Transactions: true}).Collect()
	s.ok(err)
	s.same([]any{len(all), all[0].Elsewhere, all[0].ID}, []any{1, 2, versions[0].Transaction})

	var unknown client.TransactionID
	s.ok(unknown.UnmarshalText(fmt.Appendf(nil, "%d-00000000000000f0", all[0].At)))
	_, err = s.Rewind(ctx, s.listOf(unknown))
	s.fails(err, client.ErrNotFound)
	p := s.preview(s.listOf(all[0].ID, unknown, all[0].ID))
	s.same(slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return strings.HasPrefix(w.Message, "1 of the 2 listed") }), true)
	s.same(s.transactions(p.Transactions(ctx, client.TransactionOptions{TakenBack: true})), "[undone:bad:-0,-1,-3]")
	r := s.rewind(p.Plan)
	s.same(s.rows(client.Current), "[0=19590 2=paid 4=i]")
	s.same(s.transactions(s.RewindTransactions(ctx, r.ID, client.TransactionOptions{TakenBack: true})), "[undone:bad:-0,-1,-3]")
	since.Filter.Tags = []string{"bad"}
	s.same(s.transactions(s.Transactions(ctx, s.all(), since).All()), "[undone:bad:-0,-1,-3 committed:bad:0,2,4]")
}

func TestARewindListsAllThatItTakesBack(t *testing.T) {
	s, to := books(t)
	takenBack := func(plan client.RewindPlan) []string {
		return s.transactions(s.preview(plan).Transactions(ctx, client.TransactionOptions{TakenBack: true}))
	}
	plan := s.repairOf(to, "bad")
	plan.Dependents, plan.Leave = client.UndoDependents, []client.Span{client.Key(s.key(3))}
	s.same(takenBack(plan), "[undone:bad:-0,-1,3 undone:bad:-0,-2,-4 discarded:app:-0,-2]")
	plan.Dependents = client.CutTransactions
	s.same(takenBack(plan), "[undone:bad:-0,-1,3 cut:bad:-0,2,-4]")
	s.same(takenBack(client.RewindPlan{Spans: []client.Span{client.Key(s.key(0))}, To: to}), "[cut:bad:-0 undone:app:-0 cut:bad:-0 cut:app:-0]")
}

func TestAnExpressionNarrowsAPlan(t *testing.T) {
	s, _ := books(t)
	plan := s.repairOf(0, "bad")
	_, _, err := s.Narrow(ctx, plan, client.NarrowOptions{Where: "after - before == -10"})
	s.fails(err, client.ErrNotFound)
	plan, unjudged, err := s.Narrow(ctx, plan, client.NarrowOptions{Where: "after - before == 10000"})
	s.ok(err)
	s.same(unjudged.Count, 1)
	s.rewind(plan)
	s.same(s.rows(client.Current), "[0=19590 2=paid 4=i]")
}

func TestAnEmptyListChoosesNothing(t *testing.T) {
	s, to := books(t)
	_, err := client.NewTransactionList(nil)
	s.fails(err, client.ErrInvalid)
	for _, to := range []client.Timestamp{0, to} {
		_, err = s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: to, Filter: client.Filter{List: new(client.TransactionList)}})
		s.fails(err, client.ErrInvalid)
	}
}

// The listing takes several stretches, and the list several pieces.
func TestHalfOfManyRowsAreTakenBack(t *testing.T) {
	const rows = 60_000
	s := newSpace(t, c, 10, 30)
	s.fill(rows, func(i int) string { return fmt.Sprintf(`{"n":%d,"padding":"%0300d"}`, i, 0) })
	all, err := s.Transactions(ctx, s.all(), client.TransactionQuery{Where: "after.n % 2 == 1"}).Collect()
	s.ok(err)
	s.same(slices.IsSortedFunc(all, func(a, b client.Transaction) int { return int(a.At - b.At) }), true)
	var ids []client.TransactionID
	for _, t := range all {
		ids = append(ids, t.ID)
	}
	s.same([]int{len(ids), int(s.rewind(s.listOf(ids...)).Account.Undone)}, []int{rows / 2, rows / 2})
	s.same(s.groups(s.Aggregate(ctx, s.all(), client.Current, client.Aggregate{GroupBy: "value.n % 2"})), []string{"0 30000"})
}
