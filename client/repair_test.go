//go:build integration

package client_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func (s space) txn(tag string, writes ...client.Write) client.Timestamp {
	s.Helper()
	result, err := s.Txn(ctx, client.Txn{Tag: tag, Then: writes})
	s.ok(err)
	return result.At
}

func (s space) putOf(i int, value string) client.Write { return client.Put(s.key(i), []byte(value)) }

func (s space) repairOf(to client.Timestamp, tags ...string) client.RewindPlan {
	return client.RewindPlan{Spans: s.all(), To: to, Filter: client.Filter{Tags: tags}, NotCounters: s.all()}
}

func (s space) rewind(plan client.RewindPlan) client.Rewind {
	s.Helper()
	r, err := s.Rewind(ctx, plan)
	s.ok(err)
	return r
}

func (s space) preview(plan client.RewindPlan) *client.Preview {
	s.Helper()
	p, err := s.Preview(ctx, plan)
	s.ok(err)
	s.Cleanup(p.Close)
	return p
}

// transactions shows each as its fate, its tag and its keys. A key that is off has a "-", and one with a cause its tag.
func (s space) transactions(listing iter.Seq2[client.Transaction, error]) (shown []string) {
	s.Helper()
	for t, err := range listing {
		s.ok(err)
		var writes []string
		for _, w := range t.Writes {
			if w.Span == nil {
				writes = append(writes, map[bool]string{false: "-"}[w.InForce]+fmt.Sprint(s.number(w.Key))+w.Cause.Tag)
			}
		}
		shown = append(shown, fmt.Sprintf("%v:%s:%s", t.Fate, t.Tag, strings.Join(writes, ",")))
	}
	return shown
}

func (s space) lastRewind() uint64 {
	for r, err := range s.Rewinds(ctx) {
		s.ok(err)
		return r.ID
	}
	return 0
}

// books has a balance (0), two bad invoices (1, 2) with their index entries (3, 4), and a payment of the second.
func books(t *testing.T) (s space, to client.Timestamp) {
	s = newSpace(t, c, 1, 3)
	to = s.txn("app", s.putOf(0, "100"))
	s.txn("bad", client.Add(s.key(0), 10_000), s.putOf(1, "due"), s.putOf(3, "i"))
	s.txn("app", client.Add(s.key(0), -10))
	s.txn("bad", client.Add(s.key(0), 20_000), s.putOf(2, "due"), s.putOf(4, "i"))
	s.txn("app", client.Add(s.key(0), -500), s.putOf(2, "paid"))
	return s, to
}

func TestDependentsAreKeptDiscardedOrCut(t *testing.T) {
	for dependents, want := range map[client.Dependents][3]string{
		client.KeepDependents:  {"[0=19590 2=paid 4=i]", "[1 1 0 0]", "[kept:bad:0,2app,4]"},
		client.UndoDependents:  {"[0=90]", "[2 0 1 0]", "[discarded:app:-0,-2bad]"},
		client.CutTransactions: {"[0=-410 2=paid]", "[1 0 0 1]", "[cut:bad:-0,2app,-4]"},
	} {
		s, to := books(t)
		damaged, plan := s.rows(client.Current), s.repairOf(to, "bad")
		plan.Dependents = dependents
		p := s.preview(plan)
		s.same(s.transactions(p.Transactions(ctx, client.TransactionOptions{})), want[2])
		r := s.rewind(p.Plan)
		s.same([]any{s.rows(client.Current), r.Account}, []any{want[0], p.Account})
		s.same([]uint64{r.Account.Undone, r.Account.Kept, r.Account.Discarded, r.Account.Cut}, want[1])
		s.same(s.transactions(s.RewindTransactions(ctx, r.ID, client.TransactionOptions{})), want[2])
		if dependents == client.CutTransactions {
			s.same(r.Account.NegativeKeys, [][]byte{s.key(0)})
		}
		s.rewind(client.RewindPlan{Undo: r.ID})
		s.same(s.rows(client.Current), damaged)
	}
}

func TestUndoKeepsTheTotal(t *testing.T) {
	s := newSpace(t, c, 1)
	to := s.txn("", s.putOf(0, "100"), s.putOf(1, "0"))
	s.txn("", s.putOf(0, "50"), s.putOf(1, "50"))
	r := s.rewind(client.RewindPlan{Spans: s.all(), To: to})
	s.txn("", s.putOf(0, "90"), s.putOf(2, "10"))
	_, err := s.Undo(ctx, r.ID, "")
	s.ok(err)
	s.same(s.rows(client.Current), "[0=90 1=0 2=10]")
}

