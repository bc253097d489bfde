package query

import (
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// trend is how a key's writes have moved its number. A preview advises by it which keys to leave, and which look like data to repair.
type trend struct {
	// rises and falls count the writes that moved the number.
	rises, falls int
	// ones counts the rises by 1, and numbering those that were move.numbering.
	ones, numbering int
	// step is that of the latest rise, and uneven says that another took a different one.
	step   int64
	uneven bool
	// shared says that some rise is not one to be taken back, and lone that some chosen one was move.lone.
	shared, lone bool
	// added says that some rise was an add, and stepped that some write took the number to the next: it added 1, or put a number's successor.
	added, stepped bool
	// mixed says that some write left no number, or replaced something else. rewritten says that it put something else over a value.
	mixed, rewritten bool
	// last is the latest number.
	last int64
}

func trendOf(c *chain.Chain) (t trend) {
	v, writes := c.Base, c.Writes
	for i := range writes {
		if w, before := &writes[i], v; w.On {
			if v.Apply(w.Kind, w.At, w.Number, false); v.Kind == chain.Number && before.Kind != chain.Text {
				t.take(w, v.Number-before.Number, before.Kind == chain.Number)
			} else {
				t.mixed, t.rewritten = true, t.rewritten || w.Kind == chain.Text && before.Kind != chain.Absent
			}
			t.last = v.Number
		}
	}
	return t
}

// take adds a write that moved the number by a step. existed says that there was a number before it.
func (t *trend) take(w *chain.Write, step int64, existed bool) {
	m, add := move{step, int64(w.Count) - 1}, w.Kind == chain.Add
	switch {
	case step < 0:
		t.falls++
	case step > 0:
		t.uneven = t.uneven || t.rises > 0 && step != t.step
		t.rises, t.step = t.rises+1, step
		t.ones, t.numbering = t.ones+one(step == 1), t.numbering+one(m.numbering())
		t.added, t.stepped = t.added || add, t.stepped || step == 1 && (add || existed)
		t.shared = t.shared || w.Role == chain.StaysOn || w.Role == chain.Returns
		t.lone = t.lone || m.lone() && (w.Role == chain.Goes || w.Role == chain.Leaves)
	}
}

func one(is bool) int {
	if is {
		return 1
	}
	return 0
}

// counts reports whether a number moved as counters do: by one, or by a step that good writes take too.
// A balance that a bad deploy has charged alike several times does neither.
func (t trend) counts() bool { return t.ones > 0 || !t.uneven && t.shared }

// rose reports whether every write raised a number.
func (t trend) rose() bool { return t.rises > 0 && t.falls == 0 && !t.mixed }

// repeats reports whether there is a trend at all. One write is none, unless it took the number to the next.
func (t trend) repeats() bool { return t.rises > 1 || t.stepped }

// noteTrend adds a decided chain that a rewind concerns to the summary's lists of prefixes, n times. after is its value afterwards.
func (c *changes) noteTrend(writes *chain.Chain, after chain.Value, n uint64) {
	s, t := c.summary, trendOf(writes)
	if t.falls == 0 && !t.rewritten && !t.repeats() && !t.added { // most keys
		return
	}
	prefix := chain.Prefix(writes.Key)
	if t.falls > 0 {
		s.Fallen = countUnder(s.Fallen, prefix, n)
	} else if t.rewritten || t.rose() && t.rises > 1 && !t.counts() {
		s.Data = countUnder(s.Data, prefix, n)
	}
	switch {
	case !t.rose() || !t.repeats() && !t.added || after.Number >= t.last:
	case t.rises > 1 && t.counts():
		s.Lowered = countUnder(s.Lowered, prefix, n)
	default:
		s.Risen = countUnder(s.Risen, prefix, n)
	}
}

// notePlainTrend is noteTrend for the present key in a plain rewind. It reads the chain only of a number.
func (c *changes) notePlainTrend(cursor *mvcc.Cursor, to, newest int64) {
	held := cursor.Load(cursor.AsOf(newest))
	if kind, _ := chain.KindOf(held.Exists, held.Value); kind == chain.Number {
		writes := cursor.Chain(to, newest)
		writes.Assign(to, nil)
		writes.Decide(nil, nil)
		c.noteTrend(writes, writes.Replay(to), 1)
	}
}
