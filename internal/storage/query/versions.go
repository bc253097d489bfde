package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// versionsPage is a VersionsQuery in progress.
type versionsPage struct {
	*page
	query *pb.VersionsQuery
	out   *pb.VersionsResult
}

func (p *page) versions(q *pb.VersionsQuery) error {
	if err := p.reader.Readable(q.From); err != nil {
		return err
	}
	if q.Receipts {
		return p.receipts(q)
	}
	l := versionsPage{p, q, new(pb.VersionsResult)}
	// A page that continues a key has no span deletes, since the page that began the key had them.
	if q.Copy && q.UpTo == 0 {
		if err := l.findDeletedSpans(); err != nil {
			return err
		}
	}
	err := l.listKeys()
	if l.endDeletedSpans(p.result.Resume); l.out.UnfinishedDeletesFrom != 0 {
		hull := keys.Hull(keys.Clip(p.request.Spans, &pb.Span{End: p.result.Resume}))
		l.out.UnfinishedDeletesStart, l.out.UnfinishedDeletesEnd = hull.Start, hull.End
	}
	// A page with nothing in it stays empty, so that a node can leave it out of a wide answer.
	if p.result.Count = uint64(len(l.out.Versions)); p.result.Count > 0 || len(l.out.DeletedSpans) > 0 || l.out.UnfinishedKey != nil {
		p.result.KeyVersions = l.out
	}
	return err
}

func (l versionsPage) listKeys() error {
	if l.query.SpanDeletesFrom != 0 {
		l.endAt(nil)
		return nil
	}
	return l.each(l.walk(), func(c *mvcc.Cursor) bool {
		if l.size >= l.Bytes || l.out.UnfinishedKey != nil {
			return false
		}
		l.listKey(c)
		return true
	})
}

func (l versionsPage) walk() mvcc.Walk {
	q := l.query
	if q.Unchanged {
		return mvcc.Walk{}
	}
	// A copy of a rewind's version takes the history beneath it.
	w := mvcc.Walk{After: q.From, OnlyWindow: !q.Previous && (!q.Copy || !l.reader.Rewound(q.From))}
	if q.Filter != nil || q.Partition != nil {
		w.Only = []mvcc.Selection{{After: q.From, UpTo: l.request.At, Writes: q.Filter != nil, Filter: q.Filter, Partition: q.Partition}}
	}
	return w
}

// listKey lists the present key's versions, until the page is full. It always gets past one.
func (l versionsPage) listKey(c *mvcc.Cursor) {
	q, key, listed := l.query, bytes.Clone(c.Key()), len(l.out.Versions)
	newest := c.Newest()
	if q.UpTo != 0 && q.UpTo < newest.At {
		newest = c.AsOf(q.UpTo)
	}
	floor, floorKnown := q.From, !q.Copy
	for v := newest; v.At != 0; v = c.Before(v) {
		// Finding a copy's floor takes a pass over the key, so only the pages that get this far do it.
		if v.At <= floor && !floorKnown {
			floor, floorKnown = c.NeededFrom(q.From, l.request.At), true
		}
		if v.At <= floor {
			// Replicas differ in whether they have collected a deletion here, and it says nothing.
			if (q.Unchanged || floor < q.From) && !c.Load(v).Collectable() {
				base := l.add(c.Load(v).Wire(key, v.At))
				base.Base, base.Switched = true, nil // nothing replays it, and the writes that it names may be gone
			}
			break
		}
		if v != newest && (l.size >= l.Bytes || c.Spent()) {
			l.out.UnfinishedKey, l.out.UnfinishedAt = key, v.At
			break
		}
		l.listVersion(c, key, v)
	}
	if len(l.out.Versions) == listed {
		c.Miss()
	}
}

