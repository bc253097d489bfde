package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestMoreTrimsThanANodeHoldsAreListedRepairedAndUndone(t *testing.T) {
	t.Parallel()
	s := openStore(t, mvcc.Options{Dir: t.TempDir(), Memory: 16 << 20}, began, nil)
	spec := Spec{Spans: []*pb.Span{keys.All()}, To: s.now, Rule: byTag("bad", pb.Rule_KEEP)}
	last := trimOfQueue(tooManyTrims)[0]
	row := string(trimOfQueue(tooManyTrims - 1)[0].End) // only the last trim passes over it
	s.commit("bad", put(row, "wrong"), put("invoice/1", "wrong"))
	s.clear("bad", keys.Point([]byte(row)), row)
	for i := range tooManyTrims {
		s.clear("bad", trimOfQueue(i)[0])
	}
	s.clear("good", last)

	p, listed := s.planOf(spec), 0
	if s.round(p, 1); p.Account().Undone != tooManyTrims || p.Account().Kept != 2 {
		t.Fatalf("the account is %v", p.Account())
	}
	kept, _, err := p.Transactions(t.Context(), &pb.TransactionsQuery{})
	if s.must(err); len(kept) != 2 || kept[1].Writes[0].Cause.GetTag()+kept[1].Writes[1].Cause.GetTag() != "good" {
		t.Errorf("the last trim is not named as the cause: %.300v", kept)
	}
	for search := new(pb.TransactionSearch); search != nil; {
		found, err := p.env.Search(t.Context(), spec, s.now, search)
		s.must(err)
		listed, search = listed+len(found.Transactions), found.Next
	}
	if listed != tooManyTrims+2 {
		t.Errorf("a search lists %d transactions", listed)
	}
	s.mark(p, 1)
	if a := s.apply(2, undoOf(s.now)).Account(); a.Undone != tooManyTrims {
		t.Errorf("the undo's account is %v", a)
	}
}

func TestAnUndoFindsMoreTrimsThanANodeHoldsOutsideItsSpans(t *testing.T) {
	t.Parallel()
	s := newSmallStore(t)
	to := s.now
	for i := range tooManyTrims {
		s.erase(pb.SpanDeletesRecorded, trimOfQueue(i))
	}
	first := s.rewindPlainly(1, under("erased/"), to)
	s.rewindPlainly(2, under("queue/"), to)
	p := s.planOf(undoOfJob(first))
	if s.round(p, 3); p.Account().Kept != tooManyTrims {
		t.Errorf("the account is %v", p.Account())
	}
}
