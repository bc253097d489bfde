package repair

import (
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// commitFormat1 writes KEY=VALUE, or deletes KEY, as release 0.1.0 did. A rewind's versions have no request.
func (s *store) commitFormat1(tag string, writes ...string) {
	s.now++
	for _, w := range writes {
		key, value, exists := strings.Cut(w, "=")
		v := mvcc.Stored{Exists: exists, Value: []byte(value), Tag: tag, Format1: true}
		if !strings.HasPrefix(tag, pb.RewindTagPrefix) {
			v.Client, v.Sequence = 1, uint64(s.now)
		}
		s.write(key, v)
	}
}

func TestRepairIsRefusedWhereFormat1SaysTooLittle(t *testing.T) {
	const (
		keep, undo, cut            = pb.Rule_KEEP, pb.Rule_UNDO, pb.Rule_CUT
		oldRewind, rows, spanOfOld = "rewind 7 was made before", "rows stand alone", "span deletes"
	)
	// Each transaction is its tag and its writes. The keys a, c, e, n, p and z start as 0, and the ranges meet at m.
	for _, c := range []struct {
		name, chosen string
		dependents   pb.Rule_Dependents
		history      []string
		// refusal is part of the message. Without one, after has every key that is not 0.
		refusal, after string
	}{
		{"a rewind would be discarded", "bad", undo, []string{"A a=1", "bad z=2", "A z=1", "rewind:7 a=0 z=2"}, oldRewind, ""},
		{"a rewind would hold what it took back", "bad", keep, []string{"bad a=1 z=1", "rewind:7 a=0"}, oldRewind, ""},
		{"a rewind under a good write", "bad", keep, []string{"bad a=1 z=1", "rewind:7 a=0", "good a=2"}, oldRewind, ""},
		{"a rewind of half of a dependent", "bad", undo, []string{"bad z=1", "good a=2 z=2", "rewind:7 a=0"}, oldRewind, ""},
		{"cutting leaves a rewind's keys", "bad", cut, []string{"A a=1", "bad e=2 z=2", "A z=1", "rewind:7 a=0 z=2"}, "", "z=2"},
		{"a rewind beneath the damage", "bad", undo, []string{"A a=1", "rewind:7 a=0", "bad a=2"}, "", ""},
		{"a rewind of other keys", "bad", undo, []string{"A a=1", "bad z=2", "rewind:7 a=0"}, "", ""},

		{"a row would hold its batch", "import:1", keep, []string{"import:1 a=1 z=1", "good a=2"}, rows, ""},
		{"a row would take its batch along", "bad", undo, []string{"bad a=1", "import:1 a=2 z=2"}, rows, ""},
		{"cutting decides each row", "import:1", cut, []string{"import:1 a=1 z=1", "good a=2"}, "", "a=2"},
		{"a batch that nothing holds", "import:1", keep, []string{"import:1 a=1 z=1", "import:1 c=1", "good c=2"}, "", "c=2"},

		{"a later deletion above", "bad", keep, []string{"bad a", "good c"}, spanOfOld, ""},
		{"a later deletion below", "bad", undo, []string{"bad c", "good a"}, spanOfOld, ""},
		{"a later deletion in the next range", "bad", keep, []string{"bad e", "good n"}, spanOfOld, ""},
		{"a later deletion in the range before", "bad", keep, []string{"bad n", "good e"}, spanOfOld, ""},
		{"a later deletion around its own put", "bad", keep, []string{"bad a", "good c=1 e"}, spanOfOld, ""},
		{"a later deletion of a key that is back", "bad", keep, []string{"bad a", "good c", "good c=1"}, spanOfOld, ""},
		{"a later deletion that is kept", "bad", keep, []string{"bad a", "bad c z=1", "good z=2"}, spanOfOld, ""},
		{"a later deletion of a key that a rewind deleted", "rewind:7", keep, []string{"A b=1", "rewind:7 b", "good c"}, spanOfOld, ""},
		{"a later deletion past a key that stayed", "bad", keep, []string{"bad a p", "good e"}, "", "e"},
		{"an earlier deletion", "bad", keep, []string{"good c", "bad a"}, "", "c"},
		{"later deletions that go too", "bad", keep, []string{"bad a", "bad c e n", "bad p"}, "", ""},
		{"a later deletion that is discarded", "bad", undo, []string{"bad a z=1", "good c z=2"}, "", ""},
		{"a key that stays absent", "bad", keep, []string{"bad b=1", "bad b", "good c"}, "", "c"},
		{"cutting revives", "bad", cut, []string{"bad a", "good c"}, "", "c"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStore(t, "m")
			s.commitFormat1("", "a=0", "c=0", "e=0", "n=0", "p=0", "z=0")
			p := s.plan(s.now, c.dependents)
			p = NewPreview(p.env, Spec{Spans: p.Spans, To: p.To, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{c.chosen}}, Dependents: c.dependents}})
			for _, txn := range c.history {
				words := strings.Fields(txn)
				s.commitFormat1(words[0], words[1:]...)
			}
			s.round(p, 8)
			if refusal := p.Refusal(nil); (refusal == nil) != (c.refusal == "") || !strings.Contains(refusal.GetMessage(), c.refusal) {
				t.Fatalf("the refusal is %v, want %q", refusal, c.refusal)
			} else if refusal != nil {
				return
			}
			s.mark(p, 8)
			var after []string
			for _, key := range []string{"a", "c", "e", "n", "p", "z"} {
				after = append(after, strings.TrimSuffix(key+"="+s.get(key), "="))
			}
			if got := strings.Join(slices.DeleteFunc(after, func(w string) bool { return strings.HasSuffix(w, "=0") }), " "); got != c.after {
				t.Errorf("the keys hold %q, want %q", got, c.after)
			}
		})
	}
}

