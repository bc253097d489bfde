package eager

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// cutting undoes a step, and may cut transactions.
type cutting int

// tell plays a story, in which step n happens at timestamp n. A string is a transaction: its tag, then writes
// such as a=1, a+1, a- and, for a span delete of everything, *. A number undoes that step. It returns the
// live keys, and the last rewind's account or refusal.
func tell(steps ...any) string {
	s, jobs, outcome := New([]string{"a", "b", "n"}), map[int]*Job{}, ""
	for i, step := range steps {
		at := int64(i + 1)
		if n, ok := step.(int); ok {
			step = Plan{Undoes: jobs[n]}
		} else if n, ok := step.(cutting); ok {
			step = Plan{Undoes: jobs[int(n)], Dependents: Cut}
		}
		switch step := step.(type) {
		case string:
			if err := s.Commit(parse(step, at)); err != nil {
				return err.Error()
			}
		case Plan:
			j, err := s.Rewind(step, at, "rewind")
			jobs[i+1], outcome = j, fmt.Sprintf("undone %d, discarded %d, kept %d, cut %d, conflicts %v", len(j.Undone), len(j.Discarded), len(j.Kept), len(j.Cut), j.Conflicts)
			if err != nil {
				outcome = err.Error()
			}
		}
	}
	var live []string
	for _, key := range s.keys {
		if v := s.Get(key, int64(len(steps))); v.Exists {
			live = append(live, key+"="+v.Value)
		}
	}
	return strings.Join(live, " ") + "; " + outcome
}

func parse(text string, at int64) *Txn {
	words := strings.Fields(text)
	t := &Txn{At: at, Tag: words[0], Alone: words[0] == "batch"}
	for _, w := range words[1:] {
		switch {
		case w == "*":
			t.Clear = all
		case w[1] == '=':
			t.Writes = append(t.Writes, Write{Key: w[:1], Value: w[2:]})
		case w[1:] == "-":
			t.Writes = append(t.Writes, Write{Op: Delete, Key: w[:1]})
		default:
			n, _ := strconv.ParseInt(w[1:], 10, 64)
			t.Writes = append(t.Writes, Write{Op: Add, Key: w[:1], Amount: n})
		}
	}
	return t
}

