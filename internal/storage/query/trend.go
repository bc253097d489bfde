package query

import (
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// trend is how a key's writes have moved its value. It tells counters, which a rewind should leave, from data to repair.
type trend struct {
	// rose says that each of the writes raised a number, and steady that all did so by the same step.
	rose, steady, fell bool
	// byOne says that some write raised it by 1, and shared that some write is not one to be taken back.
	byOne, shared bool
	// rewritten says that something other than a number was put over a value.
	rewritten bool
	writes    int
	last      int64
}

func trendOf(writes *chain.Chain) trend {
	v, t, step := writes.Base, trend{rose: true, steady: true}, int64(0)
	for i := range writes.Writes {
		if w, before := &writes.Writes[i], v; w.On {
			v.Apply(w.Kind, w.At, w.Number, false)
			numbers := v.Kind == chain.Number && before.Kind != chain.Text
			t.rose, t.fell = t.rose && numbers && v.Number > before.Number, t.fell || numbers && v.Number < before.Number
			t.steady = t.steady && (t.writes == 0 || v.Number-before.Number == step)
			t.writes, t.last, step = t.writes+1, v.Number, v.Number-before.Number
			t.byOne, t.shared = t.byOne || step == 1, t.shared || w.Role == chain.StaysOn || w.Role == chain.Returns
			t.rewritten = t.rewritten || w.Kind == chain.Text && before.Kind != chain.Absent
		}
	}
	return t
}

// counts reports whether a number that only rose moved as counters do: by one, or by a step that good writes take too.
// A balance that a bad deploy has charged alike several times does neither.
func (t trend) counts() bool { return t.byOne || t.steady && t.shared }

// noteTrend adds a decided chain that a rewind concerns to the summary's lists of prefixes, n times. after is its value afterwards.
func (c *changes) noteTrend(writes *chain.Chain, after chain.Value, n uint64) {
	s, t, prefix := c.summary, trendOf(writes), chain.Prefix(writes.Key)
	if t.fell {
		s.Fallen = countUnder(s.Fallen, prefix, n)
	} else if t.rewritten || t.rose && t.writes > 1 && !t.counts() {
		s.Data = countUnder(s.Data, prefix, n)
	}
	// One write is no trend, but one that took a number to the next is worth a warning.
	switch rising := t.rose && (t.writes > 1 || t.byOne && writes.Base.Kind == chain.Number); {
	case !rising || after.Number >= t.last:
	case t.writes > 1 && t.counts():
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
