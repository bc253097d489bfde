package repair

import (
	"context"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func spanOf(start, end string) *pb.Span { return &pb.Span{Start: []byte(start), End: []byte(end)} }

// mislay returns ranges that meet at m, in which a bad transaction has deleted n and a good one then c..p. Only
// the left range has a record of that, for the given span. The time is from before both.
func mislay(t *testing.T, recorded *pb.Span) (s *store, before int64) {
	s = newStore(t, "m")
	s.commit("", op{key: "n", value: []byte("data")}, op{key: "z", value: []byte("data")})
	before = s.now
	s.now++
	s.write("n", mvcc.Stored{Tag: "bad", Client: 1, Sequence: 1, Count: 1})
	s.now++
	s.batch.NoteSpanDelete(s.views[0].Range, recorded, s.now, mvcc.Stored{Tag: "good", Client: 1, Sequence: 2, Count: 1})
	return s, before
}

// mend does what nodes do after an upgrade.
func (s *store) mend() {
	s.must(s.batch.Commit())
	reader, err := s.engine.NewReader(mvcc.View{})
	s.must(err)
	defer reader.Close()
	found, err := reader.Mislaid(&pb.Range{Id: s.views[0].Range, Span: s.views[0].Span})
	s.must(err)
	for _, d := range found {
		for _, v := range s.views {
			s.batch.MendSpanDelete(v, v.Span, d)
		}
	}
	s.must(s.batch.Commit())
}

// revives takes back the bad transaction, and reports whether n exists then.
func (s *store) revives(to int64) bool {
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 9)
	s.mark(p, 9)
	return s.get("n") != ""
}

func TestMendedSpanDeleteHoldsItsKeys(t *testing.T) {
	s, before := mislay(t, spanOf("c", "p"))
	if s.mend(); s.revives(before) {
		t.Error("the erased key is revived")
	}
}

func TestNoRepairRevivesAKeyBeforeTheMending(t *testing.T) {
	s, before := mislay(t, spanOf("c", "p"))
	s.commit("wrong", put("z", "wrong"), put("new", "wrong"))
	settings, split := &pb.Settings{Version: 2}, true
	solve := func(p *Plan) *Plan {
		p.env.Policy = func() *pb.Policy { return &pb.Policy{Settings: settings} }
		p.env.HasSplit = func(context.Context) (bool, error) { return split, nil }
		s.round(p, 9)
		return p
	}
	check := func(name string, spec Spec, refused bool) {
		if spec.Spans = everything; (solve(s.planOf(spec)).Refusal(nil) == errUnmended) != refused {
			t.Errorf("%s, with %v: whether it is refused is not %t", name, settings, refused)
		}
	}
	puts := Spec{Spans: everything, To: before, Rule: byTag("wrong", pb.Rule_KEEP)}
	check("a repair of puts", puts, false)
	split = false
	check("a cluster that has never split", Spec{To: before, Rule: byTag("bad", pb.Rule_KEEP)}, false)
	split = true
	for _, settings = range []*pb.Settings{settings, {Version: pb.SpanDeletesRecorded, MendedAt: s.now + 1}, {Version: pb.SpanDeletesRecorded, MendedAt: pb.Unmended}} {
		for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_UNDO, pb.Rule_CUT} {
			check("a repair of the deletion", Spec{To: before, Rule: byTag("bad", dependents)}, true)
		}
	}

	early := solve(s.plan(before, pb.Rule_KEEP))
	s.mend()
	s.now++
	settings.MendedAt, early.Job = s.now, 9
	if s.must(early.Advance(t.Context(), s.now)); !pb.Is(early.Solve(t.Context()), pb.Code_CONFLICT) {
		t.Error("a rewind goes on with a plan from before the mending")
	}
	if p := solve(s.plan(before, pb.Rule_KEEP)); p.Refusal(nil) != nil || p.Account().Kept != 1 {
		t.Errorf("after the mending the account is %v, and the refusal %v", p.Account(), p.Refusal(nil))
	}

	s.apply(1, puts)
	settings.MendedAt = pb.Unmended
	check("an undo that brings a key back", undoOf(s.now), true)
}