func TestStories(t *testing.T) {
	repair := func(tag string, d Dependents, leave ...string) Plan {
		return Plan{Spans: all, To: 1, Filter: Filter{Tags: []string{tag}}, Dependents: d, Leave: leave}
	}
	narrow, stale, limited := repair("bad", Keep), repair("B", Keep), repair("bad", Undo)
	narrow.Spans, stale.To, limited.MaxDiscards = []Span{Point("a")}, 2, new(0)
	back := func(to int64, spans ...Span) Plan { return Plan{Spans: spans, To: to} }
	a, b, n := Point("a"), Point("b"), Point("n")
	for _, c := range []struct{ name, got, want string }{
		{"bad adds come out from under good ones", tell("ok a=100", "bad a+10000", "ok a-10", "bad a+10000", repair("bad", Keep)),
			"a=90; undone 2, discarded 0, kept 0, cut 0, conflicts []"},
		{"keep", tell("ok a=1 b=1", "bad a=2 b=2", "ok b=3", repair("bad", Keep)), "a=2 b=3; undone 0, discarded 0, kept 1, cut 0, conflicts [a b]"},
		{"undo", tell("ok a=1 b=1", "bad a=2 b=2", "ok b=3", repair("bad", Undo)), "a=1 b=1; undone 1, discarded 1, kept 0, cut 0, conflicts []"},
		{"cut", tell("ok a=1 b=1", "bad a=2 b=2", "ok b=3", repair("bad", Cut)), "a=1 b=3; undone 0, discarded 0, kept 0, cut 1, conflicts [b]"},
		{"a limit on discards", tell("ok a=1", "bad a=2", "ok a=3", limited), "a=3; " + ErrDiscards.Error()},
		{"bad, good, bad", tell("ok a=1", "bad a=2", "ok a=3", "bad a=4", repair("bad", Keep)), "a=3; undone 1, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"a counter is left", tell("ok n=0", "bad a=1 n=1", "ok b=1 n=2", repair("bad", Keep, "n")), "b=1 n=2; undone 1, discarded 0, kept 0, cut 0, conflicts []"},
		{"a batch", tell("ok n=0", "batch a=1 b=1", "ok b=2", repair("batch", Keep)), "b=2 n=0; undone 1, discarded 0, kept 1, cut 0, conflicts [b]"},
		{"writes outside the spans", tell("ok n=0", "bad a=1 b=1", narrow), "a=1 b=1 n=0; " + ErrOutside.Error()},
		{"a mistyped tag", tell("ok n=0", "bad a=1", repair("bda", Keep)), "a=1 n=0; " + ErrNothing.Error()},
		{"an erasure holds a bad delete", tell("ok a=1", "bad a-", "ok *", repair("bad", Keep)), "; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"an erasure bars a return", tell("ok n=0", "bad a=1", repair("bad", Keep), "ok *", 3), "; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"an add holds the number beneath it", tell("ok a=text", "bad a=5", "ok a+1", repair("bad", Keep)), "a=6; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"an add needs a number", tell("ok a=text", "ok a+1"), ErrNotNumber.Error()},
		{"the value at T is stale", tell("ok a=100", "A a+50", "B a+7", repair("A", Keep), stale), "a=100; undone 1, discarded 0, kept 0, cut 0, conflicts []"},
		{"an undo keeps the total", tell("ok a=100 b=0", "ok a=50 b=50", Plan{Spans: all, To: 1}, "ok a=90 n=10", 3),
			"a=90 b=0 n=10; undone 0, discarded 0, kept 1, cut 0, conflicts [a b]"},
		{"a plain rewind brings writes back", tell("ok a=1", "bad a=2", repair("bad", Keep), Plan{Spans: all, To: 2}),
			"a=2; undone 1, discarded 0, kept 0, cut 0, conflicts []"},
		{"a repeated undo leaves a later repair", tell("ok a=1", "bad a+5", Plan{Spans: all, To: 1}, 3, repair("bad", Keep), 3),
			"a=1; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"a rewind that is redone can be undone", tell("ok a=1", "bad a+5", repair("bad", Keep), 3, 4, 3),
			"a=6; undone 1, discarded 0, kept 0, cut 0, conflicts []"},
		{"an undo leaves a later rewind that went further back", tell("ok n=0", "ok a=5 n+5", "ok b=5 n-5", back(2, all...), back(1, all...), 4),
			"n=0; undone 0, discarded 0, kept 1, cut 0, conflicts [b n]"},
		{"an undo leaves what a later repair chose", tell("ok n=0", "bad a=1", "ok b=1", back(1, all...), repair("bad", Keep), 4),
			"b=1 n=0; undone 1, discarded 0, kept 1, cut 0, conflicts [a]"},
		{"a later repair that is undone holds nothing", tell("ok n=0", "bad a=1", back(1, all...), repair("bad", Keep), 4, 3),
			"a=1 n=0; undone 1, discarded 0, kept 0, cut 0, conflicts []"},
		{"an earlier repair that is redone counts as later", tell("ok n=0", "bad a=1", repair("bad", Keep), 3, back(1, all...), 4, 5),
			"n=0; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
		// The steps that write nothing keep a rewind from going back to just before another, which would undo that.
		{"an erasure that is overruled in its second key holds its first",
			tell("ok n=0", "ok a=1", "ok", back(1, a), "ok *", "ok", back(2, a, b), back(5, a, b), back(2, b, n), back(5, b, n), cutting(8)),
			"; undone 0, discarded 0, kept 2, cut 0, conflicts [a]"},
		{"an undo brings back no half", tell("ok n=0", "bad a=1 n+1", Plan{Spans: narrow.Spans, To: 1}, repair("bad", Keep), 3),
			"n=0; undone 0, discarded 0, kept 1, cut 0, conflicts [a]"},
	} {
		if c.got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", c.name, c.got, c.want)
		}
	}
}
