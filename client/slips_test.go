//go:build integration

package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestOneMistypedNameAmongSeveralIsNamed(t *testing.T) {
	s := newSpace(t, c, 1)
	s.txn("app", s.putOf(0, "good"), s.putOf(1, "1"))
	first := s.txn("bad/1", s.putOf(0, "BAD"))
	s.txn("bad/2", s.putOf(2, "BAD"))
	s.txn("held", s.putOf(3, "BAD"))
	s.txn("app", s.putOf(3, "good"))
	plan := client.RewindPlan{
		Spans: s.all(), To: first - 1, Leave: []client.Span{client.Key(s.key(1)), client.Key(s.key(7))},
		Filter: client.Filter{Tags: []string{"bad/1", "bda/2", "held"}, TagPrefixes: []string{"bad/", "good/"}},
	}
	p := s.preview(plan)
	s.same(p.UnmatchedNames, client.Filter{Tags: []string{"bda/2"}, TagPrefixes: []string{"good/"}})
	s.same(p.UnmatchedLeave, []client.Span{client.Key(s.key(7))})

	plan.To = first
	s.rewind(plan)
	warnings, err := s.CheckPlan(ctx, plan)
	s.ok(err)
	s.same(kinds(warnings), []client.WarningKind{client.EarlierWrites, client.UnmatchedSpans, client.UnmatchedNames})
}

func TestAnEmptyListOfNamesDoesNotChooseEveryWriter(t *testing.T) {
	s := newSpace(t, c, 1)
	first := s.txn("app", s.putOf(0, "good"))
	unset := strings.Fields("")
	for _, f := range []client.Filter{{Tags: unset}, {TagPrefixes: unset}, {Users: unset}, {Tags: []string{"app"}, Users: unset}} {
		_, err := s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: first - 1, Filter: f})
		s.fails(err, client.ErrInvalid)
		_, err = s.Freeze(ctx, s.prefix, s.all(), f, time.Minute)
		s.fails(err, client.ErrInvalid)
	}
	s.same(s.rows(client.Current), "[0=good]")
}

// A program that always reads a minute back must work on a cluster of a second's age.
func TestBeforeTheClusterBeganThereAreNoKeys(t *testing.T) {
	s := newSpace(t, c, 1)
	at := s.txn("app", s.putOf(0, "good"))
	policy, err := s.Policy(ctx)
	s.ok(err)
	s.same([]any{policy.Began <= at, policy.Earliest(at)}, []any{true, policy.Began})
	_, err = s.GetAt(ctx, s.key(0), policy.Began.Add(-time.Second))
	s.fails(err, client.ErrNotFound)
}

// A range that answers from a chunk's summary counts many writes at once, even if it was asked for one.
func TestATagIsFoundInTheIndex(t *testing.T) {
	s := newSpace(t, c)
	to, many := s.set("", map[int]string{0: "good"}), map[int]string{}
	for i := range 3000 { // enough to be sealed
		many[i] = "x"
	}
	s.set("bad/1", many)
	s.set("bad/2", many)
	warnings, err := s.CheckPlan(ctx, client.RewindPlan{Spans: s.all(), To: to, Filter: client.Filter{Tags: []string{"bad/1", "bad/2"}}})
	s.same([]any{warnings, err}, []any{[]client.Warning{}, nil})
}
