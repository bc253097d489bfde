package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// deploys are the tags that writes carry, and that filtered rewinds name.
var deploys = []string{"deploy-a", "deploy-b"}

// groupOf returns the group that a team is at.
func (w *worker) groupOf(team int) record.Span {
	turn := rand.NewPCG(w.Seed+uint64(w.Clock()/stay), uint64(team)).Uint64()
	return record.GroupSpan(team + teams*int(turn%uint64(w.Space.Groups/teams)))
}

// someKeys returns from one to most keys of a group, in order.
func (w *worker) someKeys(group record.Span, most int) []record.Span {
	picks := w.rand.Perm(record.GroupSize)[:1+w.rand.IntN(most)]
	slices.Sort(picks)
	return convert(picks, func(i int) record.Span { return record.One(group.From + record.Key(i)) })
}

// within returns a part of span.
func (w *worker) within(span record.Span) record.Span {
	a, b := span.From+record.Key(w.rand.IntN(int(span.To-span.From))), span.From+record.Key(w.rand.IntN(int(span.To-span.From)))
	return record.Span{From: min(a, b), To: max(a, b) + 1}
}

// around returns a part of a group, the whole of it, or a span that reaches into its neighbours.
func (w *worker) around(group record.Span) record.Span {
	switch w.rand.IntN(4) {
	case 0:
		return w.within(group)
	case 1:
		return record.Span{From: max(group.From-record.Key(w.rand.IntN(6)), 0), To: min(group.To+record.Key(w.rand.IntN(6)), w.Space.All().To)}
	}
	return group
}

// past gives op a timestamp to look back to, and returns it: at or just below a commit that is
// fresh, recent, near the edge of the window, or anywhere since the round before began.
func (w *worker) past(op *record.Op) record.Timestamp {
	ages := []time.Duration{0, w.upTo(100 * time.Millisecond), w.upTo(2 * time.Second), w.upTo(2 * time.Second),
		w.round.Retention - time.Second + w.upTo(1500*time.Millisecond), w.upTo(30 * time.Second)}
	m := w.ago(ages[w.rand.IntN(len(ages))])
	if rewind := w.recentRewind(); rewind != nil && w.oneIn(8) {
		m = moment{rewind.At, rewind.Interval}
	}
	at := max(m.at-record.Timestamp(w.rand.IntN(2)), w.floor)
	op.Born = m.born
	op.Pinned = at >= w.round.Start && !slices.ContainsFunc(op.Spans, func(s record.Span) bool { return s.To > w.Space.pinned().To })
	return at
}

// work makes one of a team worker's calls.
func (w *worker) work() {
	group := w.groupOf(w.team)
	switch n := w.rand.IntN(100); {
	case n < 30:
		w.call(w.someRead(group), w.door.read)
	case n < 52:
		w.readPast(group)
	case n < 56 || n < 88 && keepsBooks(group):
		w.transfer(group)
	case n < 72:
		w.call(w.someWrite(group), w.door.txn)
	case n < 86:
		w.readThenWrite(group)
	case n < 90:
		op := w.newTxn(group)
		op.Then = w.puts(op, true, w.someKeys(group, 3))
		w.call(op, w.native.update)
	default:
		w.lookAround(group)
	}
}

// jostle updates the key that all of the crowd want, with up to two others of its group.
func (w *worker) jostle() {
	group := w.groupOf(w.team)
	hot := record.One(group.From + record.Key(w.Clock()/stay%record.GroupSize))
	keys := slices.DeleteFunc(w.someKeys(group, 3)[1:], func(k record.Span) bool { return k == hot })
	keys = append(keys, hot)
	slices.SortFunc(keys, func(a, b record.Span) int { return cmp.Compare(a.From, b.From) })
	if w.oneIn(8) {
		w.call(w.newOp(record.Get, keys...), w.native.update)
		return
	}
	op := w.newTxn(group)
	op.Then = w.puts(op, true, keys)
	w.call(op, w.native.update)
}

// watch reads one key, and gives up soon.
func (w *worker) watch() {
	_ = w.callWithin(100*time.Millisecond, w.newOp(record.Get, w.someKeys(w.groupOf(w.team), 1)...), w.door.read) // the record has the error
}

func (w *worker) someRead(group record.Span) *record.Op {
	if w.oneIn(2) {
		return w.newOp(record.Get, w.someKeys(group, 4)...)
	}
	op := w.newOp(record.Scan, w.around(group))
	if op.Reverse = w.oneIn(4); w.oneIn(4) {
		op.Limit = 1 + w.rand.IntN(record.GroupSize)
	}
	return op
}

// readPast reads as of a timestamp. Now and then it asks the other replicas the same.
func (w *worker) readPast(group record.Span) {
	if w.oneIn(4) {
		group = w.groupOf(w.rand.IntN(teams)) // whose ranges may be in more trouble than this team's
	}
	op := w.someRead(group)
	if w.oneIn(100) {
		op = w.newOp(record.Scan, w.Space.All())
	} else if w.oneIn(10) {
		op = w.newOp(record.Count, w.around(group))
	}
	switch w.rand.IntN(8) {
	case 0:
		op.AsOf = record.AsOfNow
		w.call(op, w.native.read)
		return
	case 1:
		op.AsOf = w.latest() + record.Timestamp(w.rand.IntN(20_000)) // which is not yet closed
		if w.oneIn(20) {
			op.AsOf += 200_000 // which must move no clock
		}
	default:
		op.AsOf = w.past(op)
	}
	again := *op
	if w.call(op, w.door.read) && op.Kind == record.Scan {
		again.ID, again.Replica = w.lastID.Add(1), 1+w.rand.IntN(3)
		if w.call(&again, w.native.read) && again.ID%4 == 0 {
			w.filterAndTotal(&again)
		}
	}
}

