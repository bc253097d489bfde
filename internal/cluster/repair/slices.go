package repair

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// A slice is counted for one of three reasons:
//
//	to sum it       once, as its round ends, unless its checksum is enough. That gives its totals, and the entries and whereabouts of its exceptions so far.
//	to look up      transactions that have become exceptions since. Only their timestamps are read, unless it is cached.
//	to hold it      if the plan must know of its other transactions. The new table replaces its totals and entries.
//
// Each time the ranges are read as of the round's timestamp, so the answers agree, and none waits for a fence. Only left keys
// can differ, by losing their history. The plan is then told, and holds every slice in which that may matter: see checkOthers.

// task is some neighbouring slices of a round, and the transactions that are wanted of them.
type task struct {
	slices []*slice
	wanted []transaction
	// onlyWanted is as in pb.CountSlice, and skipsLeft spares the left keys.
	onlyWanted, skipsLeft bool
	// cache has its one slice cached.
	cache bool
	// sources are those of the request.
	sources []*source
}

// request says how to count a task. It may be called from several tasks at once, after prepare.
func (p *Plan) request(t *task) *pb.CountSlice {
	first, last := t.slices[0], t.slices[len(t.slices)-1]
	req := &pb.CountSlice{To: p.To, Rule: p.outward.narrow(p.Rule), At: first.round.at, After: first.after, UpTo: last.upTo, Writes: first.writes, OnlyWanted: t.onlyWanted}
	req.Cache, req.CacheEntries = t.cache, t.cache && p.cuts
	for _, s := range t.slices {
		req.Given = append(req.Given, s.given...)
	}
	req.Wanted, req.WantedTimes = columns(t.wanted)
	for _, s := range t.sources {
		var spans []*pb.Span
		var cached []address
		for _, part := range s.parts {
			if t.reaches(part) {
				spans, cached = append(spans, part.span), append(cached, part.cached)
			}
		}
		source := &pb.CountSlice_Source{Spans: keys.Common(s.Spans, keys.Normalize(spans)), Tally: s.tally, Remains: s.remains, Cached: byNode(cached)}
		req.Sources = append(req.Sources, source)
	}
	return req
}

// columns returns the hashes and the timestamps of some transactions.
func columns(txns []transaction) (hashes []uint64, times []int64) {
	hashes, times = make([]uint64, len(txns)), make([]int64, len(txns))
	for i, t := range txns {
		hashes[i], times[i] = t.txn, t.at
	}
	return hashes, times
}

// prepare finds the sources that a task must read.
func (t *task) prepare() *task {
	for _, s := range t.slices[0].round.sources {
		if (!s.tally || !t.skipsLeft) && slices.ContainsFunc(s.parts, t.reaches) {
			t.sources = append(t.sources, s)
		}
	}
	return t
}

// reaches reports whether a part may have a write that the task counts.
func (t *task) reaches(part *part) bool {
	if t.onlyWanted {
		return part.when.meets(t.wanted[0].at-1, t.wanted[len(t.wanted)-1].at)
	}
	return part.when.meets(t.slices[0].after, t.slices[len(t.slices)-1].upTo)
}

// whereabouts are the parts in which some wanted transactions wrote, in the spans and in the left keys.
type whereabouts struct {
	parts, leftParts []*part
	// bySpan finds those of each kind, since every slice reports the same ranges.
	bySpan map[place]*part
	// prints is the list that they share, and bytes their own size.
	prints *spill.List[uint32]
	bytes  int64
}

type place struct {
	start, end string
	left       bool
}

func (w *whereabouts) add(t *task, finds []*pb.SliceCount_Find) error {
	given := t.slices[0].round.given
	if w.bySpan == nil {
		w.bySpan = map[place]*part{}
	}
	for _, find := range finds {
		var span *pb.Span
		var from *source
		switch {
		case find.Span != nil && int(find.Source) < len(t.sources):
			span, from = find.Span, t.sources[find.Source]
		case find.Span == nil && int(find.Part) < len(given):
			span, from = given[find.Part].span, given[find.Part].source
		default:
			return errMalformedCensus
		}
		where := place{string(span.Start), string(span.End), from.tally}
		found := w.bySpan[where]
		if found == nil {
			found, w.bytes = &part{span: span.CloneVT()}, w.bytes+partBytes
			if w.bySpan[where] = found; where.left {
				w.leftParts = append(w.leftParts, found)
			} else {
				w.parts = append(w.parts, found)
			}
		}
		w.bytes += found.prints.add(w.prints, find.Prints)
	}
	return nil
}

