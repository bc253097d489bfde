package query

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// keyPages is how many pages' worth of one key's writes a page lists.
const keyPages = 4

// writes lists what some transactions wrote, and what a selective rewind does with each write. If one key has too many, it
// lists the oldest, and says from when on the list is not whole.
func (p *page) writes(q *pb.PlanQuery) error {
	wanted, exceptions := q.Writes, chain.ExceptionsOf(q.Exceptions)
	isWanted := func(w chain.Write) bool {
		return wanted.First <= w.At && w.At <= wanted.Last && chain.Listed(wanted.Transactions, w.Txn&^chain.Returning)
	}
	if err := p.reader.Readable(q.To); err != nil {
		return err
	}
	limits := p.reader.SpanLimits(p.Bytes)
	passes, err := p.spanDeletes(q.To, q, nil, limits)
	crowded := passes.next != 0 && err == nil
	if crowded { // the others are only causes
		passes, err = p.spanDeletes(q.To, q, func(d mvcc.SpanDelete) bool { return isWanted(d.Writes[0]) }, limits)
		p.result.FirstWrite = passes.next
	}
	if err != nil {
		return err
	}
	// barred has the span deletes that stay off for what lies beneath, and why, once that is known.
	barred := map[uint64]*spanCause{}
	for _, d := range passes.all {
		if wanted.Left {
			continue
		}
		d.Decide(q.Rule, exceptions)
		if w := d.Writes[0]; isWanted(w) && w.Role == chain.Returns && w.On == w.Flips {
			barred[w.Txn] = nil
		}
	}
	passes.matters = func(w *chain.Write) bool {
		cause, isBarred := barred[w.Txn]
		return covers(w) || isBarred && cause == nil
	}
	// The keys to visit are those written in the transactions' own time. That of an undo's may have left the window,
	// and what bars a span delete may be in any key.
	walk := mvcc.Walk{Spans: p.spans(), After: wanted.First - 1, UpTo: min(wanted.Last, p.request.At), SeesLater: true, Budget: p.Work}
	if walk.After < q.To || len(barred) > 0 {
		walk.After, walk.UpTo = q.To, p.request.At
	}
	unswitched := sync.OnceValue(func() bool { return wanted.First > q.To && p.reader.NoRewind(p.request.Spans, q.To, p.request.At) })
	if len(q.Times) > 0 && len(barred) == 0 {
		walk.Only = []mvcc.Selection{mvcc.WrittenAt(q.Times)}
	}
	needs := []mvcc.Need{mvcc.ConcernOf(q.To, q.Rule), everyFix, {After: wanted.First - 1, UpTo: wanted.Last, Only: func(w *chain.Write) bool { return isWanted(*w) }}}
	var unexplained []*pb.ListedWrite
	resume, err := p.reader.Each(walk, func(c *mvcc.Cursor) bool {
		if p.size >= p.Bytes {
			return false
		}
		var writes *chain.Chain
		if (wanted.Left || chain.Listed(wanted.Marked, chain.OnlyAdded(c.Key()))) && len(barred) == 0 && unswitched() {
			writes = c.Since(wanted.First-1, min(wanted.Last, p.request.At), nil) // no other write says anything of these
		} else {
			writes = c.Abridged(q.To, p.request.At, needs...)
		}
		if len(barred) == 0 && !slices.ContainsFunc(writes.Writes, isWanted) {
			return true
		}
		var ties []chain.Tie
		if writes.Assign(q.To, q.Rule); !wanted.Left {
			writes.Decide(q.Rule, exceptions)
			writes.Overrule(q.Rule)
			if writes.Heed(q.Rulings); q.Ties {
				writes, ties = p.tieAdds(c, writes)
			}
		}
		tiedTo := causesByTies(writes, ties)
		all, began := passes.covering(writes), p.size
		if len(barred) > 0 {
			passes.explain(writes, barred)
		}
		for i, cause := range causes(c.Key(), all, wanted.Marked) {
			if w := all[i]; w.Kind != chain.Pass && isWanted(w) {
				if p.size-began >= keyPages*p.Bytes {
					p.result.FirstWrite = rows.Earlier(p.result.FirstWrite, w.At)
					break
				}
				version := c.Load(c.AsOf(w.At)).Version(w.At)
				if version.Value = bytes.Clone(version.Value); w.Kind == chain.Add {
					version.Amount = w.Number
				}
				listed := p.list(w, c.Key(), version)
				if cause = cmp.Or(cause, tiedTo[w.Txn]); cause != nil && !wanted.Left {
					listed.Cause = versionOf(*cause)
				} else if r := writes.RulingOn(w, q.Rulings); r != nil && !wanted.Left {
					listed.Cause = versionOfRuling(r)
				} else if undone := q.Rule.GetUndoes(); undone != 0 && w.Moved && writes.LastSwitchOf(w) > undone {
					later := c.AsOf(writes.LastSwitchOf(w))
					listed.Cause = c.Load(later).Version(later.At)
					listed.Cause.Value = nil
				} else if crowded && !wanted.Left && w.Role.Open() && listed.On == (w.Role == chain.Leaves) {
					unexplained = append(unexplained, listed)
				}
			}
		}
		return true
	})
	p.endAt(resume)
	p.listSpans(slices.DeleteFunc(passes.all, func(d mvcc.SpanDelete) bool { return !isWanted(d.Writes[0]) }), barred)
	if err != nil || len(unexplained) == 0 {
		return err
	}
	return p.findCovers(q, unexplained)
}