// lookAround makes one of the rarer reads.
func (w *worker) lookAround(group record.Span) {
	switch n := w.rand.IntN(20); {
	case n < 8:
		op := w.newOp(record.History, w.someKeys(group, 1)...)
		op.AsOf, op.Limit = w.past(op), w.rand.IntN(3)*10
		w.call(op, w.native.history)
	case n < 16:
		op := w.newOp(record.Diff, w.around(group))
		op.Since = w.past(op)
		op.AsOf = max(op.Since, w.ago(w.upTo(time.Second)).at)
		chart := *op
		if w.call(op, w.native.diff) && op.ID%4 == 0 {
			w.filterAndTotal(op)
		}
		chart.ID, chart.Kind = w.lastID.Add(1), record.Activity
		w.call(&chart, w.native.activity)
	case n < 19:
		w.call(w.newOp(record.Now), w.native.now)
	default:
		m, op := w.ago(w.round.Retention+w.upTo(10*time.Second)), w.newOp(record.Expired)
		op.AsOf, op.Born, op.Replica = m.at, m.born, w.rand.IntN(4)
		w.call(op, w.native.expired)
	}
}

func (w *worker) newTxn(group record.Span) *record.Op {
	op := w.newOp(record.Txn)
	op.Tag, op.Receipt = deploys[w.rand.IntN(len(deploys))], !w.Space.pinned().Has(group.From)
	if w.oneIn(20) {
		op.Tag = ""
	}
	return op
}

// newMarkedTxn returns a transaction that can be recognised by its tag, though it puts nothing.
func (w *worker) newMarkedTxn(group record.Span) *record.Op {
	op := w.newTxn(group)
	op.Tag += "/" + record.Mark(op.ID, true)
	return op
}

func (w *worker) puts(op *record.Op, succeeded bool, keys []record.Span) []record.Write {
	return convert(keys, func(k record.Span) record.Write {
		return record.Write{Action: record.Put, Span: k, Value: record.Mark(op.ID, succeeded)}
	})
}

// someBranch returns writes of which the first is a put, by which the branch can be recognised.
func (w *worker) someBranch(op *record.Op, succeeded bool, group record.Span) []record.Write {
	writes := w.puts(op, succeeded, w.someKeys(group, 4))
	for i := range writes[1:] {
		if n := w.rand.IntN(10); n < 3 {
			writes[i+1].Action, writes[i+1].Value = record.Delete, ""
		} else if n == 3 {
			writes[i+1].Value = ""
		}
	}
	if span := w.within(group); w.oneIn(8) && !(w.Etcd && slices.ContainsFunc(writes, func(x record.Write) bool { return span.Has(x.Span.From) })) {
		writes = slices.Insert(writes, 0, record.Write{Action: record.DeleteSpan, Span: span})
	}
	return writes
}

func (w *worker) someWrite(group record.Span) *record.Op {
	op := w.newTxn(group)
	switch n := w.rand.IntN(10); {
	case n < 5:
		op.Then = w.puts(op, true, w.someKeys(group, 1))
	case n < 6:
		op = w.newMarkedTxn(group)
		op.Then = []record.Write{{Action: record.Delete, Span: w.someKeys(group, 1)[0]}}
	default:
		op.Then = w.someBranch(op, true, group)
	}
	return op
}

// stillIs returns a condition that a key is as it was read.
func stillIs(k record.Key, v record.Version, test record.Test) record.Condition {
	switch {
	case test == record.WrittenAt && !v.Exists:
		return record.Condition{Test: test, Span: record.One(k)}
	case !v.Exists:
		test = record.Absent
	}
	return record.Condition{Test: test, Span: record.One(k), Value: v.Value, At: v.At}
}

// readThenWrite reads a group, and writes some of its keys on condition that others are as they were.
func (w *worker) readThenWrite(group record.Span) {
	read := w.newOp(record.Scan, group)
	if !w.call(read, w.door.read) {
		return
	}
	was := map[record.Key]record.Version{}
	for _, row := range read.Rows {
		was[row.Key] = row.Version
	}
	op := w.newTxn(group)
	for _, k := range w.someKeys(group, 3) {
		op.If = append(op.If, stillIs(k.From, was[k.From], []record.Test{record.Exists, record.ValueIs, record.WrittenAt}[w.rand.IntN(3)]))
	}
	if !w.Etcd && w.oneIn(4) {
		op.If = append(op.If, record.Condition{Test: record.Unchanged, Span: w.within(group), At: read.At})
	}
	if op.Then = w.someBranch(op, true, group); w.oneIn(3) {
		op.Else = w.someBranch(op, false, group)
	}
	if w.oneIn(3) {
		op.Spans = []record.Span{w.within(group)}
	}
	w.call(op, w.door.txn)
}

// split splits a range that is busy, at a key or just after one.
func (w *worker) split() {
	key := w.Space.key(w.within(w.groupOf(w.rand.IntN(teams))).From)
	if w.oneIn(2) {
		key = fmt.Appendf(key, ".%d", w.rand.Uint32())
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if w.native.Split(ctx, key) == nil {
		w.Splits.Add(1)
	}
}
