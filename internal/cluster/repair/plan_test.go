package repair

import (
	"slices"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The rule itself is checked against a model, in package query. These are the cases that chance seldom reaches.

func put(key, value string) op { return op{key: key, value: []byte(value)} }

func TestALateWriteCanReleaseATransaction(t *testing.T) {
	s := newStore(t, "m")
	s.commit("", put("n", "text"))
	to := s.now
	s.commit("bad", put("n", "5"), put("a", "bad"))
	s.commit("bad", op{key: "n", amount: 100}, put("b", "bad"))
	s.commit("good", op{key: "n", amount: 1})
	p := s.plan(to, pb.Rule_KEEP)

	// The good add needs a number beneath it, so it holds both.
	if s.round(p, 1); p.Account().Kept != 2 {
		t.Fatalf("the account is %v", p.Account())
	}
	// Once the first is held anyway, the add has its number, and holds nothing.
	s.commit("good", put("a", "good"))
	s.round(p, 1)
	s.mark(p, 1)
	if got := []string{s.get("n"), s.get("a"), s.get("b")}; p.Account().Kept != 1 || !slices.Equal(got, []string{"6", "good", ""}) {
		t.Errorf("the keys hold %q, and the account is %v", got, p.Account())
	}
}

func TestOneLatePutHoldsAWholeChain(t *testing.T) {
	const length = 100_000
	s := newStore(t, "last")
	to := s.now
	for i := range length {
		s.commit("bad", put("last", numbered("", i)), put(numbered("invoice/", i), "due"))
	}
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	s.commit("good", put("last", "good"))
	s.must(s.batch.Commit())
	s.must(p.Finish(t.Context(), []Reading{{p.Spans, s.now}}))
	s.must(p.Solve(t.Context()))
	if holding := p.Account().Holding; p.Untold() != length || len(holding) != 1 || string(holding[0].Prefix) != "last" {
		t.Fatalf("%d have changed sides, and the account is %v", p.Untold(), p.Account())
	}
	s.must(p.Stage(t.Context(), &pb.Stage{Job: 1}))
	s.mark(p, 1)
	if pieces := len(s.views[0].Staged); pieces < 2 || s.get(numbered("invoice/", 0)) != "due" || s.get(numbered("invoice/", length-1)) != "due" {
		t.Errorf("an invoice is gone, or %d pieces were too few to tell", pieces)
	}
}

func TestPlansStayWithinTheirMemory(t *testing.T) {
	s := newStore(t)
	to := s.now
	for i := range 20_000 {
		s.commit("bad", put(numbered("", i), "x"))
	}
	idle := s.plan(to, pb.Rule_KEEP)
	s.round(idle, 1)
	env := idle.env
	env.Memory = idle.held * 3 / 2

	second := New(env, idle.Spec)
	if err := second.Advance(t.Context(), s.now); !pb.Is(err, pb.Code_OVERLOADED) {
		t.Fatalf("a plan that another leaves no room: %v", err)
	}
	second.Close()
	if err := New(&Env{Runtime: env.Runtime, Router: s, Memory: idle.held / 2, Limits: NodeLimits}, idle.Spec).Advance(t.Context(), s.now); !pb.Is(err, pb.Code_LIMIT) {
		t.Fatalf("a plan that is too large: %v", err)
	}
	env.Reclaim = idle.Close
	third := New(env, idle.Spec)
	s.must(third.Advance(t.Context(), s.now))
	if third.Close(); env.used.Load() != 0 {
		t.Errorf("%d bytes are still counted", env.used.Load())
	}
}

// A balance with a million adds, half of them bad, is repaired exactly, and no reader has to replay it.
func TestAMillionAdds(t *testing.T) {
	adds := 1_000_000
	if testing.Short() {
		adds /= 10
	}
	s := newStore(t)
	s.commit("", op{key: "balance", amount: 100}, op{key: "counter", amount: 1})
	to, want := s.now, int64(100)
	for i := range int64(adds / 2) {
		s.commit("bad", op{key: "balance", amount: 1000 + i})
		s.commit("good", op{key: "balance", amount: i%7 - 2}, op{key: "counter", amount: 1})
		want += i%7 - 2
	}
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	s.commit("good", op{key: "balance", amount: 5})
	s.commit("bad", op{key: "balance", amount: 9})
	s.round(p, 1)
	s.mark(p, 1)
	if undone := p.Account().Undone; undone != uint64(adds/2+1) {
		t.Errorf("%d transactions are undone", undone)
	}
	s.readQuickly("balance", want+5)
	s.readQuickly("counter", int64(adds/2+1))

	// An undo's plan never sees the counter, which has not changed since before the rewind.
	for job, balance := range []int64{s.values["balance"], want + 5} {
		undo := New(p.env, Spec{Spans: p.Spans, To: s.now - 1, Rule: &pb.Rule{Undoes: s.now}})
		s.round(undo, uint64(job+2))
		s.mark(undo, uint64(job+2))
		s.readQuickly("balance", balance)
		s.readQuickly("counter", int64(adds/2+1))
	}
}

// readQuickly fails if a read replays a long chain. A step passes at most one version, and a marker may cost a few short chains.
func (s *store) readQuickly(key string, want int64) {
	s.Helper()
	view := s.view([]byte(key))
	reader, err := s.engine.NewReader(*view)
	s.must(err)
	defer reader.Close()
	got, err := reader.Get([]byte(key), s.now)
	s.must(err)
	if string(got.Value) != strconv.FormatInt(want, 10) {
		s.Fatalf("%s holds %s, want %d", key, got.Value, want)
	}
	if steps := reader.KeySteps(); steps == 0 || steps > 4*chain.Short*len(view.Markers) {
		s.Errorf("reading %s took %d steps", key, steps)
	}
}

func TestTransactionsWithOneHashGoTheirOwnWays(t *testing.T) {
	const at, twin = began + 100, 17014310745663588431
	if chain.TxnOf(at, 1, 1) != chain.TxnOf(at+1, 1, twin) {
		t.Fatal("the hashes differ")
	}
	s := newStore(t)
	s.now = at
	s.write("a", mvcc.Stored{Exists: true, Value: []byte("bad"), Tag: "bad", Client: 1, Sequence: 1, Count: 1})
	s.now++
	s.write("b", mvcc.Stored{Exists: true, Value: []byte("bad"), Tag: "bad", Client: 1, Sequence: twin, Count: 1})
	s.commit("good", put("a", "good"))
	p := s.plan(began, pb.Rule_KEEP)
	s.round(p, 1)
	page, err := p.Changes(t.Context(), &pb.Page{Spans: p.Spans})
	if s.must(err); len(page.Changes) != 2 || !page.Changes[0].Conflict || page.Changes[1].Conflict {
		t.Errorf("the preview has %v", page.Changes)
	}
	if piece := s.views[0].Staged[0].Exceptions; len(piece.Times) == 0 {
		t.Errorf("the range was told %v", piece)
	}
	if s.mark(p, 1); s.get("a") != "good" || s.get("b") != "" {
		t.Errorf("the keys hold %q and %q", s.get("a"), s.get("b"))
	}
}
