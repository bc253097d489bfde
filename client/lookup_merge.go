package client

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Each range lists its own rows in the index's order, a page at a time, and the client merges those pages.
// A row can be given out once every part that has yet to be read is known to begin after it.

const (
	// mergeBytes is about the most that a lookup holds of rows that it cannot give out yet, unless that is under one row a range.
	mergeBytes = 32 << 20
	// mergedPage is the size of the pages that it gives out, and the most that it asks of a range.
	mergedPage = 1 << 20
	// With a limit, each range is first asked for limitShare times its even share of that, and spareRows more.
	limitShare, spareRows = 4, 4
	// mergeWidth is how many parts are read at once.
	mergeWidth = 64
)

// merge is one run of a lookup.
type merge struct {
	client  *Client
	query   *pb.RowsQuery
	spans   []*pb.Span
	at      int64
	asOfNow bool
	pin     *route.Pin
	// left is how many more rows are wanted, or 0 for all of them.
	left uint64

	// mu guards the rest while pages are being fetched.
	mu sync.Mutex
	// runs are the pages in hand, by their next rows, and held is their size. parts are what has yet to be read.
	runs  ordered[*run]
	held  int
	parts ordered[*part]
	// out is the page to be given out next.
	out *pb.PageResult
}

// part is the rows of some spans that come after a position, or all of them if that is empty.
type part struct {
	spans []*pb.Span
	after []byte
	// These say how to ask for its next page.
	limit uint64
	bytes int
	scan  bool
}

// run is what is left of a page.
type run struct {
	rows     []rows.Row
	tuples   rows.Fields
	tuple    []byte
	position []byte // of the first of rows
	bytes    int
}

func (p *part) place() []byte { return p.after }
func (r *run) place() []byte  { return r.position }

// ordered is a heap, with the first place on top.
type ordered[T interface{ place() []byte }] struct {
	items   []T
	reverse bool
}

