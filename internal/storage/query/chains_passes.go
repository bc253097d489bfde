package query

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A planner needs two things of a span delete: to count it, and to know which writes it builds on. Counting needs no memory, so
// a page counts them all. What one builds on does not depend on any other. So if a page cannot hold them all, it shows that for
// the oldest, and the planner asks for the rest with ChainsQuery.span_deletes_from.

// mostInOnePiece bounds what a page must hold whole, so that it fits in a message: its census of span deletes, and a chain.Passing.
const mostInOnePiece = 1_500_000

var errTooManyInOnePiece = pb.Errorf(pb.Code_LIMIT, "the rewind would decide over %d span deletes or writes of one key, beneath more span deletes than a node can hold: "+
	"go back less far, take them back in parts with --until, or use a rewind without a filter", mostInOnePiece)

// walkWithSpanDeletes is walk for a selective rewind.
func (c *chainsPage) walkWithSpanDeletes() (err error) {
	// The planner already has all that earlier span deletes build on, and the reading inside the fence must not follow their number.
	q, at := c.query, c.request.At
	after, limits := max(q.To, q.Since, q.SliceAfter), c.spanLimits(q)
	buildsNothing := c.countsOnly || c.sliced()
	if buildsNothing {
		limits = c.reader.SpanLimits(c.Bytes)
	}
	if c.passes, err = c.spanDeletes(after, q, nil, limits); err != nil {
		return err
	}
	if c.doubts = doubtsOf(c.passes.all, q, at); c.doubts.refusal != nil {
		return c.doubts.refusal
	}
	// A new span delete builds on keys that it does not write.
	var erased []*pb.Span
	for _, d := range c.passes.all {
		if w := &d.Writes[0]; !q.Tally && w.At > q.Since && w.Role != chain.StaysOff {
			erased = append(erased, d.Hull)
		}
	}
	if c.passes.gatherTrims(c.LongChain, c.tie); !buildsNothing {
		c.result.FirstWrite = c.passes.next
	}
	if q.SpanDeletesFrom != 0 {
		err = c.walkBeneath()
	} else {
		err = c.walk(erased)
	}
	if err == nil {
		err = c.doubts.refusal
	}
	if err != nil || q.SpanDeletesFrom != 0 || len(c.result.Cuts) > 0 {
		return err
	}
	return c.countSpanDeletes(after) // last, since they could fill the page and leave it room for only one key
}

// countSpanDeletes counts those after a timestamp, as far as the page's walk has gone.
// Those that are off or left count too, so that a listing knows where to ask for them.
func (c *chainsPage) countSpanDeletes(after int64) error {
	q, counted, stale := c.query, 0, false
	count := func(d mvcc.SpanDelete) error {
		w := &d.Writes[0]
		if stale = stale || !q.Tally && q.Since != 0 && d.LastSwitch() > q.Since; w.At <= q.Since || !w.Counted || !c.inSlice(w.At) || !c.covered(d.Hull.Start) {
			return nil
		} else if counted++; counted > mostInOnePiece {
			return errTooManyInOnePiece
		}
		if q.Tally {
			w.Role = chain.StaysOff
		}
		if w.SpanSum != 0 {
			w.Number = int64(d.Sum(&pb.Span{End: c.result.Resume}))
		}
		if c.count(d.Writes); !c.sliced() {
			c.overrule(d)
		}
		return nil
	}
	for _, d := range c.passes.all {
		if err := count(d); err != nil {
			return err
		}
	}
	err := c.reader.VisitSpanDeletesFrom(c.spans(), after, c.request.At, c.passes.next, func(d mvcc.SpanDelete) error {
		d.Assign(q.To, q.Rule)
		return count(d)
	})
	if stale {
		c.pack(chain.Stale, &chain.Chain{})
	}
	return err
}

// overrule tells the planner of a span delete that a later rewind has overruled, or may have. It may be in no key's chain.
func (c *chainsPage) overrule(d mvcc.SpanDelete) {
	q := c.query
	if d.Overrule(q.Rule); d.Writes[0].Overruled() {
		c.pack(0, &chain.Chain{Writes: d.Writes})
	} else if w := d.Writes[0]; q.Dates && w.Role.Open() && d.Undated(q.Rule) {
		w.Moved = true
		u := &pb.Undated{Chain: chain.Append(nil, 0, nil, chain.Value{}, []chain.Write{w}, q.To)}
		for _, s := range d.Switches {
			u.Switched = append(u.Switched, s.At)
		}
		c.result.Undated, c.size = append(c.result.Undated, u), c.size+u.SizeVT()
	}
}

// walkBeneath packs, as chain.Passing, the chains that the page's span deletes build on.
func (c *chainsPage) walkBeneath() error {
	q, at := c.query, c.request.At
	var hulls []*pb.Span
	for _, d := range c.passes.all {
		hulls = append(hulls, d.Hull)
	}
	walk := mvcc.Walk{Spans: keys.Common(c.spans(), keys.Normalize(hulls)), After: q.To, UpTo: at, Budget: c.Work, Awaited: true}
	if len(walk.Spans) == 0 {
		c.endAt(nil)
		return nil
	} else if !c.passes.returning { // one that comes back rests on every key in its span
		walk.Only = []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, at)}
	}
	tooLong := false
	resume, err := c.reader.Each(walk, func(cursor *mvcc.Cursor) bool {
		if c.size > 0 && c.filled() {
			return false
		}
		writes := cursor.Abridged(q.To, at, mvcc.ConcernOf(q.To, q.Rule), everyFix)
		writes.Assign(q.To, q.Rule)
		if writes = c.hold(cursor, writes); c.doubts.meet(writes) {
			return false
		}
		if c.gather(writes, 0); slices.ContainsFunc(c.writes, func(w chain.Write) bool { return w.Kind == chain.Pass }) {
			if tooLong = len(c.writes) > mostInOnePiece; !tooLong {
				c.pack(chain.Passing, &chain.Chain{Key: cursor.Key(), Base: writes.Base, Writes: c.writes})
			}
		}
		return !tooLong
	})
	if c.endAt(resume); tooLong {
		return errTooManyInOnePiece
	}
	return err
}
