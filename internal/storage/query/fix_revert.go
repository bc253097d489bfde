package query

import (
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/revert"
)

// historyPages is how many pages' worth of one key's values a revert may hold. The chosen writes beneath more are listed as too large.
const historyPages = 32

// reverter reads each key's writes, and has package revert judge them.
type reverter struct {
	*page
	query *pb.FixQuery
	rule  revert.Rule
	stays func(txn uint64, at int64) bool
	// after is the timestamp above which writes may be chosen.
	after int64
	// passes are the span deletes that are on, oldest first. Even a chosen one holds what it passed over, since it may stay.
	passes []mvcc.SpanDelete

	// The rest is of the present key, and keeps its memory for the next.
	key   revert.Key
	sieve revert.Sieve
	// past has the writes since after, and values has their values.
	past   []pastWrite
	values []byte
	// writes are those of past that are on, from the first that is chosen, and origins has their indexes in past.
	writes  []revert.Write
	origins []int
	links   []chain.Write
	// lastOff is the index in past of the latest put or deletion that is off, or 0.
	lastOff int
}

type pastWrite struct {
	chain.Write
	// Its value is values[from:to], unless it was too far down to be held.
	from, to     int
	held, chosen bool
	// stands is as in neededWrite.
	stands uint32
	// reversedBy is another fix's add that is on, and that reverses this one or may.
	reversedBy *chain.Write
	// claim is its index among the key's claims.
	claim int
}

func (p *page) newReverter(q *pb.FixQuery, stays func(txn uint64, at int64) bool) (*reverter, error) {
	r := &reverter{page: p, query: q, stays: stays, after: max(q.To, q.First-1)}
	r.rule = revert.Rule{Fields: q.Fix.GetRevert().GetFields(), Additive: q.Fix.GetRevert().GetAdditive()}
	if q.Tally {
		return r, nil
	}
	limits := p.reader.SpanLimits(p.Bytes)
	limits.Oldest = 0
	held, err := p.reader.FirstSpanDeletes(p.request.Spans, r.after, p.request.At, func(d mvcc.SpanDelete) bool {
		w := &d.Writes[0]
		return w.On && w.At > r.after
	}, limits)
	r.passes, p.end = held.Found, held.End
	slices.SortStableFunc(r.passes, func(a, b mvcc.SpanDelete) int { return int(a.Writes[0].At - b.Writes[0].At) })
	return r, err
}

func (r *reverter) exhausted() bool { return false }

func (r *reverter) chooses(w *chain.Write) bool {
	return w.At <= r.query.Fix.At && w.Chosen(r.query.Rule.Filter)
}

// mayHaveReverted reports whether a write is that of a fix which is chosen itself, or may have taken out chosen writes.
func (r *reverter) mayHaveReverted(w *pastWrite) bool {
	id := pb.FixOfTag(w.By.Tag)
	return id != 0 && (w.chosen || !slices.Contains(r.query.Fix.Unrelated, id))
}

// unit names what goes or stays as one with a write.
func (r *reverter) unit(key []byte, w *chain.Write) uint64 {
	if r.query.Rule.Dependents == pb.Rule_CUT {
		return chain.Alone(w.Txn, key)
	}
	return w.Txn
}

func (r *reverter) judge(c *mvcc.Cursor) (fixed, error) {
	k, room := newFixKey()
	base, err := r.read(c)
	if err != nil {
		return fixed{}, err
	}
	r.noteReversed(c)
	for i := range r.past {
		w := &r.past[i]
		if w.claim = -1; !w.chosen {
			continue
		}
		txn := r.unit(c.Key(), &w.Write)
		if len(r.query.Only) > 0 && r.stays(txn, w.At) {
			continue
		}
		claim := room
		if len(k.Claims) > 0 {
			claim = new(pb.FixClaim)
		}
		claim.State, claim.Transaction, claim.At, claim.Count = pb.FixClaim_UNCONCERNED, txn, w.At, uint32(max(w.Count, 0))
		if r.query.Rule.Dependents == pb.Rule_CUT {
			claim.Count = 1
		}
		if claim.Add = w.Kind == chain.Add; claim.Add {
			claim.Amount = w.Number
		}
		if !w.On {
			claim.State = pb.FixClaim_OFF
		}
		w.claim, k.Claims = len(k.Claims), append(k.Claims, claim)
	}
	if len(k.Claims) == 0 {
		return fixed{}, nil
	} else if r.query.Tally {
		return fixed{FixKey: k}, nil
	}
	changes := r.decide(c.Key(), k, base)
	if changes && r.createdByAdd(c, base) {
		k.Claims[0].Created, k.Exists, k.Value = true, false, nil
	}
	return fixed{FixKey: k, changes: changes}, nil
}

