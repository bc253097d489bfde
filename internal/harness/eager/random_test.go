package eager

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

var histories = flag.Int("histories", 5000, "how many random histories to try")

// The money keys sum to 200. Key i is an idempotency key, and x and y hold anything.
var (
	money   = []string{"a", "b", "c"}
	allKeys = []string{"a", "b", "c", "i", "x", "y"}
	all     = []Span{{}}
)

// history is a store that is driven at random, and checked after each rewind.
type history struct {
	*Store
	*rand.Rand
	now  int64
	jobs []*Job
	// cut says that some rewind was allowed to cut a transaction, and left holds the keys that any has left.
	cut  bool
	left map[string]bool
	log  []string
	seen map[string]int
}

func pick[T any](h *history, choices ...T) T { return choices[h.IntN(len(choices))] }

func (h *history) number(key string) int64 {
	n, _ := h.Get(key, h.now).Number()
	return n
}

func (h *history) commit(t Txn) {
	h.now++
	t.At, t.Tag, t.User = h.now, pick(h, "bad/1", "bad/2", "good", ""), pick(h, "u", "u", "v")
	h.log = append(h.log, fmt.Sprintf("%+v: %v", t, h.Commit(&t)))
}

func (h *history) move(key string, n int64) Write {
	if h.IntN(4) == 0 {
		return Write{Op: Put, Key: key, Value: strconv.FormatInt(h.number(key)+n, 10)}
	}
	return Write{Op: Add, Key: key, Amount: n}
}

func (h *history) anything(key string) Write {
	return pick(h, Write{Key: key, Value: "text"}, Write{Key: key, Value: strconv.Itoa(math.MaxInt64 - 1)}, Write{Op: Delete, Key: key},
		Write{Op: Add, Key: key, Amount: 1}, Write{Op: Add, Key: key, Amount: -1})
}

func (h *history) write() {
	order, n := h.Perm(3), 1+h.Int64N(9)
	from, to := money[order[0]], money[order[1]]
	t := Txn{Writes: []Write{h.move(from, -n), h.move(to, n)}}
	switch h.IntN(12) {
	case 0:
		t.Writes = []Write{{Op: Delete, Key: from}, {Op: Add, Key: to, Amount: h.number(from)}}
	case 1:
		t = Txn{Clear: []Span{Point(from)}, Writes: []Write{{Op: Add, Key: to, Amount: h.number(from)}}}
	case 2:
		t = Txn{Clear: []Span{{Start: "x"}}}
	case 3:
		t = Txn{Alone: true, Writes: []Write{h.anything("x"), h.anything("y")}}
	case 4, 5:
		if !h.Get("i", h.now).Exists {
			t.Writes = append(t.Writes, Write{Key: "i", Value: "paid"})
		}
	case 6, 7, 8, 9:
		t.Writes = append(t.Writes, h.anything(pick(h, "x", "x", "y")))
	}
	h.commit(t)
}

func (h *history) plan() Plan {
	if len(h.jobs) > 0 && h.IntN(3) == 0 {
		return Plan{Undoes: pick(h, h.jobs...), Dependents: pick(h, Keep, Keep, Keep, Keep, Keep, Cut)}
	}
	p := Plan{To: 1 + h.Int64N(h.now), Spans: pick(h, all, all, all, []Span{{"b", "y"}}, []Span{{"", "x"}})}
	if h.IntN(5) > 0 {
		p.Filter = pick(h, Filter{Tags: []string{"bad/1"}}, Filter{TagPrefixes: []string{"bad/"}}, Filter{Tags: []string{"bad/2"}, Untagged: true},
			Filter{Users: []string{"v"}}, Filter{Until: p.To + 3}, Filter{TagPrefixes: []string{"bad/"}, Users: []string{"u"}, Until: p.To + 6})
		p.Dependents, p.Leave = pick(h, Keep, Keep, Keep, Undo, Undo, Undo, Cut), pick(h, nil, nil, nil, []string{"x"})
	}
	return p
}

func (h *history) rewind() error {
	h.now++
	p := h.plan()
	j, err := h.Rewind(p, h.now, "rewind")
	h.log = append(h.log, fmt.Sprintf("%d: %p %+v: %v", h.now, j, p, err))
	if err != nil {
		h.seen[err.Error()]++
		return nil
	}
	h.jobs, h.cut = append(h.jobs, j), h.cut || len(j.Cut) > 0
	for _, key := range p.Leave {
		h.left[key] = true
	}
	for name, n := range map[string]int{"kept": len(j.Kept), "discarded": len(j.Discarded), "cut": len(j.Cut), "came on": len(j.on), "only adds": len(j.OnlyAdds)} {
		h.seen[name] += n
	}
	return errors.Join(h.checkKeys(j), h.checkWhole(), h.checkAccount(j), h.checkUndo(j))
}

