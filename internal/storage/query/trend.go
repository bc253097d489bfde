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
	// last is the latest number, and step what the latest write added to reach it.
	last, step int64
}

// noTrend is that of no writes.
var noTrend = trend{rose: true, steady: true}

func trendOf(writes *chain.Chain) trend { return noTrend.followedBy(writes.Base, writes.Writes) }

// followedBy extends a trend by the writes that came after the key held v.
func (t trend) followedBy(v chain.Value, writes []chain.Write) trend {
	for i := range writes {
		if w, before := &writes[i], v; w.On {
			v.Apply(w.Kind, w.At, w.Number, false)
			numbers := v.Kind == chain.Number && before.Kind != chain.Text
			if numbers && v.Number == before.Number { // such as a counter being created at 0
				continue
			}
			t.rose, t.fell = t.rose && numbers && v.Number > before.Number, t.fell || numbers && v.Number < before.Number
			t.steady = t.steady && (t.writes == 0 || v.Number-before.Number == t.step)
			t.writes, t.last, t.step = t.writes+1, v.Number, v.Number-before.Number
			if t.shared = t.shared || w.Role == chain.StaysOn || w.Role == chain.Returns; t.step == 1 {
				t.ones, t.stepped = t.ones+1, t.stepped || w.Kind == chain.Add || before.Kind == chain.Number
			}
			t.lone = t.lone || w.Count == 1 && (w.Role == chain.Goes || w.Role == chain.Leaves)
			t.rewritten = t.rewritten || w.Kind == chain.Text && before.Kind != chain.Absent
		}
	}
	return t
}

// trendAt returns what the present key held at a timestamp, and the trend of the one write that made it so. That counts as a good write.
// It moves the cursor in time, which spoils any chain that the cursor has returned.
func (p *page) trendAt(cursor *mvcc.Cursor, at int64) (held chain.Value, _ trend) {
	version := cursor.AsOf(at)
	stored := cursor.Load(version)
	held.Kind, held.Number = chain.KindOf(stored.Exists, stored.Value)
	var before chain.Value
	switch {
	case held.Kind != chain.Number || stored.RewoundTo != 0:
	case stored.Added:
		before = chain.Value{Kind: chain.Number, Number: held.Number - stored.Amount}
	case version.At > p.reader.Threshold(): // otherwise the one before it may have been collected
		stored = cursor.Load(cursor.Before(version))
		before.Kind, before.Number = chain.KindOf(stored.Exists, stored.Value)
	}
	if before.Kind != chain.Number {
		return held, noTrend
	}
	return held, noTrend.followedBy(before, []chain.Write{{Kind: chain.Number, Number: held.Number, On: true, Role: chain.StaysOn}})
}

// withEarlierDraw completes the trend of a key from which one block may have been drawn since to. One write shows
// nothing by itself, but a service draws blocks of one size, so the write before it then took the same step.
func (p *page) withEarlierDraw(cursor *mvcc.Cursor, t trend, to int64) trend {
	if t.rose && t.lone && !t.rising() {
		if _, earlier := p.trendAt(cursor, to); earlier.step == t.step {
			t.writes++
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

// mayLower reports whether a filtered rewind may take back a write of a key that may hold a number.
func mayLower(writes []chain.Write) bool {
	if n := len(writes); n == 0 || writes[n-1].Kind == chain.Text && writes[n-1].On { // most keys
		return false
	}
	return slices.ContainsFunc(writes, func(w chain.Write) bool { return w.Role == chain.Goes || w.Role.Open() })
}

// trendOfRound returns the trend of a chain as a round has read it. A continued chain has only the key's new writes, which may be
// its first chosen ones. They are judged with the one write before them, since a fence has no time to read a busy key whole.
func (c *chainsPage) trendOfRound(cursor *mvcc.Cursor, form chain.Form, writes *chain.Chain) trend {
	if form&chain.Continued == 0 {
		return trendOf(writes)
	}
	held, t := c.trendAt(cursor, c.query.Since) // such a chain is a copy, and survives this
	return t.followedBy(held, writes.Writes)
}

// surveyTrend tells the planner of a filtered rewind about the present key, if its number fell or moved like a counter.
func (c *chainsPage) surveyTrend(cursor *mvcc.Cursor, t trend) {
	if t = c.withEarlierDraw(cursor, t, c.query.To); t.fell || t.likeCounter() {
		c.addTrend(cursor.Key(), t)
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