func TestALateWriteCanKeepADeletionOfFormat1(t *testing.T) {
	s := newStore(t)
	s.commitFormat1("", "a=0", "b=0")
	p := s.plan(s.now, pb.Rule_KEEP)
	s.commitFormat1("bad", "a")
	s.commitFormat1("bad", "b", "z=1")
	if s.round(p, 1); p.Refusal(nil) != nil || p.revived != 2 {
		t.Fatalf("%d keys are revived, and the refusal is %v", p.revived, p.Refusal(nil))
	}
	s.commit("good", put("z", "2"))
	if s.round(p, 1); p.Refusal(nil) != errSpanDelete {
		t.Errorf("the refusal is %v", p.Refusal(nil))
	}
}

func TestUndoBringsBackNothingThatARewindOfFormat1Repaired(t *testing.T) {
	for _, c := range []struct {
		name       string
		dependents pb.Rule_Dependents
		// since has the keys that are written after the rewind, each before a round of the undo's plan.
		since   []string
		refused bool
		after   string
	}{
		{"nothing is written", pb.Rule_KEEP, nil, false, "good good 1"},
		{"another key is written", pb.Rule_KEEP, []string{"other"}, false, "good good paid"},
		{"a repaired key is written", pb.Rule_KEEP, []string{"z"}, true, ""},
		{"a repaired key is written late", pb.Rule_KEEP, []string{"other", "z"}, true, ""},
		{"cutting decides each key", pb.Rule_CUT, []string{"z"}, false, "good paid 1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStore(t, "m")
			s.commitFormat1("", "a=draft", "z=draft")
			to := s.now
			for _, w := range []string{"a=good", "z=good", "a=bad", "z=bad", "other=1"} {
				s.commitFormat1("", w)
			}
			s.commitFormat1("rewind:7", "a=good", "z=good")
			s.apply(8, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
			undo := undoOf(s.now)
			undo.Rule.Dependents = c.dependents
			p := NewPreview(s.plan(to, c.dependents).env, undo)
			s.now++
			s.round(p, 9)
			for _, key := range c.since {
				s.commit("", put(key, "paid"))
				s.round(p, 9)
			}
			if refusal := p.Refusal(nil); (refusal != nil) != c.refused || c.refused && !strings.Contains(refusal.Message, "rewind 7 was made before") {
				t.Fatalf("the refusal is %v", refusal)
			} else if c.refused {
				return
			}
			s.mark(p, 9)
			if got := s.get("a") + " " + s.get("z") + " " + s.get("other"); got != c.after {
				t.Errorf("the keys hold %q, want %q", got, c.after)
			}
		})
	}
}