func TestRepairRevivesNothingFromUnderAnErasure(t *testing.T) {
	s := newSpace(t, c, 1)
	to := s.txn("app", s.putOf(0, "private"), s.putOf(1, "private"))
	s.txn("bad", client.Delete(s.key(0)))
	s.txn("erase", client.DeleteSpan(s.all()[0]))
	r := s.rewind(client.RewindPlan{Spans: s.all(), To: to, OnlyTag: "bad"})
	s.same([]any{s.rows(client.Current), s.transactions(s.RewindTransactions(ctx, r.ID, client.TransactionOptions{}))}, "[[] [kept:bad:0erase]]")
}

func TestWritesOutsideTheSpansAreRefusedUnlessLeft(t *testing.T) {
	s, to := books(t)
	damaged, plan := s.rows(client.Current), s.repairOf(to, "bad")
	plan.Spans = []client.Span{{Start: s.key(0), End: s.key(3)}}
	s.fails(s.preview(plan).Refusal, client.ErrRefused)
	r, err := s.Rewind(ctx, plan)
	s.fails(err, client.ErrRefused)
	s.same([]any{r.Account.Outside, strings.Contains(err.Error(), s.prefix), s.rows(client.Current)}, []any{1, true, damaged})

	plan.Leave = []client.Span{{Start: s.key(3), End: s.key(9)}}
	s.rewind(plan)
	s.same(s.rows(client.Current), "[0=19590 2=paid 3=i 4=i]")
}

func TestPreviewNamesWhatHoldsBack(t *testing.T) {
	s := newSpace(t, c)
	key := func(name string) []byte { return []byte(s.prefix + name) }
	to := s.txn("app", client.Add(key("balance/a"), 50))
	for i, tag := range []string{"bad", "bad", "app"} {
		s.txn(tag, client.Put(key("last/a"), s.key(i)), client.Add(key("next/a"), 1), client.Add(key("balance/a"), 7), client.Add(key("balance/b"), int64(5-4*i)))
	}
	plan := s.repairOf(to, "bad")
	s.same(s.preview(plan).Account.Holding, []client.PrefixCount{{Prefix: key("last/"), Count: 2}})
	plan.Leave = []client.Span{client.Prefix(key("last/"))}
	s.same(s.preview(plan).Account.Undone, 2)
}

func TestAConfirmedPreviewLimitsTheDiscards(t *testing.T) {
	s, to := books(t)
	plan := s.repairOf(to, "bad")
	plan.Dependents = client.UndoDependents
	p := s.preview(plan)
	for range 102 {
		s.txn("app", s.putOf(1, "edited"))
	}
	r, err := s.Rewind(ctx, p.Plan)
	s.fails(err, client.ErrRefused)
	s.same(r.Account.Discarded, 103)
}

func TestWhatMatchesNothingIsNotFoundAndNotRecorded(t *testing.T) {
	s, to := books(t)
	last, mistyped := s.lastRewind(), client.Prefix([]byte(s.prefix+"x"))
	for _, plan := range []client.RewindPlan{
		s.repairOf(to, "bda"), s.repairOf(0, "bda"), {Spans: s.all(), To: to, OnlyTag: "bda"}, {Spans: []client.Span{mistyped}, To: to},
		{Spans: s.all(), To: to, Filter: client.Filter{Users: []string{"nobody"}}},
	} {
		_, err := s.Preview(ctx, plan)
		s.fails(err, client.ErrNotFound)
		_, err = s.Rewind(ctx, plan)
		s.fails(err, client.ErrNotFound)
	}
	for _, plan := range []client.RewindPlan{s.repairOf(to, ""), s.repairOf(to, "bad", ""), s.repairOf(0), {Spans: s.all(), To: to, Leave: s.all()}} {
		_, err := s.Rewind(ctx, plan)
		s.fails(err, client.ErrInvalid)
	}
	s.same(s.lastRewind(), last)
	p := s.preview(client.RewindPlan{Spans: []client.Span{client.Key(s.key(0)), client.Key(s.key(7)), mistyped}, To: to})
	s.same(p.Unmatched, []client.Span{client.Key(s.key(7)), mistyped})
}

func TestEarlierWritesAreThoseInForce(t *testing.T) {
	s := newSpace(t, c, 2)
	start := s.txn("app", s.putOf(0, "good"))
	s.txn("bad", s.putOf(0, "BAD"))
	stays := s.txn("bad", s.putOf(1, "BAD"))
	s.txn("bad", s.putOf(1, "BAD2"))
	s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(0))}, To: start})
	p := s.preview(client.RewindPlan{Spans: s.all(), To: stays, Filter: client.Filter{Tags: []string{"bad"}}})
	s.same([]any{p.Earlier, p.FirstEarlier}, []any{1, stays})
}