// runTasks has some tasks of one round counted. take is given their counts, one at a time.
func (p *Plan) runTasks(ctx context.Context, tasks []*task, where *whereabouts, take func(*task, *pb.SliceCount)) error {
	meter := meterOf(ctx)
	meter.begin(pb.Progress_COUNTING, len(tasks))
	return p.env.countAll(ctx, len(tasks), helpersFor(tasks), func(i int) *pb.CountSlice { return p.request(tasks[i]) }, func(i int, count *pb.SliceCount) error {
		if meter.add(pb.Progress_COUNTING, 1, 0); count.LeftGone {
			p.leftGone.Store(true)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if take(tasks[i], count); tasks[i].cache {
			tasks[i].slices[0].cached = address{count.Node, count.Cached}
		}
		return where.add(tasks[i], count.Finds)
	})
}

// helpersFor returns the nodes that are to share some tasks. A few look-ups are not worth a helper's connections to every node.
func helpersFor(tasks []*task) []uint32 {
	if len(tasks) <= ownSlices && !slices.ContainsFunc(tasks, func(t *task) bool { return !t.onlyWanted }) {
		return nil
	}
	return tasks[0].slices[0].round.helpers
}

// keep adds some whereabouts to the plan's parts.
func (p *Plan) keep(ctx context.Context, where *whereabouts) error {
	p.located += where.bytes
	p.parts, p.leftParts = append(p.parts, where.parts...), append(p.leftParts, where.leftParts...)
	return p.recharge(ctx)
}

// unnoted yields the transactions of those of some nodes that have not been noted, in commit order, and takes them to be noted now.
func (p *Plan) unnoted(nodes bitset) iter.Seq[transaction] {
	p.noted = append(p.noted, make(bitset, max(len(nodes)-len(p.noted), 0))...)
	return sorted(p, func(yield func(transaction) bool) {
		for n := range nodes.without(p.noted).all() {
			if p.noted.set(n, true); n != root && !yield(p.transactionOf(n)) {
				return
			}
		}
	}, inCommitOrder)
}

// cutAt divides transactions, which are in commit order, into those up to a timestamp and the rest.
func cutAt(txns []transaction, at int64) (upTo, after []transaction) {
	i, _ := slices.BinarySearchFunc(txns, at, func(t transaction, at int64) int {
		if t.at <= at {
			return -1
		}
		return 1
	})
	return txns[:i], txns[i:]
}

// sumSlices counts the slices of a round that has just ended.
func (p *Plan) sumSlices(ctx context.Context, r *round, cut []*slice) error {
	var earlier, wanted []transaction
	if fresh := p.firm.without(p.noted); fresh.count() <= uint64(p.env.batchLength()) { // or Solve looks them up, a batch at a time
		earlier, wanted = cutAt(slices.Collect(p.unnoted(fresh)), r.since)
	}
	tasks := make([]*task, len(cut))
	for i := range cut {
		tasks[i] = (&task{slices: cut[i : i+1], cache: r.caches}).prepare()
		tasks[i].wanted, wanted = cutAt(wanted, cut[i].upTo)
	}
	where := whereabouts{prints: &p.prints}
	err := p.runTasks(ctx, tasks, &where, func(t *task, count *pb.SliceCount) {
		s := t.slices[0]
		s.totals = totals{concerned: count.Concerned, returning: count.Returning, uncounted: periodFrom(count.Uncounted)}
		s.others = &others{count.Short, count.ShortLeaving, periodFrom(count.WhenShort), periodFrom(count.WhenShortLeaving)}
		for e := range unpackEntries(count.Entries) {
			if needs(p, e) {
				s.put(e)
			}
		}
	})
	if err == nil {
		err = p.keep(ctx, &where)
	}
	if err == nil {
		err = p.noteTransactions(ctx, slices.Values(earlier))
	}
	if err != nil || p.census.totals().uncounted.last == 0 {
		return err
	}
	return p.holdAll(ctx) // what disk format 1 did not record is made up for by searches
}

// note gives the plan the entries and the whereabouts of some nodes' transactions. Until then, nodesOf may not find them.
func (p *Plan) note(ctx context.Context, nodes bitset) error {
	return p.noteTransactions(ctx, p.unnoted(nodes))
}

func (p *Plan) noteTransactions(ctx context.Context, txns iter.Seq[transaction]) error {
	where, take := &whereabouts{prints: &p.prints}, func(e entry) { enter(p, e) }
	var batch []transaction
	for t := range txns {
		if batch = append(batch, t); len(batch) < p.env.batchLength() {
			continue
		} else if err := cmp.Or(tablesFailed(p), p.lookUp(ctx, batch, false, where, take)); err != nil {
			return err
		}
		batch = batch[:0]
	}
	if err := p.lookUp(ctx, batch, false, where, take); err != nil {
		return err
	}
	return p.keep(ctx, where)
}

// enter gives the census the entry of an exception that has been looked up, unless it has one.
func enter(p *Plan, e entry) {
	s := p.census.sliceAt(e.at)
	if s.others == nil || s.get(e.transaction).at != 0 {
		return
	}
	if s.others.short == 0 { // it was whole when the slice was summed, though the left keys may have been spared now
		e.missing = 0
	} else if e.short() {
		s.others.take(e)
	}
	if needs(p, e) {
		s.put(e)
	}
}

// needs reports whether a summed slice must have an exception's entry. Of a whole transaction, an undo asks only how much it cuts.
func needs(p *Plan, e entry) bool {
	return p.Rule.GetUndoes() == 0 || p.cuts || p.discards() || e.short() || e.flags&(isSummed|isUncounted) != 0
}

// lookUp finds those of some transactions, which are in commit order, of which the plan has not kept every fingerprint.
// Unless it is for a listing, it needs the left keys only to tell whether a transaction is whole. They may be down.
func (p *Plan) lookUp(ctx context.Context, txns []transaction, lists bool, where *whereabouts, take func(entry)) error {
	tasks, cached := p.lookUpTasks(txns, lists)
	lost, err := askCaches(ctx, p, cached, where, take)
	if err != nil {
		return err
	}
	for tasks = append(tasks, lost...); len(tasks) > 0; {
		n := 1
		for n < len(tasks) && tasks[n].slices[0].round == tasks[0].slices[0].round {
			n++
		}
		err := p.runTasks(ctx, tasks[:n], where, func(_ *task, count *pb.SliceCount) {
			for e := range unpackEntries(count.Entries) {
				take(e)
			}
		})
		if tasks = tasks[n:]; err != nil {
			return err
		}
	}
	return nil
}

// lookUpTasks puts together the slices that have few of some transactions. One that has many is read whole.
// One that is cached has a task like that which cached it.
func (p *Plan) lookUpTasks(txns []transaction, lists bool) (tasks, cached []*task) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(txns) > 0 {
		s := p.census.sliceAt(txns[0].at)
		var wanted []transaction
		if wanted, txns = cutAt(txns, s.upTo); s.round == nil {
			continue
		} else if s.cached.id != 0 {
			cached = append(cached, (&task{slices: []*slice{s}, wanted: wanted, cache: true}).prepare())
			continue
		}
		if n := len(tasks); n == 0 || tasks[n-1].slices[0].round != s.round || len(tasks[n-1].wanted)+len(wanted) > p.env.LookUps {
			tasks = append(tasks, &task{onlyWanted: len(wanted) <= p.env.LookUps, skipsLeft: !lists})
		}
		t := tasks[len(tasks)-1]
		t.slices, t.wanted = append(t.slices, s), append(t.wanted, wanted...)
		t.skipsLeft = t.skipsLeft && (s.others == nil || s.others.short == 0)
	}
	for _, t := range tasks {
		t.prepare()
	}
	return tasks, cached
}

