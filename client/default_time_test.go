//go:build integration

package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Nearly every cluster has untagged writes as old as its window, so their first says nothing of when an incident began.
func TestAPlanThatChoosesUntaggedWritesNeedsATime(t *testing.T) {
	s := newSpace(t, c)
	s.set("", map[int]string{1: "good"})
	s.set("bad", map[int]string{2: "bad"})
	plan := client.RewindPlan{Spans: s.all(), Filter: client.Filter{Tags: []string{"bad"}, Untagged: true}}
	if r, err := s.Rewind(ctx, plan); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("it went back to %v, and the error is %v", r.To, err)
	}
}

func TestARewindOfAllKeysBesideTheLowest(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"))
	last := s.txn("bad", s.putOf(0, "wrong"))
	lowest := []client.Span{client.Prefix([]byte{0})}
	plan := client.RewindPlan{Spans: []client.Span{client.All()}, OnlyTag: "bad", To: last - 1, Leave: lowest}
	preview := s.preview(plan)
	s.same(preview.Account.Undone, 1)
	preview.Close()

	_, err := s.Pin(ctx, "lowest", lowest, to-2, time.Hour)
	s.ok(err)
	_, err = s.Pin(ctx, "all", plan.Spans, to-1, time.Hour)
	s.ok(err)
	plan.Leave, plan.To = nil, 0 // so both pins are older than the To that is found
	s.same(s.preview(plan).Account.Undone, 1)
}
