package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// premisesPage finds the conditions that a selective rewind takes the ground from. One fails if it would not have held on
// the replay of its key's earlier writes, as they are switched once the rewind has committed.
//
// A version keeps its transaction's premises, which may be about keys in other ranges. So the asker takes two steps: it has the
// premises listed where they are kept, and then judged where their keys are. A guard on an add is judged in the first.
type premisesPage struct {
	*page
	query *pb.PlanQuery
	rule  *pb.Rule
	// preview is set unless the rewind has committed, or the page has none of its keys.
	preview *afterRewind
	// need has the writes that it must see besides those that the rewind concerns.
	need mvcc.Need
	// Of the present key: its chain, the value before each write and after the last, and the index of the first write that is switched.
	writes []chain.Write
	values []chain.Value
	first  int
}

// foundBytes is how much of a value a failed premise shows.
const foundBytes = 256

func (p *page) premises(q *pb.PlanQuery) (err error) {
	r := &premisesPage{page: p, query: q, rule: cmp.Or(q.Rule, q.AfterRewind.GetRule())}
	if r.preview, err = p.afterRewind(q.AfterRewind); err != nil {
		return err
	} else if len(q.Premises.Check) == 0 {
		r.need = mvcc.Need{Guarded: true, Puts: true}
		return p.eachWritten(q.To, r.list, r.switched(true)...)
	}
	check := q.Premises.Check
	r.need.Suspects = &pb.Suspects{Until: math.MaxInt64}
	for _, premise := range check {
		r.need.Suspects.Times = append(r.need.Suspects.Times, premise.At)
	}
	slices.Sort(r.need.Suspects.Times)
	wide := slices.DeleteFunc(slices.Clone(check), func(p *pb.Premise) bool { return keys.IsPoint(keys.OfPremise(p.Condition)) })
	return p.eachWritten(q.To, func(c *mvcc.Cursor) bool {
		if p.full() {
			return false
		} else if r.replay(c); r.first == len(r.writes) {
			return true
		}
		i, _ := slices.BinarySearchFunc(check, c.Key(), func(p *pb.Premise, key []byte) int { return bytes.Compare(p.Condition.Key, key) })
		for ; i < len(check) && bytes.Equal(check[i].Condition.Key, c.Key()); i++ {
			if keys.IsPoint(keys.OfPremise(check[i].Condition)) {
				r.judge(c, check[i])
			}
		}
		// One key is enough to fail a span.
		wide = slices.DeleteFunc(wide, func(p *pb.Premise) bool { return keys.Contains(keys.OfPremise(p.Condition), c.Key()) && r.judge(c, p) })
		return true
	}, r.switched(false)...)
}

// switched returns what tells the keys in which the rewind switches a write from the others, and perhaps those with premises about other keys.
func (r *premisesPage) switched(conditional bool) (only []mvcc.Selection) {
	s := mvcc.Selection{After: r.query.To, UpTo: r.request.At, Conditional: conditional}
	if conditional && (r.query.Committed || r.rule.GetUndoes() != 0) { // a rewind's version marks each
		only = append(only, s)
	}
	rule := r.rule
	if r.preview != nil {
		rule = r.preview.narrowed
	}
	// Outside a preview's spans nothing is switched, whatever its dependents.
	if !rule.GetFilter().Empty() && (rule.Dependents != pb.Rule_UNDO || rule.Suspects != nil || !r.query.Committed && r.preview == nil) {
		s.Writes, s.Filter, s.Suspects = true, rule.Filter, rule.Suspects
		only = append(only, s)
	}
	return only
}

// replay reads the present key's chain, as the rewind leaves it.
func (r *premisesPage) replay(c *mvcc.Cursor) {
	q := r.query
	needs := []mvcc.Need{r.need}
	if !q.Committed && r.preview != nil {
		needs = append(needs, mvcc.ConcernOf(r.preview.To, r.preview.narrowed))
	}
	writes := c.Abridged(q.To, r.request.At, needs...)
	if q.Committed {
		writes.Reopen(r.request.At)
	} else if r.preview != nil && keys.Has(r.preview.Spans, c.Key()) {
		writes.Assign(r.preview.To, r.rule)
		r.preview.decide(writes)
	}
	v := writes.Base
	r.writes, r.values, r.first = append(r.writes[:0], writes.Writes...), append(r.values[:0], v), len(writes.Writes)
	for i, w := range r.writes {
		if w.On != w.Flips {
			v.Apply(w.Kind, w.At, w.Number, false)
		}
		if r.values = append(r.values, v); w.Flips {
			r.first = min(r.first, i)
		}
	}
}

