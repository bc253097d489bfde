package query

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Each trim of a queue builds on every row that the earlier ones deleted. If the fate of the trims is open, a planner that was
// told so would get rows times trims. But a trim also builds on the earlier trims' own deletions:
//
//	row 1    put ── deleted by trim 1 ── trim 2 ── trim 3      row 1 need not name trim 3,
//	row 2    put ─────────── deleted by trim 2 ──── trim 3      since row 2 ties that to trim 2
//
// So once a key has been shown a trim whose deletion is the last write of some row, the later trims add nothing.

// trims are span deletes with one open role and one first key, in the order of time, each of which covers the one before.
type trims struct {
	all []*mvcc.SpanDelete
	// tied says of each that its deletion is the last write of a row. The rows from unseen on have yet to be looked at, unless it is nil.
	tied   []bool
	unseen []byte
}

// gatherTrims moves the long series of trims out of ahead. Only a planner may do so: a listing needs them all.
func (s *spanDeletes) gatherTrims(fewest int, tie func(*trims)) {
	if s.byKey || len(s.all) < fewest {
		return
	}
	var open [chain.Returns + 1]*trims
	var series []*trims
	for i := range s.all {
		d := &s.all[i]
		role := d.Writes[0].Role
		if !role.Open() || len(d.Spans(d.Hull)) != 1 {
			continue
		}
		if open[role] == nil || !open[role].goOnWith(d) {
			open[role] = &trims{unseen: append([]byte{}, d.Hull.Start...)}
			series = append(series, open[role])
		}
		open[role].all = append(open[role].all, d)
	}
	s.trimsAhead, s.tie = slices.DeleteFunc(series, func(t *trims) bool { return len(t.all) < fewest }), tie
	if len(s.trimsAhead) == 0 {
		return
	}
	gathered := map[*chain.Chain]bool{}
	for _, t := range s.trimsAhead {
		t.tied = make([]bool, len(t.all))
		for _, d := range t.all {
			gathered[d.Chain] = true
		}
	}
	s.ahead = slices.DeleteFunc(slices.Clone(s.all), func(d mvcc.SpanDelete) bool { return gathered[d.Chain] })
}

func (t *trims) last() *mvcc.SpanDelete { return t.all[len(t.all)-1] }

func (t *trims) goOnWith(d *mvcc.SpanDelete) bool {
	last := t.last()
	return bytes.Equal(last.Hull.Start, d.Hull.Start) && last.Writes[0].At < d.Writes[0].At &&
		(len(d.Hull.End) == 0 || len(last.Hull.End) > 0 && bytes.Compare(last.Hull.End, d.Hull.End) <= 0)
}

// reachTrims moves on to a key.
func (s *spanDeletes) reachTrims(key []byte) {
	for ; len(s.trimsAhead) > 0 && bytes.Compare(s.trimsAhead[0].last().Hull.Start, key) <= 0; s.trimsAhead = s.trimsAhead[1:] {
		s.trims = append(s.trims, s.trimsAhead[0])
	}
	s.trims = slices.DeleteFunc(s.trims, func(t *trims) bool { return endsBy(t.last(), key) })
}

// trimsBetween returns in order the trims of (after, upTo] that the present key must be shown.
func (s *spanDeletes) trimsBetween(key []byte, after, upTo int64) (shown []chain.Write) {
	for _, t := range s.trims {
		i := sort.Search(len(t.all), func(i int) bool { return t.all[i].Writes[0].At > after && !endsBy(t.all[i], key) })
		for ; i < len(t.all) && t.all[i].Writes[0].At <= upTo; i++ {
			w := t.all[i].Writes[0]
			if w.Counted = false; s.stoodFor(&w) {
				continue
			}
			for !t.tied[i] && t.unseen != nil && !endsBy(t.all[i], t.unseen) {
				s.tie(t)
			}
			if shown = append(shown, w); t.tied[i] {
				break
			}
		}
	}
	slices.SortStableFunc(shown, func(a, b chain.Write) int { return cmp.Compare(a.At, b.At) })
	return shown
}

// tie looks at some more rows of a series. They are in the page's spans, so the planner is sent their chains too.
func (c *chainsPage) tie(t *trims) {
	q, rest := c.query, &pb.Span{Start: t.unseen, End: t.last().Hull.End}
	walk := mvcc.Walk{Spans: keys.Clip(c.request.Spans, rest), After: max(q.To, q.Since), UpTo: c.request.At, Budget: c.Work / 4}
	resume, err := c.reader.Each(walk, func(cursor *mvcc.Cursor) bool {
		row := cursor.Abridged(q.To, c.request.At, mvcc.ConcernOf(q.To, q.Rule))
		if row.Assign(q.To, q.Rule); len(row.Writes) == 0 {
			return true
		}
		w := row.Writes[len(row.Writes)-1]
		if i, found := slices.BinarySearchFunc(t.all, w.At, func(d *mvcc.SpanDelete, at int64) int { return cmp.Compare(d.Writes[0].At, at) }); found {
			trim := t.all[i].Writes[0]
			t.tied[i] = t.tied[i] || w.Kind == chain.Absent && w.Txn == trim.Txn && w.Role == trim.Role && t.all[i].Has(row.Key)
		}
		return true
	})
	if t.unseen = resume; err != nil { // more trims are shown, and the page's own pass meets the error
		t.unseen = nil
	}
}
