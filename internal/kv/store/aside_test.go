package store

import (
	"log/slog"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A hung disk is the usual reason to stand aside, and it may have stopped a turn halfway.
func TestNodeThatStandsAsideAnswersThoughItsTurnHangs(t *testing.T) {
	s := newStore(Config{Runtime: sched.Real, Stripes: 1, Logger: slog.New(slog.DiscardHandler)})
	defer s.cancel()
	s.loop.setInboxes(true, false)
	req, answered := &pb.Request{Op: &pb.Request_Get{}}, 0
	done := func(*pb.Response) { answered++ }

	s.Submit(req, done)
	if s.ail(hungDisk, &ailment{retreat: standAside, why: "has a hung disk"}); answered != 1 {
		t.Error("an earlier request was not answered")
	}
	if s.Submit(req, done); answered != 2 {
		t.Error("a later request was not refused")
	}
}