// No record is left of the span delete, as when the left half has collected it.
func TestNoRepairRevivesAKeyThatTheMendingCameTooLateFor(t *testing.T) {
	s, before := mislay(t, spanOf("c", "d"))
	s.commit("wrong", put("z", "wrong"), put("new", "wrong"))
	s.now++
	policy := &pb.Policy{Settings: &pb.Settings{Version: pb.SpanDeletesRecorded, MendedAt: s.now, MendedHorizon: s.now}}
	s.now++
	s.write("new", mvcc.Stored{Tag: "recent", Client: 1, Sequence: 3, Count: 1})
	check := func(name string, spec Spec, refused bool) {
		spec.Spans = everything
		p := s.planOf(spec)
		p.env.Policy = func() *pb.Policy { return policy }
		p.env.HasSplit = func(context.Context) (bool, error) { return true, nil }
		if s.round(p, 9); refused && p.Refusal(nil) != errUnmendable || !refused && p.Refusal(nil) != nil || p.AwaitsMending() {
			t.Errorf("%s: the refusal is %v", name, p.Refusal(nil))
		}
	}
	repair := func(tag string, dependents pb.Rule_Dependents) Spec {
		return Spec{To: before, Rule: byTag(tag, dependents)}
	}
	check("a repair of the old deletion", repair("bad", pb.Rule_KEEP), true)
	check("one that discards", repair("bad", pb.Rule_UNDO), true)
	check("one that cuts", repair("bad", pb.Rule_CUT), false)
	check("a repair of old puts", repair("wrong", pb.Rule_KEEP), false)
	check("a repair of a recent deletion", repair("recent", pb.Rule_KEEP), false)
	policy.Pins = []*pb.Pin{{Name: "incident", Spans: []*pb.Span{spanOf("m", "")}, At: before}}
	check("the right half is pinned", repair("bad", pb.Rule_KEEP), true)
	policy.Pins[0].Spans = everything
	check("all is pinned", repair("bad", pb.Rule_KEEP), false)

	policy.Pins = nil
	s.apply(1, Spec{Spans: everything, To: before, Rule: byTag("wrong", pb.Rule_UNDO)})
	check("an undo of a recent rewind", undoOf(s.now), false)
	policy.Settings.MendedHorizon = s.now + 1
	check("an undo of an old one, which brings a key back", undoOf(s.now), true)
}

func TestRepairIsRefusedUnderASpanDeleteThatARewindMayHaveSwitched(t *testing.T) {
	s, before := mislay(t, spanOf("c", "p"))
	s.commit("bad", op{key: "z", value: []byte("wrong")})
	other := s.plan(before, pb.Rule_KEEP)
	other.Rule.Filter.Tags = []string{"other"}
	s.mark(other, 1)
	rewound := s.now
	s.mend()
	s.now++
	undo := s.plan(rewound-1, pb.Rule_KEEP)
	undo.Rule.Filter, undo.Rule.Undoes = nil, rewound
	for _, c := range []struct {
		name    string
		plan    *Plan
		at      int64
		refused bool
	}{
		{"a repair of a key beneath it", s.plan(before, pb.Rule_KEEP), s.now, true},
		{"one that discards", s.plan(before, pb.Rule_UNDO), s.now, true},
		{"an undo of that rewind", undo, s.now, true},
		{"a repair that cuts", s.plan(before, pb.Rule_CUT), s.now, false},
		{"one that leaves the key", s.plan(before, pb.Rule_KEEP, keys.Point([]byte("n"))), s.now, false},
		{"a reading from before the doubt", s.plan(before, pb.Rule_KEEP), rewound - 1, false},
	} {
		err := c.plan.Advance(t.Context(), c.at)
		if c.refused != (err != nil) || err != nil && (!pb.Is(err, pb.Code_REFUSED) || !strings.Contains(err.Error(), "lost track")) {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