// before puts an empty place ahead of all others.
func (o *ordered[T]) before(a, b []byte) bool {
	if o.reverse && len(a) > 0 && len(b) > 0 {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

func (o *ordered[T]) Len() int           { return len(o.items) }
func (o *ordered[T]) Less(i, j int) bool { return o.before(o.items[i].place(), o.items[j].place()) }
func (o *ordered[T]) Swap(i, j int)      { o.items[i], o.items[j] = o.items[j], o.items[i] }
func (o *ordered[T]) Push(item any)      { o.items = append(o.items, item.(T)) }

func (o *ordered[T]) Pop() any {
	last := len(o.items) - 1
	item := o.items[last]
	o.items = slices.Delete(o.items, last, last+1)
	return item
}

// run gives out at least one page, until yield returns false.
func (m *merge) run(ctx context.Context, yield func(*pb.PageResult) bool) error {
	var erased route.Erased
	ctx = route.WithErased(ctx, &erased)
	m.runs.reverse, m.parts.reverse, m.out = m.query.Reverse, m.query.Reverse, &pb.PageResult{Lookup: new(pb.LookupPage)}
	defer func() { m.pin.Release() }()
	if err := m.begin(ctx); err != nil {
		return err
	}
	for width, first := 1, true; ; {
		over := m.takeRows()
		if page := m.out; over || page.Count > 0 {
			if page.At, m.out = m.at, (&pb.PageResult{Lookup: new(pb.LookupPage)}); first || over {
				page.Erased, first = erased.Spans(), false
			}
			if !over {
				m.pinIfLong()
			}
			if !yield(page) || over {
				return nil
			}
		}
		if !m.isBlocked() {
			continue
		}
		if err := m.fetchNext(ctx, width); err != nil {
			return err
		}
		width = min(2*width, mergeWidth)
	}
}

// begin settles the timestamp, and reads the first page of every range.
func (m *merge) begin(ctx context.Context) (err error) {
	router := m.client.router
	whole := part{spans: m.spans, after: m.query.Lookup.After, limit: m.left, bytes: mergedPage}
	if m.at > 0 && router.NearEdge(ctx, m.oldest()) {
		m.pin, _ = router.Hold(ctx, "scan", m.spans, m.oldest()) // without a pin, the ranges decide
	}
	if err := m.ask(ctx, whole); !pb.Is(err, pb.Code_WRONG_RANGE) { // most lookups are one page of one range, which picks the timestamp
		return err
	}
	if m.at == 0 {
		if m.at, err = router.Instant(ctx, m.spans, !m.asOfNow); err != nil {
			return err
		}
	}
	m.pinIfLong()
	division, err := router.Divide(ctx, m.spans)
	if err != nil {
		return err
	}
	whole.bytes = min(mergeBytes/division.Ranges+1, mergedPage)
	whole.limit = min(m.left, min(m.left, mergeBytes)*limitShare/uint64(division.Ranges)+spareRows)
	over := func(spans []*pb.Span) part {
		p := whole
		p.spans = spans
		return p
	}
	return router.Ask(ctx, division, route.Question{
		Request: func(spans []*pb.Span) *pb.Request { return m.request(over(spans)) },
		Take: func(a route.Answer) error {
			if a.Err != nil || a.Spans == nil {
				return a.Err
			}
			return m.add(over(a.Spans), a.Response.GetPage())
		},
	})
}

// oldest returns the earliest timestamp that the lookup reads.
func (m *merge) oldest() int64 {
	return cmp.Or(keys.Oldest(&pb.Page{At: m.at, Query: &pb.Page_Rows{Rows: m.query}}), m.at)
}

// pinIfLong pins the history, if the lookup goes on for long.
func (m *merge) pinIfLong() {
	if m.pin == nil {
		m.pin = m.client.router.HoldLater("scan", m.spans, m.oldest())
	}
}

func (m *merge) request(p part) *pb.Request {
	l := m.query.Lookup.CloneVT()
	l.After, l.Bytes, l.Scan = p.after, uint32(p.bytes), p.scan
	q := &pb.RowsQuery{Reverse: m.query.Reverse, KeysOnly: m.query.KeysOnly, Where: m.query.Where, AfterRewind: m.query.AfterRewind, Lookup: l}
	return &pb.Request{Pinned: m.pin.Held(), Op: &pb.Request_Page{Page: &pb.Page{Spans: p.spans, At: m.at, Limit: p.limit, Query: &pb.Page_Rows{Rows: q}}}}
}

// ask reads the next page of a part that should be in one range.
func (m *merge) ask(ctx context.Context, p part) error {
	resp, err := m.client.router.Do(ctx, m.request(p))
	if err != nil {
		return err
	}
	if m.at == 0 {
		m.at = resp.GetPage().GetAt()
	}
	return m.add(p, resp.GetPage())
}

func (m *merge) fetch(ctx context.Context, p part) error {
	return m.client.router.Each(ctx, p.spans, mergeWidth, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		p := p
		p.spans = spans
		return m.ask(ctx, p)
	})
}

// fetchNext reads on in the parts that may begin before the next row. While there is room it reads others too, up to width in all.
func (m *merge) fetchNext(ctx context.Context, width int) error {
	m.pinIfLong()
	var next []*part
	for m.parts.Len() > 0 && len(next) < mergeWidth {
		needed := len(next) == 0 || m.runs.Len() > 0 && m.isBlocked() || bytes.Equal(m.parts.items[0].after, next[0].after)
		if !needed && (len(next) >= width || m.held >= mergeBytes) {
			break
		}
		p := heap.Pop(&m.parts).(*part)
		if m.held < mergeBytes {
			p.bytes = min(2*p.bytes, mergedPage)
		}
		p.limit, next = min(p.limit, m.left), append(next, p)
	}
	errs := make([]error, len(next))
	sched.Parallel(m.client.rt, len(next), mergeWidth, func(i int) { errs[i] = m.fetch(ctx, *next[i]) })
	return cmp.Or(errs...)
}

// add takes a page of a part, and notes what that leaves.
func (m *merge) add(p part, page *pb.PageResult) error {
	through := page.GetLookup().GetThrough()
	if page.GetAt() != m.at || m.at <= 0 || page.More && bytes.Compare(page.Resume, p.spans[0].Start) <= 0 || len(through) > 0 && !m.parts.before(p.after, through) {
		return pb.Errorf(pb.Code_INTERNAL, "a page of a lookup as of %d was answered as of %d, or made no progress", m.at, page.GetAt())
	}
	r := &run{rows: make([]rows.Row, 0, min(page.Count, uint64(len(page.Rows)))), tuples: rows.Fields{Rest: page.Lookup.GetTuples()}, bytes: len(page.Rows)}
	for row, err := range rows.All(page.Rows) {
		if err != nil {
			return err
		}
		r.rows = append(r.rows, row)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.out.Unjudged, m.out.Lookup.Scanned = rows.AddUnjudged(m.out.Unjudged, page.Unjudged), m.out.Lookup.Scanned+page.Lookup.GetScanned()
	if len(r.rows) > 0 {
		r.advance()
		heap.Push(&m.runs, r)
		m.held += r.bytes
	}
	if p.scan = p.scan || page.Lookup.GetGaveUp(); page.More {
		rest := p
		if rest.spans, p.spans = keys.Clip(p.spans, &pb.Span{Start: page.Resume}), keys.Clip(p.spans, &pb.Span{End: page.Resume}); len(rest.spans) > 0 {
			heap.Push(&m.parts, &rest)
		}
	}
	if len(through) > 0 {
		p.after, p.limit = bytes.Clone(through), min(p.limit, mergeBytes)*limitShare
		heap.Push(&m.parts, &p)
	}
	return nil
}

// advance sets the position of the first row.
func (r *run) advance() {
	r.tuple = r.tuples.Bytes()
	r.position = append(append(r.position[:0], r.tuple...), r.rows[0].Key...)
}

// isBlocked reports whether the next row may be one that has not been read.
func (m *merge) isBlocked() bool {
	return m.parts.Len() > 0 && (m.runs.Len() == 0 || m.parts.before(m.parts.items[0].after, m.runs.items[0].position))
}

// takeRows moves to out the rows that are known to be next, and reports whether the lookup is over.
func (m *merge) takeRows() (over bool) {
	for out := m.out; m.runs.Len() > 0 && !m.isBlocked() && len(out.Rows) < mergedPage; {
		r := m.runs.items[0]
		row := r.rows[0]
		if out.Rows == nil {
			out.Rows = make([]byte, 0, min(m.held, mergedPage))
		}
		out.Rows, out.Lookup.Tuples = rows.Append(out.Rows, row.Key, row.At, row.Tag, row.Value), rows.AppendField(out.Lookup.Tuples, r.tuple)
		if out.Count++; m.left == 1 {
			return true
		} else if m.left > 0 {
			m.left--
		}
		if r.rows = r.rows[1:]; len(r.rows) == 0 {
			heap.Pop(&m.runs)
			m.held -= r.bytes
		} else {
			r.advance()
			heap.Fix(&m.runs, 0)
		}
	}
	return m.runs.Len() == 0 && m.parts.Len() == 0
}