// list takes the premises that the present key keeps for good transactions.
func (r *premisesPage) list(c *mvcc.Cursor) bool {
	if r.full() {
		return false
	}
	type kept struct {
		at       int64
		premises []byte
	}
	var all []kept
	var rewound bool
	for v := range c.Sparse(r.query.To, r.request.At, r.need) {
		if c.Load(v).RewoundTo != 0 {
			rewound = rewound || r.query.Premises.Overwrites && (!r.query.Committed || v.At < r.request.At)
		} else if s := c.LoadSettled(v); len(s.Premises) > 0 {
			all = append(all, kept{v.At, bytes.Clone(s.Premises)})
		}
	}
	if len(all) == 0 && !rewound {
		return true
	}
	began := r.size
	if r.replay(c); rewound {
		r.listOverwrites()
	}
	for _, k := range slices.Backward(all) {
		i := r.before(k.at)
		if i == len(r.writes) || !r.mayStay(&r.writes[i]) {
			continue
		}
		// A rewind takes back, or lists as kept, only the chosen transactions that wrote its keys. For any other key, the asker must tell.
		chosen := r.rule.Undoes == 0 && r.writes[i].Chosen(r.rule.Filter)
		if chosen && keys.Has(r.query.Premises.About, c.Key()) {
			continue
		}
		premises := new(pb.Premises)
		if premises.UnmarshalVT(k.premises) != nil || premises.Partial || r.size-began > keyPages*r.Bytes {
			if r.result.UncheckedTransactions++; r.size-began > keyPages*r.Bytes {
				continue
			}
		}
		for _, condition := range premises.Conditions {
			premise := &pb.Premise{At: k.at, Transaction: r.writes[i].Txn &^ chain.Returning, Condition: condition, Chosen: chosen}
			if len(condition.Key) == 0 && keys.IsPoint(keys.OfPremise(condition)) {
				condition.Key = bytes.Clone(c.Key())
				r.judge(c, premise)
			} else if about := keys.Common([]*pb.Span{keys.OfPremise(condition)}, r.query.Premises.About); len(about) > 0 {
				if condition.Target == pb.Condition_UNCHANGED_SINCE && !keys.IsPoint(keys.OfPremise(condition)) {
					condition.Key, condition.End = about[0].Start, about[len(about)-1].End
				}
				r.add(premise)
			}
		}
	}
	return true
}

// listOverwrites does that for the present key. The asker must tell whether anything of their transactions is left.
func (r *premisesPage) listOverwrites() {
	began := r.size
	for _, w := range r.writes[min(r.first+1, len(r.writes)):] {
		switch {
		case w.On != w.Flips || w.Kind == chain.Add || !r.mayStay(&w) || r.rule.Undoes == 0 && w.Chosen(r.rule.Filter):
		case r.size-began > r.Bytes:
			r.result.UncheckedTransactions++
		default:
			r.add(&pb.Premise{At: w.At, Transaction: w.Txn &^ chain.Returning, Fails: true})
		}
	}
}

// mayStay reports whether some of a write's transaction may be in force after the rewind. The write may be to a key that the rewind
// leaves. If another rewind has taken it back, or this one is an undo, it says nothing of the others, and the asker must tell.
func (r *premisesPage) mayStay(w *chain.Write) bool {
	if r.rule.Dependents == pb.Rule_UNDO && exceptionsOf(r.query.AfterRewind).Has(w.Txn|chain.Returning, w.At) { // a preview discards it
		return false
	}
	return w.On != w.Flips || (w.Count != 1 || w.SpanSum != 0) && (!w.Flips || r.rule.Undoes != 0)
}

// before returns how many of the present key's writes precede a timestamp.
func (r *premisesPage) before(at int64) int {
	i, _ := slices.BinarySearchFunc(r.writes, at, func(w chain.Write, at int64) int { return cmp.Compare(w.At, at) })
	return i
}

// judge lists a premise about the present key if it fails, and reports whether it does.
func (r *premisesPage) judge(c *mvcc.Cursor, p *pb.Premise) (fails bool) {
	n := r.before(p.At)
	if n <= r.first {
		return false
	}
	condition, v := p.Condition, r.values[n]
	if condition.Target == pb.Condition_NUMBER && v.Kind != chain.Text && keys.Satisfies(cmp.Compare(v.Number, condition.Number), condition.Comparison) {
		return false // nearly all, and no value had to be read
	}
	s := c.Load(c.Holding(v))
	found := &pb.Version{Exists: s.Exists, Value: bytes.Clone(s.Value)}
	switch condition.Target {
	case pb.Condition_NUMBER:
		fails = true
	case pb.Condition_VALUE:
		fails = !found.Exists || !keys.Satisfies(bytes.Compare(found.Value, condition.Value), condition.Comparison)
	case pb.Condition_WRITTEN_AT:
		fails = !keys.Satisfies(one(found.Exists), condition.Comparison)
	default:
		then := c.Load(c.AsOf(p.At - 1))
		fails = then.Exists != found.Exists || !bytes.Equal(then.Value, found.Value)
	}
	if fails {
		found.Value = found.Value[:min(len(found.Value), foundBytes)]
		r.add(&pb.Premise{At: p.At, Transaction: p.Transaction, Condition: condition, Chosen: p.Chosen, Fails: true, Key: bytes.Clone(c.Key()), Found: found})
	}
	return fails
}

func (r *premisesPage) add(p *pb.Premise) {
	r.result.Premises, r.result.Count, r.size = append(r.result.Premises, p), r.result.Count+1, r.size+itemBytes+p.SizeVT()
}

func one(is bool) int {
	if is {
		return 1
	}
	return 0
}