// checkUndo demands what a user can state of an undo, whatever has been cut before.
func (h *history) checkUndo(j *Job) error {
	victim := j.Undoes
	if victim == nil {
		return nil
	}
	// It reverses no later rewind by a filter, unless that has been reversed in turn.
	for _, later := range h.jobs {
		for w := range later.off {
			if later.At > victim.At && victim.Undoes == nil && later.Given() && j.on[w] && !w.passes() && w.flips[len(w.flips)-2] == later.At {
				return fmt.Errorf("%+v at %d is back, though the rewind at %d took it", w.Write, w.at(), later.At)
			}
		}
	}
	// It changes no key that a later rewind took to before its victim, if nobody has undone that. Nor does it bring back what one chose.
	// An undo that switched nothing and kept something has undone nothing.
	for _, later := range h.jobs {
		if later.At <= victim.At || later.Undoes != nil || slices.ContainsFunc(h.jobs, func(u *Job) bool { return u.Undoes == later && (len(u.on)+len(u.off) > 0 || len(u.Kept) == 0) }) {
			continue
		}
		for _, c := range j.Changes {
			untouched := c.Before.At == later.At
			if !later.Given() && later.To < victim.At && later.reaches(c.Key) && untouched {
				return fmt.Errorf("%s has changed from what the rewind at %d left", c.Key, later.At)
			}
		}
		for w := range j.on {
			if later.Given() && !w.passes() && later.reaches(w.Key) && w.at() > later.To && later.Chooses(w.unit.Txn) {
				return fmt.Errorf("%+v at %d is back, though the rewind at %d chose it", w.Write, w.at(), later.At)
			}
		}
	}
	// It leaves whole what it finds whole, unless it says so, or puts back just what its victim found.
	for _, u := range h.units {
		was, is, restored := map[bool]bool{}, map[bool]bool{}, true
		for _, w := range u.writes {
			was[w.onAt(j.At-1)], is[w.on()], restored = true, true, restored && w.on() == w.onAt(victim.At-1)
		}
		listed := j.Dependents == Cut && slices.ContainsFunc(j.Cut, func(e Entry) bool { return e.Txn == u.Txn })
		if len(was) == 1 && len(is) == 2 && !restored && !listed {
			return fmt.Errorf("the undo has cut the transaction at %d", u.At)
		}
	}
	return nil
}

func (h *history) checkKeys(j *Job) error {
	for _, key := range allKeys {
		now, then := h.Get(key, h.now), h.Get(key, j.To)
		if v, stuck := h.replay(key, 0, (*write).on); stuck != nil || v.Exists != now.Exists || v.Value != now.Value {
			return fmt.Errorf("%s is not the replay of its writes", key)
		}
		if j.Undoes == nil && !j.Given() && j.reaches(key) && (now.Exists != then.Exists || now.Value != then.Value) {
			return fmt.Errorf("a plain rewind missed T on %s", key)
		}
		for i, w := range h.chains[key] {
			if w.on() && w.Op != Add && w.found == nil && slices.ContainsFunc(h.chains[key][:i], func(x *write) bool { return x.at() < w.at() && x.Op != pass && x.on() != x.onAt(w.at()) }) {
				return fmt.Errorf("%+v at %d no longer rests on what it read", w.Write, w.at())
			}
		}
	}
	if back, _ := h.Preview(Plan{Undoes: j}); !maps.Equal(back.on, j.off) || !maps.Equal(back.off, j.on) {
		return errors.New("an undo straight afterwards would not restore everything")
	}
	return nil
}

func (h *history) leftAny(key string) bool {
	return Plan{Leave: slices.Collect(maps.Keys(h.left))}.Leaves(key)
}

func (h *history) checkWhole() error {
	if h.cut {
		return nil
	}
	paid := 0
	for _, u := range h.units {
		states := map[bool]bool{}
		for _, w := range u.writes {
			if !h.leftAny(w.Key) {
				states[w.on()] = true
			}
			if w.on() && w.Value == "paid" {
				paid++
			}
		}
		if len(states) > 1 {
			return fmt.Errorf("the transaction at %d was cut, and no account said so", u.At)
		}
	}
	if total := h.number("a") + h.number("b") + h.number("c"); total != 200 || paid > 1 {
		return fmt.Errorf("the total is %d, and one idempotency key paid %d times", total, paid)
	}
	return nil
}

func (h *history) checkAccount(j *Job) error {
	listed := func(w *write, lists ...[]Entry) bool {
		return slices.ContainsFunc(slices.Concat(lists...), func(e Entry) bool { return e.Txn == w.unit.Txn && slices.Contains(e.Keys, w.Key) })
	}
	if !j.Given() {
		return nil
	}
	for _, key := range allKeys {
		for _, w := range h.chains[key] {
			bad := w.at() > j.To && j.reaches(key) && j.Chooses(w.unit.Txn)
			switch {
			case w.Op == pass:
			case j.off[w] && !bad && (j.Dependents != Undo || !listed(w, j.Discarded)):
				return fmt.Errorf("the good write %+v at %d was lost", w.Write, w.at())
			case w.on() && bad && (j.Dependents == Undo || !listed(w, j.Kept, j.Cut) || !slices.Contains(j.Conflicts, key)):
				return fmt.Errorf("the bad write %+v at %d stays", w.Write, w.at())
			}
		}
	}
	if len(j.Cut) > 0 && j.Dependents != Cut || slices.ContainsFunc(j.Kept, func(e Entry) bool { return len(e.HeldBy) == 0 }) {
		return errors.New("a transaction is cut, or kept for no reason")
	}
	return nil
}

func TestRandomHistoriesKeepTheInvariants(t *testing.T) {
	seen := map[string]int{}
	for seed := range *histories {
		h := &history{Store: New(allKeys), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), left: map[string]bool{}, seen: seen}
		h.commit(Txn{Writes: []Write{{Key: "a", Value: "100"}, {Key: "b", Value: "100"}}})
		for range 4 + h.IntN(30) {
			if h.IntN(5) < 3 {
				h.write()
			} else if err := h.rewind(); err != nil {
				for _, line := range h.log {
					t.Log(line)
				}
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
	for _, name := range []string{"kept", "discarded", "cut", "came on", "only adds", ErrOutside.Error(), ErrNothing.Error()} {
		if seen[name] == 0 {
			t.Errorf("no history had %q", name)
		}
	}
}
