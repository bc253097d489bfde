package query

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// chainsPage packs, for a rewind's planner, a census of the writes that count towards its transactions, and the chains
// that are not inert.
//
// The planner reads all that the rewind concerns once, and then again and again what has been written since. It is then given a
// short chain whole, so that it need not remember millions of keys, and of a long one only the new writes.
type chainsPage struct {
	*page
	query  *pb.ChainsQuery
	passes *spanDeletes
	known  [][]byte
	writes []chain.Write
	// tied has the ends of the present key's ties.
	tied   []chain.Write
	begun  bool
	older  *bool // hasSpanDeletes, once it is known
	doubts doubts
	// totals is set if the planner wants a summary.
	totals *changes
	// countsOnly says that it wants to know only which transactions wrote, and not what builds on what.
	countsOnly bool
	// times are the query's SliceTimes.
	times    []int64
	checksum chain.Checksum
}

func (p *page) chains(q *pb.ChainsQuery) error {
	p.reader.BoundLargeValues()
	if err := p.reader.Readable(q.To); err != nil {
		if !q.Remains || !q.Tally || q.Rule.GetUndoes() != 0 {
			return err
		}
		p.result.Earliest = p.reader.Threshold()
	}
	if q.Tally && q.Rule.GetUndoes() != 0 {
		return p.switched(q)
	}
	c := &chainsPage{page: p, query: q, known: q.Known, countsOnly: q.Tally || !q.Rule.Selective()}
	if len(q.SliceTimes) > 0 {
		room, _ := spareTimes.Get().(*[]int64)
		defer spareTimes.Put(room)
		var ok bool
		if *room, ok = chain.UnpackTimes((*room)[:0], q.SliceTimes); !ok {
			return pb.Errorf(pb.Code_INVALID, "the times of the slice are malformed")
		}
		c.times = *room
	}
	p.result.Census = new(pb.Census)
	defer c.finish()
	if q.SpanDeletes {
		return c.countPieces()
	}
	if c.skipKnown(p.request.Spans[0].Start); q.Summary {
		c.totals = p.newChanges(true)
	}
	if q.Locate {
		return p.withPieces(q, func(d mvcc.SpanDelete) bool { d.Assign(q.To, q.Rule); return d.Writes[0].Counted }, func() error { return c.walk(nil) })
	}
	if !q.Rule.Selective() || c.expired() {
		return c.walk(nil)
	}
	return c.walkWithSpanDeletes()
}

// expired reports whether the page tells only of the writes that remain.
func (c *chainsPage) expired() bool { return c.result.Earliest != 0 }

// finish leaves the page of a range that has nothing to say empty.
func (c *chainsPage) finish() {
	if c.totals != nil {
		c.totals.finish()
	}
	if c.result.Census.Checksum = c.checksum.Pack(); c.result.Census.SizeVT() == 0 {
		c.result.Census = nil
	} else if !c.countsOnly && c.query.Rule.Undoes == 0 {
		c.result.Trends = anyMayBeCounters(nil)
	}
	if c.result.Summary.SizeVT() == 0 {
		c.result.Summary = nil
	}
}

func (c *chainsPage) skipKnown(key []byte) {
	for len(c.known) > 0 && bytes.Compare(c.known[0], key) < 0 {
		c.known = c.known[1:]
	}
}

// only returns what tells the keys that the rewind concerns from the others, unless the planner needs those too.
func (c *chainsPage) only() []mvcc.Selection {
	q := c.query
	switch {
	case !q.Rule.Selective():
	case q.Skip > 0 || len(c.known) > 0 && keys.Contains(keys.Hull(c.request.Spans), c.known[0]): // it must miss no write of a chain that it continues
	case q.Rule.Undoes != 0 && (q.Since != 0 || c.passes != nil && c.passes.returning): // a span delete that comes back rests on every key in its span
	case q.Tally:
		return []mvcc.Selection{mvcc.SwitchedBy(q.Rule, max(q.To, q.Since), c.request.At)}
	default:
		return []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, c.request.At)}
	}
	return nil
}

