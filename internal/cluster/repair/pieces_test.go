package repair

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A small store cannot hold tooManyTrims of its queue at once.
const tooManyTrims = 6500

func newSmallStore(t *testing.T) *store {
	return openStore(t, mvcc.Options{Dir: t.TempDir(), Memory: 16 << 20}, began, []string{"m"})
}

func trimOfQueue(i int) []*pb.Span {
	head := "queue/" + strings.Repeat("x", 4000)
	return []*pb.Span{spanOf(head, fmt.Sprintf("%s%09d", head, i))}
}

func TestAnUndoHoldsNoSpanDeletesButItsOwn(t *testing.T) {
	s := newSmallStore(t)
	to := s.now
	s.erase(pb.SpanDeletesRecorded, under("tenant/"))
	for i := range tooManyTrims {
		s.now++
		trim := trimOfQueue(i)
		s.batch.NoteSpanDelete(s.views[1].Range, trim[0], s.now, mvcc.Stored{Client: 2, Sequence: uint64(s.now), SpanSum: keys.Sum(trim)})
	}
	s.erase(pb.SpanDeletesRecorded, under("queue/y"))
	first := s.rewindPlainly(1, under("erased/"), to)
	s.rewindPlainly(2, under("queue/"), to)
	p := s.planOf(undoOfJob(first))
	if s.round(p, 3); p.Account().Undone != 1 || p.Account().Kept != 1 {
		t.Errorf("the account is %v", p.Account())
	}
}

// pinnedPastTheWindow returns a plan for which only the first range has kept its history.
func (s *store) pinnedPastTheWindow(spec Spec) *Plan {
	s.must(s.batch.Commit())
	s.now += 10
	s.views[1].Threshold = s.now
	p := s.planOf(spec)
	p.env.Policy = func() *pb.Policy {
		return &pb.Policy{Pins: []*pb.Pin{{Name: "held", Spans: []*pb.Span{s.views[0].Span}, At: began}}}
	}
	return p
}

func TestExpiredSpanDeleteInLeftKeysRefusesAPinnedRepair(t *testing.T) {
	s := newStore(t, "m", "w")
	to := s.now
	s.erase(pb.SpanDeletesRecorded, under("tenant/"))
	s.views[2].Threshold = s.now
	p := s.pinnedPastTheWindow(Spec{Spans: under("erased/"), Leave: under("tenant/"), To: to, Rule: byTag("bad", pb.Rule_KEEP)})
	s.round(p, 1)
	knownbug.Shows(t, "only in the keys to leave is gone", p.Refusal(nil))
}

func TestExpiredSpanDeleteLosesAPinnedUndoToAnotherTenantsRewind(t *testing.T) {
	s := newStore(t, "m")
	to := s.now
	s.erase(pb.SpanDeletesRecorded, under("tenant/"))
	undo := undoOfJob(s.rewindPlainly(1, under("erased/"), to))
	other := s.rewindPlainly(2, under("unrelated/"), to)
	undo.Later = func(context.Context, int64, int64) ([]*pb.Job, error) { return []*pb.Job{other}, nil }
	p := s.pinnedPastTheWindow(undo)
	knownbug.Shows(t, "its history is gone", p.Advance(t.Context(), s.now))
}
