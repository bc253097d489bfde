package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// repair describes what a selective rewind does to each key: one that has committed, or one whose
// exceptions a planner has supplied.
type repair struct {
	*page
	out        *changes
	query      *pb.PlanQuery
	exceptions chain.Exceptions
}

func (p *page) repair(q *pb.PlanQuery) error {
	r := &repair{page: p, out: p.newChanges(q.Summary), query: q, exceptions: chain.ExceptionsOf(q.Exceptions)}
	defer r.out.finish()
	return p.eachWritten(q.To, r.visit)
}

// decide returns the present key's chain as it is just before the rewind, with Flips set.
func (r *repair) decide(c *mvcc.Cursor) *chain.Chain {
	q := r.query
	writes := c.Chain(q.To, r.request.At)
	if q.Committed {
		writes.Reopen(r.request.At)
	}
	if writes.Assign(q.To, q.Rule); !q.Committed {
		writes.Decide(q.Rule, r.exceptions)
	}
	return writes
}

// stays reports whether the rewind set out to switch a write, and does not.
func stays(w chain.Write, rule *pb.Rule) bool {
	return !w.Flips && (w.Role == chain.Leaves || w.Role == chain.Returns && rule.Undoes != 0)
}

func (r *repair) visit(c *mvcc.Cursor) bool {
	q, writes := r.query, r.decide(c)
	staying := slices.IndexFunc(writes.Writes, func(w chain.Write) bool { return stays(w, q.Rule) })
	rewound := slices.ContainsFunc(writes.Writes, func(w chain.Write) bool { return w.Flips })
	value := writes.Replay(q.To)
	negative, addsOnly := rewound && value.Negative(), rewound && value.AddsOnly
	if staying < 0 && (!rewound || q.ConflictsOnly) || q.DoubtfulOnly && !negative && !addsOnly {
		return true
	}
	if r.full() {
		return false
	}
	if r.result.Count++; q.Summary {
		r.summarize(writes, value, staying >= 0)
	}
	if !r.out.wantsChange() {
		return true
	}
	before := c.Newest()
	if q.Committed {
		before = c.AsOf(r.request.At - 1)
	}
	change := &pb.Change{
		Key: bytes.Clone(c.Key()), Before: c.Copy(before), Rewound: rewound, Conflict: staying >= 0, Negative: negative, AddsOnly: addsOnly,
	}
	if change.Conflict {
		undamaged := q.To
		if q.Rule.Undoes == 0 {
			undamaged = writes.Writes[staying].At - 1
		}
		change.Undamaged = c.Copy(c.AsOf(undamaged))
		change.After = change.Undamaged.CloneVT()
	}
	if rewound {
		change.After = c.Copy(c.Holding(value))
	}
	if q.Discarded && !q.Summary {
		r.listDiscarded(change, c, writes)
	}
	r.out.add(change)
	return true
}

// listDiscarded lists the writes that are switched off. For an undo, the undone rewind's version stands for those before it.
func (r *repair) listDiscarded(change *pb.Change, c *mvcc.Cursor, writes *chain.Chain) {
	undoes, listed := r.query.Rule.Undoes, 0
	for _, w := range slices.Backward(writes.Writes) {
		if w.Flips && w.On && w.At > undoes {
			listed = r.out.listDiscarded(change, c, c.AsOf(w.At), listed)
		}
	}
	if undoes != 0 && change.Rewound {
		if v := c.AsOf(undoes); v.At == undoes {
			r.out.listDiscarded(change, c, v, listed)
		}
	}
}

// summarize counts a changed key under the tag of the newest write switched, since good adds may lie above that, and a
// conflict under that of the newest write. It uses only the chain: going back to a version would cost a seek.
func (r *repair) summarize(writes *chain.Chain, after chain.Value, conflict bool) {
	var newest, switched *chain.Write
	existed := writes.Base.Kind != chain.Absent
	for i := range writes.Writes {
		w := &writes.Writes[i]
		if w.On {
			existed = w.Kind != chain.Absent
		}
		if newest = w; w.Flips {
			switched = w
		}
		if w.Flips && w.On {
			r.out.written(w.By.Tag, w.At).Discarded++
		}
	}
	if conflict {
		r.out.written(newest.By.Tag, newest.At).Conflicts++
	}
	if switched != nil {
		r.out.countKind(switched.By.Tag, switched.At, existed, after.Kind != chain.Absent)
	}
	if r.query.Rule.Undoes != 0 || switched == nil && !conflict {
		return
	}
	switch s, t := r.out.summary, trendOf(writes); {
	case t.fell:
		s.Fallen = countUnder(s.Fallen, chain.Prefix(writes.Key))
	case switched != nil && t.steady && t.rises > 1 && after.Number < t.last:
		s.Lowered = countUnder(s.Lowered, chain.Prefix(writes.Key))
	}
}

// trend is how a key's number has moved. It is steady if every write raised it by the same step.
type trend struct {
	fell, steady bool
	rises        int
	last         int64
}

func trendOf(writes *chain.Chain) trend {
	v, t, step := writes.Base, trend{steady: true}, int64(0)
	for i := range writes.Writes {
		if w, before := &writes.Writes[i], v; w.On {
			v.Apply(w.Kind, w.At, w.Number, false)
			rose := v.Kind == chain.Number && before.Kind != chain.Text && v.Number > before.Number
			t.fell = t.fell || v.Kind == chain.Number && before.Kind != chain.Text && v.Number < before.Number
			t.steady = t.steady && rose && (t.rises == 0 || v.Number-before.Number == step)
			t.rises, t.last, step = t.rises+1, v.Number, v.Number-before.Number
		}
	}
	return t
}