// createdByAdd reports whether the key was absent at the fix's time, and has had one add since. A reading that begins later finds the same.
// A key that a rewind had removed does not count, since a deletion would keep that rewind's undo from bringing its adds back.
func (r *reverter) createdByAdd(c *mvcc.Cursor, base pastWrite) bool {
	if len(r.past) != 1 || r.past[0].Kind != chain.Add || base.Kind != chain.Absent {
		return false
	}
	below := c.Before(r.beneathOwn(r.query.Fix, c))
	return below.At <= r.query.To && c.Load(below).RewoundTo == 0
}

// read fills past, and returns what lies beneath it. It leaves out the fix's own write.
func (r *reverter) read(c *mvcc.Cursor) (base pastWrite, _ error) {
	r.past, r.values, r.lastOff = r.past[:0], r.values[:0], 0
	for v := r.beneathOwn(r.query.Fix, c); ; v = c.Before(v) {
		s := c.Load(v)
		switch {
		case v.At <= r.after:
			slices.Reverse(r.past)
			return r.copyValue(pastWrite{}, s), nil
		case s.RewoundTo != 0 || len(r.past) > r.LongChain:
			return r.readChain(c)
		default:
			w := r.copyValue(pastWrite{stands: 1}, s)
			r.links = c.AppendWrites(r.links[:0], v)
			for _, w.Write = range slices.Backward(r.links) {
				w.chosen = r.chooses(&w.Write)
				r.past = append(r.past, w)
			}
		}
	}
}

// readChain is read for a key that has been rewound, or is busy. It has only the writes of the key's digest.
func (r *reverter) readChain(c *mvcc.Cursor) (base pastWrite, _ error) {
	upTo := r.request.At
	if newest := c.Newest(); newest.At <= upTo && r.beneathOwn(r.query.Fix, c) != newest {
		upTo = newest.At - 1
	}
	d, err := r.digestOf(c, upTo)
	if err != nil {
		return base, err
	}
	r.past, r.values = slices.Grow(r.past[:0], len(d.writes)), r.values[:0]
	for i, w := range d.writes {
		if w.On = w.On || r.query.Tally; !w.On && w.Kind != chain.Add {
			r.lastOff = i
		}
		r.past = append(r.past, pastWrite{Write: w.Write, chosen: w.chosen && w.At > r.after, stands: w.stands})
	}
	for i := len(r.past) - 1; i >= 0 && !r.query.Tally; i-- {
		if w := &r.past[i]; w.Kind != chain.Add {
			*w = r.copyValue(*w, c.Load(c.AsOf(w.At)))
		}
		r.pause(i)
	}
	return r.copyValue(pastWrite{}, c.Load(c.Holding(d.base))), nil
}

// copyValue copies a write's value, if there is room.
func (r *reverter) copyValue(w pastWrite, s *mvcc.Stored) pastWrite {
	w.Kind, w.Number = chain.KindOf(s.Exists, s.Value)
	if w.held = !r.query.Tally && len(r.values) <= historyPages*max(r.Bytes, NodeLimits.Bytes); w.held {
		w.from, r.values = len(r.values), append(r.values, s.Value...)
		w.to = len(r.values)
	}
	return w
}

// gather fills writes, and returns the value beneath them. It reports whether it had all the values.
func (r *reverter) gather(key []byte, base pastWrite) (value []byte, exists, whole bool) {
	r.writes, r.origins, whole = r.writes[:0], r.origins[:0], true
	number, passes := chain.Value{Kind: base.Kind, Number: base.Number}, r.passes
	value, added := r.values[base.from:base.to], false
	// pass enters a span delete that found the key absent, and so left no version.
	pass := func(before int64) {
		for ; len(passes) > 0 && passes[0].Writes[0].At < before; passes = passes[1:] {
			if n := len(r.writes); n > 0 && r.writes[n-1].Kind == chain.Absent && r.past[r.origins[n-1]].At < passes[0].Writes[0].At && passes[0].Has(key) {
				r.past = append(r.past, pastWrite{Write: passes[0].Writes[0], claim: -1})
				r.writes, r.origins = append(r.writes, revert.Write{Kind: chain.Absent}), append(r.origins, len(r.past)-1)
			}
		}
	}
	for i := range len(r.past) {
		w := r.past[i]
		switch pass(w.At); {
		case !w.On:
		case len(r.writes) == 0 && !w.chosen:
			if number.Apply(w.Kind, w.At, w.Number, false); w.Kind != chain.Add {
				base, value = w, r.values[w.from:w.to]
			}
			added = w.Kind == chain.Add
		default:
			whole = whole && (w.held || w.Kind == chain.Add)
			write := revert.Write{Value: r.values[w.from:w.to], Kind: w.Kind, Chosen: w.chosen, Fix: r.mayHaveReverted(&w)}
			if w.Kind == chain.Add {
				write.Value, write.Amount = nil, w.Number
			}
			r.writes, r.origins = append(r.writes, write), append(r.origins, i)
		}
	}
	if pass(r.request.At + 1); added {
		return keys.AppendNumber(nil, number.Number), true, whole
	}
	return value, number.Kind != chain.Absent, whole && base.held
}