func (l versionsPage) listVersion(c *mvcc.Cursor, key []byte, v mvcc.Version) {
	if l.query.Copy {
		l.add(c.LoadSettled(v).Wire(key, v.At))
		return
	}
	stored := c.Load(v)
	if !l.wants(key, v.At, stored) {
		return
	}
	added := l.add(stored.Wire(key, v.At))
	if !l.query.Previous {
		return
	}
	if was := c.Copy(c.Before(v)); was.At != 0 {
		if l.query.NoValues {
			was.Value = nil
		}
		added.Previous = &pb.KeyVersion{At: was.At, Exists: was.Exists, Value: was.Value, Tag: was.Tag, User: was.User, Added: was.Added, Amount: was.Amount}
		l.size += versionBytes(was)
	}
}

func (l versionsPage) wants(key []byte, at int64, s *mvcc.Stored) bool {
	q, commit := l.query, pb.CommitKeyOf(at, s.Tag, s.Client, s.Sequence)
	return (q.After == nil || commit.Compare(q.After.Key()) > 0) && (q.Before == nil || commit.Compare(q.Before.Key()) < 0) &&
		(q.Filter == nil || s.RewoundTo == 0 && q.Filter.Matches(s.Tag, s.User, at)) && q.Partition.Has(key, at)
}

// add lists a version whose bytes still belong to the iterator.
func (l versionsPage) add(v *pb.KeyVersion) *pb.KeyVersion {
	if l.query.NoValues {
		v.Value = nil
	}
	if !l.query.Copy {
		v.Switched = nil         // only a settled version has it, and replicas must agree
		v.Premises = nil         // they may name keys that the reader may not see
		if !l.query.AcrossGaps { // they show which of a fix's transactions a recovery has cut
			v.Links = nil
		}
	}
	v.Value, v.Switched, v.Premises, v.Links = bytes.Clone(v.Value), bytes.Clone(v.Switched), bytes.Clone(v.Premises), bytes.Clone(v.Links)
	l.out.Versions = append(l.out.Versions, v)
	l.size += itemBytes + len(v.Key) + len(v.Value) + len(v.Tag) + len(v.User) + len(v.Switched) + len(v.Premises) + len(v.Links)
	return v
}

// findDeletedSpans lists the pieces of the page's span deletes. If they are many, it sets the page's end.
func (l versionsPage) findDeletedSpans() error {
	const pages = 8 // of span deletes over the first key
	limits := l.reader.SpanLimits(l.Bytes)
	if limits.From, limits.Oldest = l.query.SpanDeletesFrom, pages*l.Bytes; !l.query.PagesSpanDeletes {
		limits.Oldest = 0
	}
	held, err := l.reader.FirstSpanDeletes(l.request.Spans, l.query.From, l.request.At, nil, limits)
	l.end, l.out.UnfinishedDeletesFrom = held.End, held.Next
	most := l.Bytes/itemBytes + 1
	for _, d := range held.Found {
		pieces := append(l.out.DeletedSpans, d.Pieces(&pb.Span{End: l.end})...) //nolint:gocritic // it is assigned next
		if l.out.DeletedSpans = pieces; len(pieces) <= 2*most {
			continue
		}
		slices.SortFunc(pieces, compareDeletedSpans)
		// The page must get past its first key, however many pieces start there.
		if i := slices.IndexFunc(pieces[most:], func(p *pb.DeletedSpan) bool { return !bytes.Equal(p.Start, pieces[0].Start) }); i >= 0 {
			l.end = pieces[most+i].Start
			l.endDeletedSpans(l.end)
		}
		most = max(most, len(l.out.DeletedSpans))
	}
	return err
}

// endDeletedSpans sorts the pieces, and cuts them off at a key unless that is nil.
func (l versionsPage) endDeletedSpans(end []byte) {
	pieces := slices.DeleteFunc(l.out.DeletedSpans, func(p *pb.DeletedSpan) bool { return !keys.Below(p.Start, end) })
	for _, p := range pieces {
		if end != nil && keys.Below(end, p.End) {
			p.End = end
		}
	}
	slices.SortFunc(pieces, compareDeletedSpans)
	l.out.DeletedSpans = pieces
}

func compareDeletedSpans(a, b *pb.DeletedSpan) int {
	return cmp.Or(bytes.Compare(a.Start, b.Start), cmp.Compare(a.By.At, b.By.At))
}