func TestToIsFoundOrSaidToBeLate(t *testing.T) {
	s := newSpace(t, c, 1)
	s.txn("app", s.putOf(0, "good"))
	first := s.txn("bad/1", s.putOf(0, "BAD"))
	s.txn("bad/2", s.putOf(0, "BAD2"))
	plan := client.RewindPlan{Spans: s.all(), To: first, Filter: client.Filter{TagPrefixes: []string{"bad/"}}, NotCounters: s.all()}
	p := s.preview(plan)
	s.same([]any{p.Earlier, p.FirstEarlier, slices.Contains(kinds(p.Warnings), client.EarlierWrites)}, []any{1, first, true})
	plan.To = 0
	s.same([]any{s.rewind(plan).To, s.rows(client.Current)}, []any{first - 1, "[0=good]"})

	// A rewind without a filter to before that repair brings the damage back, and says so.
	p = s.preview(client.RewindPlan{Spans: s.all(), To: first})
	s.same([]any{p.BroughtBack, p.Warnings[slices.Index(kinds(p.Warnings), client.BringsBack)].Message},
		[]any{1, "1 write that an earlier rewind took back would be brought back, but nothing that the same transactions wrote outside the spans"})
}

func TestAFrozenDeployIsNotStillWriting(t *testing.T) {
	s, to := books(t)
	writing := func() bool {
		return slices.Contains(kinds(s.preview(s.repairOf(to, "bad")).Warnings), client.StillWriting)
	}
	s.txn("bad", s.putOf(8, "more"))
	s.same(writing(), true)
	_, err := s.Freeze(ctx, s.prefix, s.all(), client.Filter{TagPrefixes: []string{"ba"}}, time.Minute)
	s.ok(err)
	s.same(writing(), false)
}

func TestRewindsTagDoesNotLetAFilterCut(t *testing.T) {
	s := newSpace(t, c)
	before := s.txn("", s.putOf(0, "a"))
	s.txn("deploy/issue", s.putOf(1, "invoice"), s.putOf(2, "posting"))
	for _, filter := range []client.Filter{{Tags: []string{"rewind:1"}, TagPrefixes: []string{"deploy/"}}, {Tags: []string{"rewind:1"}, Untagged: true}} {
		_, err := s.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key(s.key(1))}, To: before, Filter: filter})
		s.fails(err, client.ErrInvalid)
	}
	s.same(s.rows(client.Current), "[0=a 1=invoice 2=posting]")
}

// The first repair asks of every later transaction whether it may stay. Its verdicts must not show in the second.
func TestRepairAfterOneThatDiscardedNothing(t *testing.T) {
	s := newSpace(t, c)
	to := s.txn("app", s.putOf(0, "good"))
	s.txn("first", s.putOf(0, "bad"))
	s.txn("second", s.putOf(1, "due"), s.putOf(2, "i"), s.putOf(3, "j"))
	s.txn("second", s.putOf(4, "due"), s.putOf(5, "i"), s.putOf(6, "j"))
	s.txn("app", s.putOf(4, "paid"))
	first := s.repairOf(to, "first")
	first.Dependents = client.UndoDependents
	s.rewind(first)

	p := s.preview(s.repairOf(to, "second"))
	s.same([]uint64{p.Account.Undone, p.Account.Kept, p.Account.Outside}, "[1 1 0]")
	r := s.rewind(p.Plan)
	s.same([]any{s.rows(client.Current), r.Account}, []any{"[0=good 4=paid 5=i 6=j]", p.Account})
}

// A later put builds on a span delete only in a key that it deleted. Elsewhere, switching it changes nothing that the put saw.
func TestAPutDoesNotHoldASpanDeleteThatFoundItsKeyAbsent(t *testing.T) {
	s := newSpace(t, c, 2)
	plan := s.repairOf(s.set("app", map[int]string{1: "found"}), "bad")
	s.txn("bad", client.DeleteSpan(client.Span{Start: s.key(1), End: s.key(4)}), s.putOf(5, "closed"))
	s.txn("app", s.putOf(2, "before"))
	repair := s.rewind(plan)
	s.txn("app", s.putOf(3, "between"))
	s.same(s.rows(client.Current), "[1=found 2=before 3=between]")
	s.same(s.rewind(client.RewindPlan{Undo: repair.ID}).Account.Kept, 0)
	s.same(s.rows(client.Current), "[2=before 3=between 5=closed]")
}
