package query

import (
	"bytes"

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
}

func (p *page) plan(q *pb.PlanQuery) error {
	switch {
	case q.GetWrites() != nil:
		return p.writes(q)
	case q.GetFormat1() != pb.PlanQuery_NONE:
		return p.format1(q)
	case q.GetRule().Selective():
		return p.repair(q)
	}
	pl := planner{page: p, out: p.newChanges(q.GetSummary()), query: q, to: max(q.GetTo(), 0), onlyTag: q.GetOnlyTag()}
	defer pl.out.finish()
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
	var change *pb.Change
	if pl.out.wantsChange() {
		change = &pb.Change{Key: bytes.Clone(c.Key()), Before: c.Copy(v), Rewound: true}
	}
	summary := pl.query.GetSummary()
	listing := pl.query.GetDiscarded() && !summary
	if !summary && !listing && pl.onlyTag == "" {
		v = c.AsOf(pl.to)
	}
	stacked := false
	for listed := 0; pl.discards(c, v); v = c.Before(v) {
		if summary {
			s := c.Load(v)
			pl.out.written(s.Tag, v.At).Discarded++
			stacked = stacked || s.RewoundTo != 0
		} else if listing {
			listed = pl.out.listDiscarded(change, c, v, listed)
		}
	}
	pl.out.count(newest.Tag, newestAt, newest.Exists, c.Load(v).Exists)
	if change != nil {
		change.After = c.Copy(v)
		pl.out.add(change)
	}
	if stacked && pl.onlyTag == "" {
		writes := c.Chain(pl.to, newestAt)
		writes.Assign(pl.to, nil)
		for _, w := range writes.Writes {
			if w.Role == chain.Returns {
				pl.out.summary.BroughtBack++
			}
		}
	}
	return true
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
