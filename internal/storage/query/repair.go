package query

import (
	"bytes"
	"math"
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
	need       mvcc.Need
}

func (p *page) repair(q *pb.PlanQuery) error {
	r := &repair{page: p, out: p.newChanges(q.Summary), query: q, exceptions: chain.ExceptionsOf(q.Exceptions), need: mvcc.ConcernOf(q.To, q.Rule)}
	defer r.out.finish()
	only := []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, p.request.At)}
	if at := p.request.At; q.Committed && q.Rule.Dependents == pb.Rule_UNDO { // it leaves no conflict, so only its own versions matter
		only[0], r.need = mvcc.Selection{After: at - 1, UpTo: at, Undone: true}, mvcc.Need{}
	}
	if len(q.Times) > 0 {
		only = append(only, mvcc.WrittenAt(q.Times))
	}
	visit := r.visit
	if q.Correction && q.Summary {
		visit = r.correct
	}
	if err := p.reader.Readable(q.To); err != nil {
		return err
	}
	return p.each(mvcc.Walk{After: q.To, Only: only, Chains: true}, visit)
}

// correct adds to the summary what the exceptions change in a key's share of it, which the planner has guessed from the key alone.
func (r *repair) correct(c *mvcc.Cursor) bool {
	if r.full() {
		return false
	}
	if writes := c.Peek(); writes != nil && r.foreseen(writes) {
		return true
	}
	q, writes := r.query, r.decide(c)
	r.out.summarize(c, writes, q, 1)
	chain.Guess(writes.Writes)
	r.out.summarize(c, writes, q, minusOne)
	return true
}

// foreseen reports whether the guess was right about every write of a chain. It needs no base.
func (r *repair) foreseen(writes *chain.Chain) bool {
	q := r.query
	writes.Assign(q.To, q.Rule)
	chain.Guess(writes.Writes)
	writes.Decide(q.Rule, r.exceptions)
	wrong := slices.ContainsFunc(writes.Writes, func(w chain.Write) bool { return w.Flips != (w.On != w.Role.Ends(w.Held)) })
	for i := range writes.Writes {
		writes.Writes[i].Flips = false // which would count towards the base, if the chain is trimmed
	}
	return !wrong
}

// minusOne is what a count wraps around to.
const minusOne = math.MaxUint64

// before returns the present key's version just before the rewind.
func (r *repair) before(c *mvcc.Cursor) mvcc.Version { return c.AsOf(r.justBefore()) }

func (r *repair) justBefore() int64 {
	if r.query.Committed {
		return r.request.At - 1
	}
	return r.request.At
}

// decide returns the present key's chain as it is just before the rewind, with Flips set.
func (r *repair) decide(c *mvcc.Cursor) *chain.Chain {
	q := r.query
	r.out.prior.takeAsOf(c, r.justBefore())
	writes := c.Abridged(q.To, r.request.At, r.need)
	if q.Committed {
		writes.Reopen(r.request.At)
	}
	if writes.Assign(q.To, q.Rule); !q.Committed {
		writes.Decide(q.Rule, r.exceptions)
	}
	return writes
}

// stays reports whether the rewind set out to switch a write, and does not.
func stays(w *chain.Write, rule *pb.Rule) bool {
	return !w.Flips && (w.Role == chain.Leaves || w.Role == chain.Returns && rule.Undoes != 0)
}

func (r *repair) visit(c *mvcc.Cursor) bool {
	q, writes := r.query, r.decide(c)
	staying := slices.IndexFunc(writes.Writes, func(w chain.Write) bool { return stays(&w, q.Rule) })
	rewound := slices.ContainsFunc(writes.Writes, func(w chain.Write) bool { return w.Flips })
	value := writes.Replay(q.To)
	negative, addsOnly := rewound && value.Negative(), rewound && value.AddsOnly
	if staying < 0 && (!rewound || q.ConflictsOnly) || q.DoubtfulOnly && !negative && !addsOnly {
		c.Miss()
		return true
	}
	unchanged := rewound && r.out.prior.effectOf(c, writes, value).unchanged
	if unchanged && staying < 0 && q.SkipUnchanged {
		return true
	}
	if r.full() {
		return false
	}
	if r.result.Count++; q.Summary {
		r.out.summarize(c, writes, q, 1)
	}
	if !r.out.wantsChange() {
		return true
	}
	change := &pb.Change{
		Key: bytes.Clone(c.Key()), Before: c.Copy(r.before(c)), Rewound: rewound, Unchanged: unchanged,
		Conflict: staying >= 0, Negative: negative, AddsOnly: addsOnly,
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

// rewind is a query about one.
type rewind interface {
	GetTo() int64
	GetRule() *pb.Rule
}

// summarize adds a decided chain to the summary, n times. It counts a changed key under the tag of the newest write switched, since
// good adds may lie above that, and a conflict under that of the newest write. The key's prior value must have been taken.
//
// A tag's first and last times cannot be taken back, so they include every write that the rewind sets out to switch.
func (c *changes) summarize(cursor *mvcc.Cursor, writes *chain.Chain, q rewind, n uint64) {
	var newest, switched *chain.Write
	rule, conflict := q.GetRule(), false
	for i := range writes.Writes {
		w := &writes.Writes[i]
		if newest = w; w.Flips {
			switched = w
		}
		if w.Flips || stays(w, rule) {
			if t := c.written(w.By.Tag, w.At); w.Flips && w.On {
				t.Discarded += n
			}
			conflict = conflict || !w.Flips
		}
	}
	if switched == nil && !conflict {
		return
	}
	after := writes.Replay(q.GetTo())
	if conflict {
		c.written(newest.By.Tag, newest.At).Conflicts += n
	}
	if switched != nil {
		c.countKind(switched.By.Tag, switched.At, c.prior.effectOf(cursor, writes, after), n)
	}
	if rule.Undoes == 0 {
		c.noteRewritten(writes, n)
	}
}