// walk visits the keys written since the planner last read, and within erased all those written since To.
func (c *chainsPage) walk(erased []*pb.Span) (err error) {
	if done, err := c.countByTime(); done || err != nil {
		return err
	}
	q, only := c.query, c.only()
	if c.sliced() {
		return c.each(mvcc.Walk{After: max(q.To, q.Since, c.slice().After), Only: append(only, c.slice())}, c.visit)
	}
	if q.Since == 0 || len(erased) == 0 {
		w := mvcc.Walk{After: max(q.To, q.Since), Only: only, Chains: q.Since == 0 && !c.countsOnly}
		w.FewBases = q.Rule.GetUndoes() != 0 && c.sparesBases()
		if w.Chains && q.MayCut && q.Skip == 0 && c.end == nil {
			if cut, err := c.cut(w); cut || err != nil {
				return err
			}
		}
		// Every key written since may hold some of an undo's writes, and only its whole chain can tell.
		if w.FewBases && q.Since > q.To && len(only) == 0 {
			w.ChainsAfter = q.To
		}
		if c.takesNewRecords() {
			return c.each(w, c.visitNewRecord)
		}
		return c.each(w, c.visit)
	}
	erased = keys.Normalize(erased)
	spans := c.spans()
	stretches := slices.Concat(erased, keys.Subtract([]*pb.Span{keys.Hull(c.request.Spans)}, erased))
	slices.SortFunc(stretches, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	var resume []byte
	for _, stretch := range stretches {
		w := mvcc.Walk{Spans: keys.Clip(spans, stretch), After: q.Since, UpTo: c.request.At, Only: only, Budget: c.Work, Awaited: true}
		if keys.Has(erased, stretch.Start) {
			w.After = q.To
		}
		if resume, err = c.reader.Each(w, c.visit); resume != nil || err != nil {
			break
		}
	}
	c.endAt(resume)
	return err
}

// cut reports whether it has left the page empty, and said how to share the walk among several cores.
func (c *chainsPage) cut(w mvcc.Walk) (_ bool, err error) {
	w.Spans, w.UpTo, w.Budget = c.request.Spans, c.request.At, max(c.Work, 1)
	if c.result.Cuts, err = c.reader.Cuts(w); len(c.result.Cuts) > 0 {
		c.result.More, c.result.Resume = true, w.Spans[0].Start
	}
	return c.result.More, err
}

func (c *chainsPage) visit(cursor *mvcc.Cursor) bool {
	if c.begun && c.filled() {
		return false
	}
	q := c.query
	shown := !keys.Has(c.Erased, cursor.Key())
	if c.begun = true; c.totals != nil {
		c.totals.prior.takeAsOf(cursor, c.request.At)
	}
	form, writes := c.read(cursor)
	if form&chain.Stale != 0 {
		c.pack(chain.Stale, &chain.Chain{})
		return true
	}
	if c.doubts.meet(writes) {
		return false
	} else if q.Rule.GetSuspects() != nil && form == 0 && !writes.Concerns(q.Rule) {
		cursor.Miss()
		return true
	}
	// One key's writes may fill several pages. The first of those must have its census.
	mostWrites, omitted := max(c.Bytes, c.LongChain+1), c.result.Census.Omitted
	if omitted && len(writes.Writes) > mostWrites {
		return false
	}
	resumed := q.Skip > 0 && bytes.Equal(cursor.Key(), c.request.Spans[0].Start)
	if c.totals != nil && !resumed {
		if chain.Guess(writes.Writes); shown {
			c.totals.summarize(cursor, writes, q, 1)
		}
	}
	long := len(writes.Writes) > c.LongChain && !c.countsOnly && !c.sliced()
	if c.gather(writes, form); long {
		form |= chain.Long
	}
	if form == 0 && !slices.ContainsFunc(c.writes, func(w chain.Write) bool { return w.HasTxn() }) {
		cursor.Miss()
		return true
	}
	if !resumed && len(c.tied) == 0 && c.fold(cursor, form, writes.Base, mostWrites) {
		return true
	}
	skip, end := 0, len(c.writes)
	if resumed {
		skip, form = c.sent(), form|chain.Continued
	}
	if !omitted {
		for end = min(end, skip+mostWrites); q.Abridged && end < len(c.writes) && c.writes[end].At == c.writes[end-1].At; {
			end++
		}
	}
	if end < len(c.writes) || skip > 0 {
		form |= chain.Long
	}
	part := &chain.Chain{Key: cursor.Key(), Base: writes.Base, Writes: c.writes[skip:end]}
	// A write that has been switched twice may be made an exception by a search for later rewinds.
	dormant := q.SkipsDormant && len(writes.Switches) <= 1 && chain.Dormant(part.Base, part.Writes, q.Rule)
	if !q.Locate && !q.OpenAdds {
		c.countRead(cursor, part.Writes)
	}
	switch {
	case q.OpenAdds:
		c.result.Chains = appendOpenAdds(c.result.Chains, part.Key, part.Writes, q.To)
		c.size = len(c.result.Chains)
	case c.countsOnly && !q.Locate, c.sliced():
	case q.Locate || form != 0 || len(c.tied) > 0 || !dormant && !chain.Inert(part.Base, part.Writes, q.To):
		c.pack(form, part)
		c.packTies(part.Key, part.Writes)
	case q.Since != 0 && len(part.Writes) > 1: // the planner may have kept what it was before
		c.pack(0, &chain.Chain{Key: part.Key})
	}
	if end == len(c.writes) && cursor.FromIndex() {
		c.omitIfLarge(c.result.Census)
	}
	// Another replica may have more remains of the key, so going on there could count a write twice.
	if end == len(c.writes) || c.expired() {
		return true
	}
	if c.result.Count = uint64(end); q.Abridged {
		c.result.Count = uint64(c.writes[end].At - 1)
	}
	return false
}

// sent returns how many of the writes that have been gathered were in earlier pages.
func (c *chainsPage) sent() int {
	if q := c.query; q.Abridged {
		return (&chain.Chain{Writes: c.writes}).After(int64(q.Skip))
	}
	return int(min(c.query.Skip, uint64(len(c.writes))))
}

// read returns as much of the present key's chain as the planner needs, with roles.
func (c *chainsPage) read(cursor *mvcc.Cursor) (form chain.Form, writes *chain.Chain) {
	q, at := c.query, c.request.At
	c.skipKnown(cursor.Key())
	spares := c.sparesBases()
	if found := cursor.Peek(); spares && found != nil && len(found.Writes) <= c.LongChain {
		if found.Assign(q.To, q.Rule); isBaseless(found) {
			cursor.ForgoBase()
		}
	}
	switch {
	case q.Tally && q.Rule.GetDependents() == pb.Rule_UNDO && q.Rule.Suspects == nil:
		writes = cursor.Since(max(q.To, q.Since), at, nil)
	case q.Tally:
		writes = cursor.SinceOrSuspect(max(q.To, q.Since), at, q.Rule.GetFilter(), q.Rule.GetSuspects())
	case len(c.known) > 0 && bytes.Equal(c.known[0], cursor.Key()):
		form, writes = chain.Long|chain.Continued, cursor.Since(q.Since, at, nil)
	case q.Abridged:
		writes = cursor.Abridged(q.To, at, mvcc.ConcernOf(q.To, q.Rule), mvcc.Need{After: int64(q.Skip)}, everyFix)
	default:
		writes = cursor.Chain(q.To, at)
	}
	rewound := q.Since != 0 && writes.LastSwitch() > q.Since && !q.Tally
	if form != 0 && (rewound || q.Ties && mayReverse(cursor, writes.Writes)) {
		return chain.Stale, nil
	}
	// A span delete that an undo brings back rests on every key in its span.
	if writes.Assign(q.To, q.Rule); rewound && (writes.Concerns(q.Rule) || q.Rule.GetUndoes() != 0 && c.hasSpanDeletes()) {
		return chain.Stale, nil
	}
	if spares && len(writes.Writes) <= c.LongChain && isBaseless(writes) { // so that the page is the same however it was read
		writes.Base = chain.Value{From: writes.Base.From}
	}
	return form, c.hold(cursor, writes)
}

// hold follows Assign, and finds the exceptions that come of other jobs. The chain that it returns takes the given one's place.
func (c *chainsPage) hold(cursor *mvcc.Cursor, writes *chain.Chain) *chain.Chain {
	q := c.query
	writes.Overrule(q.Rule)
	writes.Heed(q.Rulings)
	var ties []chain.Tie
	if q.Ties && !c.countsOnly && !c.sliced() {
		writes, ties = c.tieAdds(cursor, writes)
	}
	c.tied = tiedWrites(writes, ties)
	return writes
}

var errFound = errors.New("there is one")

// hasSpanDeletes reports whether the page's spans may have any that the rewind concerns, however old.
func (c *chainsPage) hasSpanDeletes() bool {
	if c.older == nil {
		err := c.reader.VisitSpanDeletes(c.request.Spans, c.query.To, c.request.At, nil, func(mvcc.SpanDelete) error { return errFound })
		c.older = new(err != nil) // the next plan meets any other error
	}
	return *c.older
}

// gather sets c.writes to those of a chain that have a say, and the span deletes that build on them. It reuses the chain's memory.
func (c *chainsPage) gather(writes *chain.Chain, form chain.Form) {
	q := c.query
	c.passes.enter(writes)
	kept := 0
	for i := range writes.Writes {
		w := &writes.Writes[i]
		if c.narrow(w); w.Role != chain.StaysOff || w.Moved || w.Counted {
			if kept < i {
				writes.Writes[kept] = *w
			}
			kept++
		}
	}
	c.writes = writes.Writes[:kept]
	var since int64
	if form&chain.Continued != 0 {
		since = q.Since
	}
	if !c.countsOnly && !c.sliced() && !q.Locate {
		c.writes = c.passes.buildingOn(writes.Key, c.writes, since)
	}
}

func (c *chainsPage) pack(form chain.Form, writes *chain.Chain) {
	c.size -= len(c.result.Chains)
	c.result.Chains = chain.Append(c.result.Chains, form, writes.Key, writes.Base, writes.Writes, c.query.To)
	c.size += len(c.result.Chains)
}
