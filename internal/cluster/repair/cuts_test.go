package repair

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnUndoThatCutsCountsAlikeInRoundsAndAfresh(t *testing.T) {
	const invoices = 24
	var kept, cut uint64
	for seed := range uint64(40) {
		s, random := newStore(t, "invoice/00000001", "m"), rand.New(rand.NewPCG(seed, 0))
		write := func(invoice int) op {
			key := numbered("invoice/", invoice%invoices)
			return []op{put(key, "7"), put(key, "9"), {key: key, amount: 1}}[random.IntN(3)]
		}
		to, spans := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
		for i := range invoices {
			s.commit([]string{"bad", "worse"}[i%2], []op{write(i), write(i + 1), put(numbered("secret/", i), "1")}[:1+random.IntN(3)]...)
		}
		s.apply(1, Spec{Spans: spans, To: to, Rule: &pb.Rule{}})
		undo := undoOf(s.now)
		if undo.Spans, undo.Rule.Dependents = spans, pb.Rule_CUT; seed%2 == 0 { // it tears some in the keys outside
			s.apply(2, Spec{Spans: everything, To: to, Rule: byTag("worse", pb.Rule_KEEP)})
		}
		followed := s.planOf(undo)
		if seed%4 >= 2 {
			followed.env.Limits = followed.env.Thinned()
		}
		for round := range 8 {
			fresh := s.planOf(undo)
			s.round(followed, 3)
			s.round(fresh, 4)
			got, want := followed.Account(), fresh.Account()
			if got.Undone != want.Undone || got.Kept != want.Kept || got.Cut != want.Cut || got.Kept+got.Cut != uint64(len(maps.Collect(fresh.fates.all()))) || !maps.Equal(maps.Collect(followed.fates.all()), maps.Collect(fresh.fates.all())) {
				t.Fatalf("with seed %d, after round %d the account is %v, and afresh %v", seed, round, got, want)
			}
			kept, cut = kept+got.Kept, cut+got.Cut
			for range 3 {
				s.commit("good", write(random.IntN(invoices)))
			}
		}
	}
	if kept == 0 || cut == 0 {
		t.Errorf("%d transactions were kept, and %d cut", kept, cut)
	}
}
