package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// trend is how a key's writes have moved its value. It tells counters, which a rewind should leave, from data to repair.
type trend struct {
	// rose says that each of the writes raised a number, and steady that all did so by the same step.
	rose, steady, fell bool
	// shared says that some write is not one to be taken back.
	shared bool
	// stepped says that some write took the number to the next: it added 1, or put a number's successor.
	stepped bool
	// lone says that some chosen write was all of its transaction. That is how a number is drawn, since what uses it must wait for it.
	lone bool
	// rewritten says that something other than a number was put over a value.
	rewritten bool
	// writes counts those that moved the value, and ones those that raised it by 1.
	writes, ones int
	last         int64
}

func trendOf(writes *chain.Chain) trend {
	v, t, step := writes.Base, trend{rose: true, steady: true}, int64(0)
	for i := range writes.Writes {
		if w, before := &writes.Writes[i], v; w.On {
			v.Apply(w.Kind, w.At, w.Number, false)
			numbers := v.Kind == chain.Number && before.Kind != chain.Text
			if numbers && v.Number == before.Number { // such as a counter being created at 0
				continue
			}
			t.rose, t.fell = t.rose && numbers && v.Number > before.Number, t.fell || numbers && v.Number < before.Number
			t.steady = t.steady && (t.writes == 0 || v.Number-before.Number == step)
			t.writes, t.last, step = t.writes+1, v.Number, v.Number-before.Number
			if t.shared = t.shared || w.Role == chain.StaysOn || w.Role == chain.Returns; step == 1 {
				t.ones, t.stepped = t.ones+1, t.stepped || w.Kind == chain.Add || before.Kind == chain.Number
			}
			t.lone = t.lone || w.Count == 1 && (w.Role == chain.Goes || w.Role == chain.Leaves)
			t.rewritten = t.rewritten || w.Kind == chain.Text && before.Kind != chain.Absent
		}
	}
	return t
}

// counts reports whether a number that only rose moved as counters do: by one, or by a step that good writes take too.
// A balance that a bad deploy has charged alike several times does neither.
func (t trend) counts() bool { return t.ones > 0 || t.steady && t.shared }

// rising reports whether a number only rose. One write is no trend, unless it took the number to the next.
func (t trend) rising() bool { return t.rose && (t.writes > 1 || t.stepped) }

// likeCounter reports whether a filtered rewind must not lower the key unasked. A balance that has only been charged
// rises too, but by uneven amounts, and in the transactions that write its invoices.
func (t trend) likeCounter() bool { return t.rising() && (t.counts() || t.lone) }

// lowers reports whether a value would take a number that only rose back to one that it has passed.
func (t trend) lowers(after chain.Value) bool { return t.rising() && after.Number < t.last }

// addTrend counts a key in the page's trends. Keys come in order.
func (p *page) addTrend(key []byte, t trend) {
	prefix, list := chain.Prefix(key), &p.result.Trends
	if len(*list) == 0 || !bytes.Equal((*list)[len(*list)-1].Prefix, prefix) {
		*list, p.size = append(*list, &pb.Trend{Prefix: bytes.Clone(prefix)}), p.size+itemBytes+len(prefix)
	}
	switch sum := (*list)[len(*list)-1]; {
	case t.fell:
		sum.Fallen++
	case t.ones > 1 && 2*t.ones > t.writes:
		if sum.Counting++; sum.Counting == 1 {
			sum.FirstCounting, p.size = bytes.Clone(key), p.size+len(key)
		}
	default:
		sum.Rising++
	}
}

// surveyTrend tells the planner of a filtered rewind about a key that the rewind may change, if its number fell or moved like a counter.
func (p *page) surveyTrend(writes *chain.Chain) {
	if n := len(writes.Writes); n == 0 || writes.Writes[n-1].Kind == chain.Text && writes.Writes[n-1].On { // most keys
		return
	}
	if !slices.ContainsFunc(writes.Writes, func(w chain.Write) bool { return w.Role == chain.Goes || w.Role.Open() }) {
		return
	}
	if t := trendOf(writes); t.fell || t.likeCounter() {
		p.addTrend(writes.Key, t)
	}
}

// noteTrend adds a decided chain that a rewind concerns to the summary's lists of prefixes, n times. after is its value afterwards.
func (c *changes) noteTrend(writes *chain.Chain, after chain.Value, n uint64) {
	s, t, prefix := c.summary, trendOf(writes), chain.Prefix(writes.Key)
	if t.fell {
		s.Fallen = countUnder(s.Fallen, prefix, n)
	} else if t.rewritten || t.rose && t.writes > 1 && !t.counts() {
		s.Data = countUnder(s.Data, prefix, n)
	}
	switch {
	case !t.lowers(after):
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
