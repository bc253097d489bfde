//go:build integration

package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestMatchesOutsideANarrowedListAreReported(t *testing.T) {
	s := newSpace(t, c)
	says := func(warnings []client.Warning, kind client.WarningKind, start string) bool {
		return slices.ContainsFunc(warnings, func(w client.Warning) bool { return w.Kind == kind && strings.HasPrefix(w.Message, start) })
	}
	narrow := func(to client.Timestamp) client.RewindPlan {
		plan, _, err := s.Narrow(ctx, s.repairOf(to, "bad"), client.NarrowOptions{Where: "after == -7"})
		s.ok(err)
		reference, _ := plan.Filter.List.MarshalText() // as a preview hands it to another program
		s.ok(s.StoreTransactionList(ctx, plan.Filter.List, plan.Spans))
		s.ok(plan.Filter.List.UnmarshalText(reference))
		return plan
	}
	s.set("bad", map[int]string{0: "-7"})
	to := s.set("bad", map[int]string{1: "5"})
	s.set("bad", map[int]string{2: "-7"})
	plan := narrow(to)
	s.set("bad", map[int]string{3: "-7"})
	s.set("app", map[int]string{4: "-7"})
	p := s.preview(plan)
	s.same([]bool{says(p.Warnings, client.EarlierWrites, "1 transaction "), says(p.Warnings, client.LateMatches, "1 transaction ")}, "[true true]")
	s.set("bad", map[int]string{5: "-7"})
	r := s.rewind(plan)
	s.set("bad", map[int]string{6: "-7"})
	s.same(says(r.Warnings, client.LateMatches, "2 transactions "), true)
	record, err := s.GetRewind(ctx, r.ID)
	s.ok(err)
	s.same(record.Warnings, r.Warnings)

	s.same(len(s.rewind(narrow(0)).Warnings), 0)
	s.same(s.rows(client.Current), "[1=5 4=-7]")
	record, err = s.GetRewind(ctx, r.ID)
	s.ok(err)
	s.same(len(record.Warnings), 0)
}