func (p *Plan) holdAll(ctx context.Context) error {
	return p.hold(ctx, func(*slice) bool { return true })
}

// holdShort gives every short transaction an entry, in a slice that is held.
func (p *Plan) holdShort(ctx context.Context) error {
	return p.hold(ctx, func(s *slice) bool { return s.short > 0 || s.others.short > 0 })
}

// hold counts some of the summed slices again, on this node, and keeps all their entries. Many tasks may call it at once.
func (p *Plan) hold(ctx context.Context, wanted func(*slice) bool) error {
	_, err := sched.WithLock(ctx, p.holder, func() (none struct{}, _ error) {
		p.mu.Lock()
		summed := slices.DeleteFunc(slices.Clone(p.census.slices), func(s *slice) bool { return s.others == nil || !wanted(s) })
		p.mu.Unlock()
		return none, p.env.parallel(ctx, len(summed), ownSlices, func(ctx context.Context, i int) error {
			c, err := p.env.count(ctx, p.request((&task{slices: summed[i : i+1]}).prepare()))
			if err != nil {
				return err
			}
			if c.result.LeftGone {
				p.leftGone.Store(true)
			}
			if summed[i].round.summedWhole {
				c.table.concerned, c.table.returning = 0, 0
			}
			c.table.compact(p.tables)
			p.mu.Lock()
			summed[i].entries.Free()
			summed[i].table, summed[i].others = c.table, nil
			p.mu.Unlock()
			return p.recharge(ctx)
		})
	})
	return err
}
