package query

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// writesPage lists the writes of a stretch of time, for a node that puts them together into transactions.
type writesPage struct {
	*page
	query *pb.WritesInQuery
	eval  *evaluation
	// upTo is where the stretch ends. It falls if one key has more writes than a page can hold.
	upTo int64
	// rewound says that a rewind may have taken some of them back.
	rewound bool
	value   []byte
	links   []chain.Write
}

func (p *page) writesIn(q *pb.WritesInQuery) (err error) {
	w := &writesPage{page: p, query: q, upTo: min(q.UpTo, p.request.At)}
	if w.eval, err = p.evaluate(expr.Changes, q.Where, nil); err != nil {
		return err
	}
	if err := p.reader.Readable(q.After); err != nil {
		return err
	}
	only := mvcc.Selection{After: q.After, UpTo: w.upTo, Writes: true, Filter: q.Filter}
	if q.Unchosen {
		only.Filter = nil
	}
	held, err := p.reader.FirstSpanDeletes(p.request.Spans, q.After, p.request.At, func(d mvcc.SpanDelete) bool {
		write := &d.Writes[0]
		return q.After < write.At && write.At <= w.upTo && (q.Unchosen || write.Chosen(q.Filter))
	}, p.reader.SpanLimits(p.Bytes))
	if err != nil {
		return err
	}
	if p.end = held.End; held.Next != 0 {
		w.add(w.gather(held.Next - 1))
	}
	w.rewound = !q.IdsOnly && !p.reader.NoRewind(p.request.Spans, q.After, p.request.At)
	walk := mvcc.Walk{Spans: p.spans(), After: q.After, UpTo: w.upTo, SeesLater: w.rewound, Only: []mvcc.Selection{only}, Budget: p.Work}
	resume, err := p.reader.Each(walk, w.visit)
	p.endAt(resume)
	w.listSpanDeletes(held.Found)
	return w.eval.finish(err)
}

func (w *writesPage) visit(c *mvcc.Cursor) bool {
	if w.size >= w.Bytes || w.eval.exhausted() {
		return false
	}
	// Versions are stored newest first, and a counter may have a day's worth above the oldest ones, which are wanted first.
	found, whole := w.ofKey(c, w.upTo)
	for !whole {
		found, whole = w.ofKey(c, w.query.After+(found.UpTo-w.query.After+1)/2)
	}
	if len(found.Writes) == 0 {
		c.Miss()
	} else if w.rewound {
		all, i := c.Abridged(w.query.After, w.request.At, w.need(found.UpTo)), -1
		for _, listed := range found.Writes {
			// A fix's links come in order. The chain is empty if reading it has failed the page.
			if i++; i >= len(all.Writes) || all.Writes[i].Txn != listed.Transaction {
				i = all.Find(listed.Version.At, listed.Transaction)
			}
			listed.On = i >= 0 && all.Writes[i].On
		}
	}
	w.add(found)
	return true
}

// need returns the writes that the page lists, up to a timestamp.
func (w *writesPage) need(upTo int64) mvcc.Need {
	if w.query.Unchosen {
		return mvcc.Need{After: w.query.After, UpTo: upTo}
	}
	return mvcc.Need{After: w.query.After, UpTo: upTo, Filter: w.query.Filter}
}

// ofKey returns the present key's writes up to a timestamp. It gives up if they are more than a page's work.
func (w *writesPage) ofKey(c *mvcc.Cursor, upTo int64) (found rows.OldestWrites, whole bool) {
	const versionsPerYield = 256
	q, key, found, steps := w.query, bytes.Clone(c.Key()), w.gather(upTo), 0
	for v := range c.Sparse(q.After, upTo, w.need(upTo)) {
		if w.eval.failed() {
			break
		} else if steps++; steps > max(w.Work, 1) {
			return found, false
		} else if steps%versionsPerYield == 0 {
			w.reader.Yield()
		}
		w.links = c.AppendWrites(w.links[:0], v)
		for _, write := range w.links {
			chosen := write.Chosen(q.Filter)
			if !chosen && !q.Unchosen {
				continue
			}
			listed := &pb.ListedWrite{Transaction: write.Txn, Verdict: w.judge(c, v, chosen)}
			if !q.IdsOnly {
				listed.Key, listed.Version, listed.Count, listed.On = key, c.Copy(v), uint64(max(write.Count, 0)), true
			} else if listed.Version = (&pb.Version{At: v.At}); listed.Verdict == pb.ListedWrite_UNMATCHED {
				continue
			}
			if listed.Version.Added {
				listed.Version.Amount = write.Number
			}
			found.Add(listed)
		}
	}
	return found, true
}

// judge applies the query's expression to a write, and to the value that it replaced.
func (w *writesPage) judge(c *mvcc.Cursor, v mvcc.Version, chosen bool) pb.ListedWrite_Verdict {
	if !chosen {
		return pb.ListedWrite_UNMATCHED
	} else if w.eval == nil {
		return pb.ListedWrite_MATCHED
	}
	after := c.Load(v)
	exists, unjudged := after.Exists, w.result.Unjudged.GetCount()
	w.value = append(w.value[:0], after.Value...)
	before := c.Load(c.Before(v))
	switch w.eval.row.SetChange(c.Key(), before.Value, before.Exists, w.value, exists); {
	case w.eval.lists(c.Key()):
		return pb.ListedWrite_MATCHED
	case w.result.Unjudged.GetCount() > unjudged:
		return pb.ListedWrite_UNJUDGED
	}
	return pb.ListedWrite_UNMATCHED
}

// listSpanDeletes lists their pieces as far as the page has gone. No expression matches one: each key that it deleted is a write of its own.
func (w *writesPage) listSpanDeletes(all []mvcc.SpanDelete) {
	found := w.gather(w.upTo)
	for _, d := range all {
		write, verdict := d.Writes[0], pb.ListedWrite_UNMATCHED
		if w.eval == nil && write.Chosen(w.query.Filter) {
			verdict = pb.ListedWrite_MATCHED
		}
		for _, span := range d.Spans(&pb.Span{End: w.result.Resume}) {
			found.Add(&pb.ListedWrite{
				Transaction: write.Txn &^ chain.Returning, Key: span.Start, End: span.End, Span: true,
				Version: versionOf(write), Count: uint64(max(write.Count, 0)), On: write.On, Verdict: verdict,
			})
		}
	}
	w.add(found)
}

func (w *writesPage) gather(upTo int64) rows.OldestWrites {
	return rows.OldestWrites{Bytes: 2 * w.Bytes, UpTo: upTo}
}

func (w *writesPage) add(found rows.OldestWrites) {
	if found.UpTo < w.upTo {
		w.upTo, w.result.FirstWrite = found.UpTo, found.UpTo+1
	}
	for _, listed := range found.Writes {
		w.result.Writes, w.size = append(w.result.Writes, listed), w.size+rows.WriteBytes(listed)
	}
}
