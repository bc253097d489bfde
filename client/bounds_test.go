//go:build integration

package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestActivityKeepsOnlyTheBusiestTags(t *testing.T) {
	s := newSpace(t, c, 20, 40)
	from := s.set("", map[int]string{0: "first"})
	for i := range 60 {
		s.set(fmt.Sprint("request/", i), map[int]string{i: "x"})
		s.set("steady", map[int]string{i: "y"})
	}
	for range 30 {
		s.set("late", map[int]string{59: "z"})
	}
	chart := func(opts client.ActivityOptions) (lines []string, others uint64) {
		opts.From = from
		a, err := s.Activity(ctx, s.all(), opts)
		s.ok(err)
		for _, tag := range a.Tags {
			lines = append(lines, fmt.Sprint(tag.Tag, "=", tag.Total))
		}
		for _, n := range a.Others {
			others += n
		}
		return lines, others
	}
	lines, others := chart(client.ActivityOptions{MaxTags: 6})
	s.same([]any{len(lines), lines[:2], others}, []any{6, "[steady=60 late=30]", 56})
	lines, others = chart(client.ActivityOptions{MaxTags: 62})
	s.same([]any{len(lines), others}, []any{62, 0})
	lines, others = chart(client.ActivityOptions{Tags: []string{"late", "none"}})
	s.same([]any{lines, others}, []any{"[late=30]", 120})
}

func TestOneOfSeveralTransactionsWithATimestampIsTakenBack(t *testing.T) {
	s := newSpace(t, c)
	to := s.txn("app", s.putOf(0, "0"))
	_, err := s.WithTag("bad").Batch(ctx, []client.Write{s.putOf(1, "due"), s.putOf(2, "due"), s.putOf(3, "due")})
	s.ok(err)
	for i := 1; i <= 3; i++ {
		s.txn("app", s.putOf(i, "paid"), client.Add(s.key(0), int64(10*i)))
	}
	plan := s.repairOf(to, "bad")
	var kept []client.Transaction
	for txn, err := range s.RewindTransactions(ctx, s.rewind(plan).ID, client.TransactionOptions{}) {
		s.ok(err)
		kept = append(kept, txn)
	}
	s.same([]any{len(kept), kept[0].At}, []any{3, kept[2].At})
	second := kept[slices.IndexFunc(kept, func(txn client.Transaction) bool { return s.number(txn.Writes[0].Key) == 2 })]

	plan.Dependents = client.UndoDependents
	byTime := plan
	byTime.To, byTime.Filter.Until = second.At-1, second.At
	s.fails(s.preview(byTime).Refusal, client.ErrRefused)
	_, err = s.Rewind(ctx, byTime)
	s.fails(err, client.ErrRefused)
	byTime.To = 0
	s.ok(s.preview(s.preview(byTime).Plan).Refusal)

	var id client.TransactionID
	s.ok(id.UnmarshalText([]byte(second.ID.String())))
	s.fails(id.UnmarshalText([]byte(second.At.String())), client.ErrInvalid)
	p := s.preview(plan.Only(id))
	s.same([]any{p.Refusal, p.Account.Undone, p.Account.Discarded, p.Earlier}, []any{nil, 1, 1, 0})
	r := s.rewind(p.Plan)
	s.same([]any{s.rows(client.Current), r.Filter.Transaction, r.OnlyTag}, []any{"[0=40 1=paid 3=paid]", id, ""})
	s.rewind(client.RewindPlan{Undo: r.ID})
	s.same(s.rows(client.Current), "[0=60 1=paid 2=paid 3=paid]")
}