// decide completes a key's claims and its result, and reports whether any claim goes.
func (r *reverter) decide(key []byte, k *pb.FixKey, base pastWrite) (changes bool) {
	value, exists, whole := r.gather(key, base)
	if !whole {
		why := &pb.FixConflict{Reason: pb.FixReason_TOO_LARGE, Detail: "the key's history is too long"}
		for _, claim := range k.Claims {
			if claim.State != pb.FixClaim_OFF {
				claim.State, claim.Why = pb.FixClaim_HELD, why
			}
		}
		return false
	}
	r.key.Judge(&r.rule, value, exists, r.writes)
	result, err := r.key.Revert(func(i int) bool { return r.staysItself(key, i) != pb.FixReason_NO_REASON })
	for i := range r.writes {
		w, past := &r.writes[i], &r.past[r.origins[i]]
		if w.Assumed && past.stands > 0 {
			k.LaterWriters = pb.AddLaterWriter(k.LaterWriters, &pb.LaterWriter{Tag: past.By.Tag, User: past.By.User, Writes: uint64(past.stands), First: past.At})
		}
		if past.claim < 0 || w.Verdict == revert.Unconcerned {
			continue
		}
		claim := k.Claims[past.claim]
		if claim.State, claim.Why = pb.FixClaim_HELD, r.why(key, i, err); claim.Why == nil {
			claim.State, changes = pb.FixClaim_FREE, true
		} else if w.Verdict == revert.Skipped || claim.Add && len(r.rule.Fields) > 0 {
			claim.State = pb.FixClaim_SKIPPED
		}
	}
	if len(k.Claims) > 1 {
		for later, earlier := range r.key.Links() {
			if a, b := r.past[r.origins[later]].claim, r.past[r.origins[earlier]].claim; a >= 0 && b >= 0 && k.Claims[a].State == pb.FixClaim_FREE {
				k.Links = append(k.Links, uint32(a), uint32(b))
			}
		}
	}
	k.Exists, k.Value = result.Exists, result.Value
	return changes
}

// staysItself returns why a write stays that nothing in its key holds, if it does.
func (r *reverter) staysItself(key []byte, i int) pb.FixReason {
	switch w := &r.past[r.origins[i]]; {
	case w.reversedBy != nil:
		return pb.FixReason_EARLIER_FIX
	// An add is reversed only along with the rest of its transaction.
	case w.Kind == chain.Add && (w.Count == 1 || r.query.Rule.Dependents == pb.Rule_CUT || len(r.rule.Fields) > 0):
		return pb.FixReason_ONLY_ADDS
	case w.Kind == chain.Add && r.origins[i] < r.lastOff: // an undo could bring that write back between the add and its opposite
		return pb.FixReason_ONLY_ADDS
	case r.stays != nil && r.stays(r.unit(key, &w.Write), w.At):
		return pb.FixReason_WITH_TRANSACTION
	}
	return pb.FixReason_NO_REASON
}

var reasons = map[revert.Reason]pb.FixReason{
	revert.SameField: pb.FixReason_OVERWRITTEN, revert.Replaced: pb.FixReason_OVERWRITTEN, revert.BuiltOn: pb.FixReason_OVERWRITTEN,
	revert.Fixed: pb.FixReason_EARLIER_FIX, revert.NotJSON: pb.FixReason_NOT_JSON, revert.NoFields: pb.FixReason_NO_FIELDS,
}

// why returns nil for a write that goes, given the error of working out the key's value.
func (r *reverter) why(key []byte, i int, err error) *pb.FixConflict {
	switch w := &r.writes[i]; {
	case w.Verdict == revert.Skipped:
		return &pb.FixConflict{Reason: reasons[w.Reason]}
	case w.Verdict == revert.Held:
		by := &r.past[r.origins[w.By]]
		return &pb.FixConflict{Reason: reasons[w.Reason], Detail: w.Field, ByAt: by.At, ByTag: by.By.Tag, ByUser: by.By.User}
	case !w.Goes && r.past[r.origins[i]].reversedBy != nil:
		by := r.past[r.origins[i]].reversedBy
		return &pb.FixConflict{Reason: pb.FixReason_EARLIER_FIX, ByAt: by.At, ByTag: by.By.Tag, ByUser: by.By.User}
	case !w.Goes:
		if reason := r.staysItself(key, i); reason != pb.FixReason_NO_REASON {
			return &pb.FixConflict{Reason: reason}
		}
		return &pb.FixConflict{Reason: pb.FixReason_OVERWRITTEN} // by a chosen write that stays
	case errors.Is(err, revert.ErrTooLong):
		return &pb.FixConflict{Reason: pb.FixReason_TOO_LARGE, Detail: err.Error()}
	case err != nil:
		return &pb.FixConflict{Reason: pb.FixReason_NOT_NUMBER, Detail: err.Error()}
	}
	return nil
}
