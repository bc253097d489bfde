package query

import (
	"bytes"
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// chosen counts writes. A span delete that found no key is not counted, but may be the first.
func (p *page) chosen(q *pb.ChosenQuery) error {
	if err := p.reader.Readable(q.From); err != nil {
		return err
	}
	if q.HeldAfter != 0 {
		return p.held(q)
	}
	enough := func() bool { return p.request.Limit > 0 && p.result.Count > 0 }
	note := func(by *chain.Writer, first int64, count uint64) {
		if chain.Chooses(q.Filter, by, first) {
			p.result.Count += count
			p.result.FirstWrite = rows.Earlier(p.result.FirstWrite, first)
		}
	}
	var whole bool
	var err error
	named := q.Filter.ByID() // only a chain tells apart the transactions of one timestamp
	counts := func(w *chain.Write) bool {
		return w.At > q.From && (w.On || !q.InForce) && w.Named(q.Filter)
	}
	if until := q.Filter.GetUntil(); !named && (!q.InForce || p.reader.NoRewind(p.request.Spans, q.From, p.request.At)) {
		whole, err = p.reader.Tally(p.request.Spans, q.From, p.request.At, true, func(first, last int64) bool { return last <= until || until < first }, func(run mvcc.Run) bool {
			if !run.Rewound {
				note(&chain.Writer{Tag: string(run.Tag), User: string(run.User)}, run.First, run.Count)
			}
			return !enough()
		})
	}
	if err == nil && !whole && !enough() {
		need := mvcc.Need{After: q.From, UpTo: p.request.At, Filter: q.Filter}
		err = p.eachWritten(q.From, func(c *mvcc.Cursor) bool {
			for v := range c.Sparse(q.From, p.request.At, need) {
				if enough() {
					break
				} else if s := c.Load(v); s.RewoundTo == 0 && !named {
					note(&chain.Writer{Tag: s.Tag, User: s.User}, v.At, 1)
				} else if q.InForce || named {
					for _, w := range c.Abridged(q.From, v.At, need).Writes {
						if counts(&w) {
							note(w.By, w.At, 1)
						}
					}
					break
				}
			}
			return !enough()
		}, mvcc.Selection{After: q.From, UpTo: p.request.At, Writes: true, Filter: q.Filter})
	}
	if enough() {
		p.result.More, p.result.Resume = false, nil
	}
	if err != nil || enough() {
		return err
	}
	return p.reader.VisitSpanDeletes(p.request.Spans, q.From, p.request.At, q.Filter, func(d mvcc.SpanDelete) error {
		if w := d.Writes[0]; counts(&w) && chain.Chooses(q.Filter, w.By, w.At) {
			p.result.FirstWrite = rows.Earlier(p.result.FirstWrite, w.At)
		}
		return nil
	})
}

// covered reports whether the page, once its pass has ended, answers for a key of its spans.
func (p *page) covered(key []byte) bool {
	return !p.result.More || bytes.Compare(key, p.result.Resume) < 0
}

// vacant looks in each span only as far as the first key that shows it to be occupied.
func (p *page) vacant(q *pb.VacantQuery) error {
	if err := p.reader.Readable(q.From); err != nil {
		return err
	}
	if q.SpanDeletes {
		if err := p.findSwitchedSpanDelete(q.From); err != nil {
			return err
		}
	}
	for i, span := range p.request.Spans {
		if p.size >= p.Bytes || p.request.Limit > 0 && p.result.Count > 0 {
			p.result.More, p.result.Resume = true, span.Start
			return nil
		}
		occupied := false
		walk := mvcc.Walk{Spans: p.request.Spans[i : i+1], UpTo: p.request.At, Budget: p.Work}
		resume, err := p.reader.Each(walk, func(c *mvcc.Cursor) bool {
			occupied = c.Newest().At > q.From || c.Load(c.Newest()).Exists
			return !occupied
		})
		switch p.size += itemBytes + len(resume); {
		case err != nil:
			return err
		case occupied:
			p.result.Occupied = append(p.result.Occupied, resume)
			p.result.Count++
		case resume != nil && keys.Contains(span, resume):
			p.result.More, p.result.Resume = true, resume
			return nil
		}
	}
	return nil
}

// findSwitchedSpanDelete notes whether a plain rewind to a time would take back a span delete, or put one back in force.
// One that found no key leaves no version to show it. Yet it matters: while it is in force, no repair revives a key beneath it.
func (p *page) findSwitchedSpanDelete(to int64) error {
	err := p.reader.VisitSpanDeletes(p.request.Spans, to, p.request.At, nil, func(d mvcc.SpanDelete) error {
		if d.Assign(to, nil); d.Decide(nil, nil) {
			return errFound
		}
		return nil
	})
	if p.result.SwitchesSpanDelete = errors.Is(err, errFound); p.result.SwitchesSpanDelete {
		return nil
	}
	return err
}
