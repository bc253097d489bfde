package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// trend is how a key's writes have moved its number. It tells counters, which a rewind should leave, from data to repair.
type trend struct {
	// rises and falls count the writes that moved the number, and resets the falls that were puts.
	rises, falls, resets int
	// ones counts the rises by 1, numbering those that were move.numbering, and alone those that were move.lone.
	ones, numbering, alone int
	// step is that of the latest rise, and uneven says that another took a different one.
	step   int64
	uneven bool
	// shared says that some rise is not one to be taken back, and lone that some chosen one was move.lone.
	shared, lone bool
	// added says that some rise was an add, and stepped that some write took the number to the next: it added 1, or put a number's successor.
	added, stepped bool
	// mixed says that some write left no number, or replaced something else. rewritten says that it put something else over a value.
	mixed, rewritten bool
	// fresh says that the key was absent before the writes.
	fresh bool
	// last is the latest number.
	last int64
}

func trendOf(writes *chain.Chain) trend { return trendFrom(writes.Base, writes.Writes) }

// createdAfter reports whether a chain shows that its key was absent at a timestamp.
func createdAfter(ts int64, base chain.Value) bool {
	return base.Kind == chain.Absent && base.From == ts
}

// trendFrom returns the trend of the writes that came after a key held v.
func trendFrom(v chain.Value, writes []chain.Write) (t trend) {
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
		t.falls, t.resets = t.falls+1, t.resets+one(!add)
	case step > 0:
		t.uneven = t.uneven || t.rises > 0 && step != t.step
		t.rises, t.step = t.rises+1, step
		t.ones, t.numbering, t.alone = t.ones+one(step == 1), t.numbering+one(m.numbering()), t.alone+one(m.lone())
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

// likeness is how much a key is like a counter.
type likeness uint8

const (
	unlike likeness = iota
	// rising may be a counter, unless others under its prefix have fallen, as balances do.
	rising
	// counting is taken for one, whatever its neighbours did.
	counting
)

// judge says whether a filtered rewind must not lower the present key unasked. t is the trend of its writes since a timestamp.
// A balance that has only been charged rises too, but by uneven amounts, and in the transactions that write its invoices.
//
// A few writes show little, so those before the timestamp may be read too. That spoils any chain that the cursor has returned.
func (p *page) judge(cursor *mvcc.Cursor, t trend, since int64) likeness {
	mostly := func(numbering, writes int) bool { return numbering > 1 && 2*numbering > writes }
	switch writes := t.rises + t.falls; {
	case t.rises == 0:
		return unlike
	case mostly(t.numbering, writes) && !t.rewritten, t.falls <= t.rises && namedAsCounter(cursor.Key(), t.added):
		return counting
	case t.rewritten || t.falls > 1 && t.rises < 4*t.falls:
		return unlike
	}
	var like likeness
	switch {
	case t.falls == 0 && !t.mixed && t.repeats() && (t.counts() || t.lone),
		t.falls == 0 && t.added && t.numbering == t.rises,
		t.falls == t.resets && t.added && t.rises > 1 && t.alone == t.rises && t.lone, // blocks, and a new start
		t.rises > 2 && !t.uneven && t.shared && t.alone == t.rises:                    // blocks, of which some part was given back
		like = rising
	}
	// Earlier draws are worth reading only if there are any, and if a full run of them would change the verdict.
	if t.fresh || !t.lone && !mostly(lookBack+t.numbering, lookBack+t.rises+t.falls) {
		return like
	}
	switch d := p.drawsUpTo(cursor, since); {
	case d.numbering > 1 && mostly(d.numbering+t.numbering, d.count+t.rises+t.falls):
		return counting
	case !t.lone:
	case t.falls > t.resets:
		if d.steady && !t.uneven && d.step == t.step {
			return rising
		}
	case d.count > 0 && (d.step == t.step || d.numbering == d.count), d.steady, d.count > 2 && !d.broken:
		return rising
	}
	return like
}

// addTrend counts a key in the page's trends. Keys come in order.
func (p *page) addTrend(key []byte, like likeness) {
	prefix, list := chain.Prefix(key), &p.result.Trends
	if len(*list) == 0 || !bytes.Equal((*list)[len(*list)-1].Prefix, prefix) {
		*list, p.size = append(*list, &pb.Trend{Prefix: bytes.Clone(prefix)}), p.size+itemBytes+len(prefix)
	}
	switch sum := (*list)[len(*list)-1]; like {
	case unlike:
		sum.Fallen++
	case counting:
		if sum.Counting++; sum.Counting == 1 {
			sum.FirstCounting, p.size = bytes.Clone(key), p.size+len(key)
		}
	case rising:
		sum.Rising++
	}
}

// holdsText reports whether a chain's key now holds something other than a number.
func holdsText(writes []chain.Write) bool {
	for i := len(writes) - 1; i >= 0; i-- {
		if w := &writes[i]; w.On && w.Kind != chain.Pass {
			return w.Kind == chain.Text
		}
	}
	return false
}

// mayLower reports whether a filtered rewind may take back a write that moved a number.
func mayLower(form chain.Form, c *chain.Chain) bool {
	if n := len(c.Writes); n > 0 && c.Writes[n-1].Kind == chain.Text && c.Base.Kind == chain.Absent && form&chain.Continued == 0 {
		// A new record has nothing to lower if it has one write, or if its last is a put that keeps all the others.
		if n == 1 || c.Writes[n-1].Role == chain.StaysOn && !slices.ContainsFunc(c.Writes, func(w chain.Write) bool { return w.Role == chain.Goes }) {
			return false
		}
	}
	return slices.ContainsFunc(c.Writes, func(w chain.Write) bool { return w.Role == chain.Goes || w.Role.Open() })
}

// survey is what the trend of a key needs of its chain. It outlives the chain, which reading earlier versions spoils.
type survey struct {
	trend
	since     int64
	continued bool
	// latest is set if the key holds text.
	latest *latestWrites
}

// surveyOf starts on the present key. A continued chain has only the key's new writes, which may be its first chosen
// ones. They are judged with the few before them, since a fence has no time to read a busy key whole.
func (c *chainsPage) surveyOf(cursor *mvcc.Cursor, form chain.Form, writes *chain.Chain) survey {
	s, base := survey{since: c.query.To, continued: form&chain.Continued != 0}, writes.Base
	if s.continued { // such a chain is a copy, and survives the reading
		s.since = c.query.Since
		held := cursor.Load(cursor.AsOf(s.since))
		base = chain.Value{From: s.since}
		base.Kind, base.Number = chain.KindOf(held.Exists, held.Value)
	}
	s.trend = trendFrom(base, writes.Writes)
	if s.fresh = createdAfter(s.since, base); holdsText(writes.Writes) {
		c.latest = latestOf(writes.Writes, base)
		s.latest = &c.latest
	}
	return s
}

// surveyTrend tells the planner of a filtered rewind about the present key, if its number fell or moved like a counter.
func (c *chainsPage) surveyTrend(cursor *mvcc.Cursor, s survey) {
	t := s.trend
	if s.latest != nil {
		t, _ = s.latest.documentTrend(cursor)
	}
	like := c.judge(cursor, t, s.since)
	if like == unlike && s.continued && t.rose() && !t.uneven && c.repeatsStep(cursor, t, s.since) {
		like = rising
	}
	if like != unlike || t.falls > 0 {
		c.addTrend(cursor.Key(), like)
	}
}

// repeatsStep reports whether the write as of a timestamp took the trend's step too.
func (p *page) repeatsStep(cursor *mvcc.Cursor, t trend, at int64) bool {
	m, known, _ := p.moveOf(cursor, cursor.AsOf(at))
	return known && m.step == t.step
}

// findCounter adds the key to the page's trends if it may be a counter, and the rewind would lower it.
func (r *repair) findCounter(c *mvcc.Cursor) bool {
	if r.full() {
		return false
	}
	writes := r.decide(c)
	t := trendOf(writes)
	t.fresh = createdAfter(r.query.To, writes.Base)
	lowered := writes.Replay(r.query.To).Number < t.last
	if holdsText(writes.Writes) {
		latest := latestOf(writes.Writes, writes.Base)
		var takenBack int64
		t, takenBack = latest.documentTrend(c)
		lowered = takenBack > 0
	}
	if lowered {
		if like := r.judge(c, t, r.query.To); like != unlike {
			r.addTrend(c.Key(), like)
		}
	}
	return true
}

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