// findCovers gives some exceptions' writes, which are in key order, a span delete that covers each as its cause. It holds none of those.
func (p *page) findCovers(q *pb.PlanQuery, writes []*pb.ListedWrite) error {
	exceptions := chain.ExceptionsOf(q.Exceptions)
	return p.reader.VisitSpanDeletes(p.spans(), q.To, p.request.At, nil, func(d mvcc.SpanDelete) error {
		d.Assign(q.To, q.Rule)
		if d.Decide(q.Rule, exceptions); !covers(&d.Writes[0]) {
			return nil
		}
		first := sort.Search(len(writes), func(i int) bool { return bytes.Compare(writes[i].Key, d.Hull.Start) >= 0 })
		end := sort.Search(len(writes), func(i int) bool { return endsBy(&d, writes[i].Key) })
		rest := slices.DeleteFunc(writes[first:end], func(w *pb.ListedWrite) bool {
			if w.Version.At < d.Writes[0].At && d.Has(w.Key) {
				w.Cause = versionOf(d.Writes[0])
			}
			return w.Cause != nil
		})
		writes = slices.Delete(writes, first+len(rest), end)
		return nil
	})
}

// listSpans lists some span deletes, as far as the page's pass went. If they have too many pieces, it lists the oldest.
func (p *page) listSpans(all []mvcc.SpanDelete, barred map[uint64]*spanCause) {
	slices.SortStableFunc(all, func(a, b mvcc.SpanDelete) int { return cmp.Compare(a.Writes[0].At, b.Writes[0].At) })
	began := p.size
	for _, d := range all {
		w := d.Writes[0]
		if p.size-began >= keyPages*p.Bytes && w.At > all[0].Writes[0].At {
			p.result.FirstWrite = rows.Earlier(p.result.FirstWrite, w.At)
			return
		}
		for _, span := range d.Spans(&pb.Span{End: p.result.Resume}) {
			listed := p.list(w, span.Start, versionOf(w))
			listed.Span, listed.End = true, span.End
			if cause := barred[w.Txn]; cause != nil && keys.Contains(span, cause.key) {
				listed.Cause = cause.write
			}
		}
	}
}

// spanCause is a write to a key that a span delete found absent, and which is not as the span delete found it.
type spanCause struct {
	key   []byte
	write *pb.Version
}

// explain gives a cause to those of some span deletes that lack one, and passed over a write of the present key that has moved.
func (s *spanDeletes) explain(c *chain.Chain, barred map[uint64]*spanCause) {
	i := slices.IndexFunc(c.Writes, func(w chain.Write) bool { return hasMoved(&w) })
	if i < 0 {
		return
	}
	s.between(c.Key, c.Writes[i].At, nil, func(pass chain.Write) bool {
		if cause, wanted := barred[pass.Txn]; wanted && cause == nil && pass.Role == chain.Returns {
			barred[pass.Txn] = &spanCause{bytes.Clone(c.Key), versionOf(c.Writes[i])}
		}
		return true
	})
}

// hasMoved reports whether a decided write ends otherwise than the writes that return above it need.
func hasMoved(w *chain.Write) bool {
	return w.Kind != chain.Pass && (w.Moved || w.Role.Open() && w.On != w.Flips == (w.Role == chain.Leaves))
}

func (p *page) list(w chain.Write, key []byte, v *pb.Version) *pb.ListedWrite {
	listed := &pb.ListedWrite{Transaction: w.Txn &^ chain.Returning, Key: bytes.Clone(key), Version: v, Count: uint64(max(w.Count, 0)), On: w.On != w.Flips}
	p.result.Writes = append(p.result.Writes, listed)
	p.result.Count++
	p.size += itemBytes + len(key) + versionBytes(v)
	return listed
}

// versionOf describes a write, without its value.
func versionOf(w chain.Write) *pb.Version {
	return &pb.Version{At: w.At, Tag: w.By.Tag, User: w.By.User, Exists: w.Kind != chain.Absent && w.Kind != chain.Pass, Added: w.Kind == chain.Add}
}

// versionOfRuling describes a rewind or a restore as the write that it would have made.
func versionOfRuling(r *pb.Ruling) *pb.Version {
	if r.Restore {
		return &pb.Version{At: r.At, Tag: pb.FixTag(r.Job), User: r.User}
	}
	return &pb.Version{At: r.At, Tag: pb.RewindTag(r.Job), User: r.User}
}

// causes returns, for each write of a decided chain, another that makes its transaction an exception, or nil.
// That is a put or delete above it that is on, or else, for a put or delete, a write beneath that has moved.
// An add that the planner has marked counts as a put.
//
// The chain may have been decided with only some of the exceptions, so it names no write that would be otherwise if it were one.
func causes(key []byte, writes []chain.Write, marked []byte) []*chain.Write {
	builds := func(w *chain.Write, towards chain.Role) bool {
		return w.Kind != chain.Add || len(marked) > 0 && chain.Listed(marked, chain.Mark(key, w.At, towards))
	}
	found := make([]*chain.Write, len(writes))
	var moved *chain.Write
	for i := range writes {
		w := &writes[i]
		rests := w.Role == chain.Returns && builds(w, chain.Returns)
		if rests {
			found[i] = moved
		}
		// One that rests on a write which has moved is an exception, whether or not the page has been told so.
		if rests && moved != nil && w.Kind != chain.Pass || hasMoved(w) && (moved == nil || w.Kind != chain.Add || w.Moved) {
			moved = w
		}
	}
	var builders [chain.Returns + 1]*chain.Write // by the role that they build on
	for i := len(writes) - 1; i >= 0; i-- {
		w := &writes[i]
		on := w.On != w.Flips
		if builder := builders[w.Role]; builder != nil && on == (w.Role == chain.Leaves) {
			found[i] = builder
		}
		for _, role := range [...]chain.Role{chain.Leaves, chain.Returns} {
			if on && w.Role != chain.Returns && builds(w, role) {
				builders[role] = w
			}
		}
	}
	return found
}
