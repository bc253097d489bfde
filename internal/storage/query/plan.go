package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// planner finds what a plain rewind, or one of disk format 1, would do to each key.
type planner struct {
	*page
	out     *changes
	query   *pb.PlanQuery
	to      int64
	onlyTag string
	// uncounted says that the present key's writes are not wanted in the summary.
	uncounted bool
}

func (p *page) plan(q *pb.PlanQuery) error {
	p.reader.BoundLargeValues()
	switch {
	case q.GetRevival():
		return p.revival(q)
	case q.GetLoweredNumbers():
		return p.loweredNumbers(q)
	case q.GetCounters():
		p.result.Trends = anyMayBeCounters(p.request.Spans[0].Start)
		return nil
	case q.GetPremises() != nil:
		return p.premises(q)
	case q.GetWrites() != nil:
		return p.writes(q)
	case q.GetFormat1() != pb.PlanQuery_NONE:
		return p.format1(q)
	case q.GetRule().Selective():
		return p.repair(q)
	}
	pl := planner{page: p, out: p.newChanges(q.GetSummary()), query: q, to: max(q.GetTo(), 0), onlyTag: q.GetOnlyTag()}
	defer pl.out.finish()
	if q.GetEstimate() && q.Summary && pl.onlyTag == "" && !q.Committed && !q.Rule.GetListed() && p.request.Limit == 0 {
		if done, err := pl.out.estimate(pl.to, true, pl.sample); done || err != nil {
			return err
		}
	}
	return p.eachWritten(pl.to, func(c *mvcc.Cursor) bool {
		newest := c.Newest()
		if q.GetCommitted() { // only the rewind's own versions say which keys it listed
			if newest.At != p.request.At {
				return true
			}
			newest = c.Before(newest)
		}
		switch {
		case q.GetDoubtfulOnly():
			return true
		case !pl.discards(c, newest):
			return pl.conflict(c)
		case q.GetConflictsOnly():
			return true
		default:
			return pl.restore(c, newest)
		}
	})
}

// sample is restore for an estimate, which counts the writes of a key only if the index cannot.
func (pl *planner) sample(c *mvcc.Cursor, apart bool) {
	pl.uncounted = !apart
	pl.restore(c, c.Newest())
}

// discards reports whether the rewind would discard v, were it the key's newest version.
func (pl *planner) discards(c *mvcc.Cursor, v mvcc.Version) bool {
	return v.At > pl.to && (pl.onlyTag == "" || c.Load(v).Tag == pl.onlyTag)
}

// restore reports a key that the rewind gives a new version, even one equal to the old.
func (pl *planner) restore(c *mvcc.Cursor, v mvcc.Version) bool {
	if pl.full() {
		return false
	}
	newest, newestAt := *c.Load(v), v.At
	pl.out.prior.take(&newest)
	var change *pb.Change
	if pl.out.wantsChange() {
		change = &pb.Change{Key: bytes.Clone(c.Key()), Before: c.Copy(v), Rewound: true}
	}
	summary := pl.query.GetSummary()
	listing := pl.query.GetDiscarded() && !summary
	if (!summary || pl.uncounted) && !listing && pl.onlyTag == "" {
		v = c.AsOf(pl.to)
	}
	listed := 0
	discard := func(v mvcc.Version) {
		if summary {
			pl.out.written(c.Load(v).Tag, v.At).Discarded++
		} else if listing {
			listed = pl.out.listDiscarded(change, c, v, listed)
		}
	}
	for ; pl.discards(c, v); v = c.Before(v) {
		if pl.onlyTag == "" && c.Load(v).RewoundTo != 0 {
			pl.discardBeneath(c, v.At, discard)
			v = c.AsOf(pl.to)
			break
		}
		discard(v)
	}
	unchanged := pl.out.prior.equals(c.Load(v))
	if unchanged && pl.query.GetSkipUnchanged() {
		return true
	}
	pl.out.count(newest.Tag, newestAt, effect{newest.Exists, c.Load(v).Exists, unchanged})
	if change != nil {
		change.After, change.Unchanged = c.Copy(v), unchanged
		pl.out.add(change)
	}
	return true
}

// discardBeneath passes on, newest first, those of a key's writes beneath an earlier rewind that are in force and go.
// That rewind's version is no write, and what it took back is not discarded again.
func (pl *planner) discardBeneath(c *mvcc.Cursor, rewound int64, discard func(mvcc.Version)) {
	writes := c.Chain(pl.to, rewound)
	writes.Assign(pl.to, nil)
	for _, w := range slices.Backward(slices.Clone(writes.Writes)) { // reading a version may replay the key again
		if w.Role == chain.Goes {
			discard(c.AsOf(w.At))
		} else if w.Role == chain.Returns && pl.out.summary != nil {
			pl.out.summary.BroughtBack++
		}
	}
}

// conflict reports a key that the filter leaves alone, if the filter's tag wrote it earlier.
func (pl *planner) conflict(c *mvcc.Cursor) bool {
	newest := c.Newest()
	tag := c.Load(newest).Tag
	var first mvcc.Version
	for v := c.Before(newest); v.At > pl.to; v = c.Before(v) {
		if pl.discards(c, v) {
			first = v
		}
	}
	if first.At == 0 {
		return true
	}
	if pl.full() {
		return false
	}
	pl.out.countConflict(tag, newest.At)
	if pl.out.wantsChange() {
		undamaged := c.Before(first)
		pl.out.add(&pb.Change{Key: bytes.Clone(c.Key()), Conflict: true, Before: c.Copy(newest), After: c.Copy(undamaged), Undamaged: c.Copy(undamaged)})
	}
	return true
}
