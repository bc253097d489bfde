package route

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Pages answers a query over any spans, as of p.At, or linearizably if that is 0.
//
// It yields at least one page, and all have the same At. They come in key order unless the query
// only adds up or the options say otherwise. p.Limit, if not 0, bounds the rows, versions or changes
// in all pages together. A page's More and Resume are the router's own business. The sequence ends
// without an error only if the pages answer the whole query.
func (r *Router) Pages(ctx context.Context, p *pb.Page, opts ...ReadOptions) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		s := &scan{r: r, opts: options(opts), query: p, at: p.GetAt(), left: p.GetLimit(), yield: yield}
		s.opts.Narrow = s.opts.Narrow || s.left > 0 && !s.totals() && ctx.Value(narrowKey{}) != nil
		defer func() { s.pin.Release() }()
		if err := s.run(ctx); err != nil {
			yield(nil, err)
		}
	}
}

// scan is one run of a query.
type scan struct {
	r     *Router
	opts  ReadOptions
	query *pb.Page
	load  scanLoad
	yield func(*pb.PageResult, error) bool
	// at and pin do not change once pages are being fetched in parallel.
	at  int64
	pin *Pin
	// left is how many more items are wanted, or 0 for all of them.
	left uint64
}

func (s *scan) reverse() bool { return s.query.GetRows().GetReverse() }

func (s *scan) totals() bool { return rows.Totals(s.query) }

// oldest returns the earliest timestamp that the query reads, or 0 if that is the one yet to be picked.
func (s *scan) oldest() int64 {
	return cmp.Or(keys.Oldest(s.query), s.at)
}

func (s *scan) run(ctx context.Context) error {
	if err := kinds.Check(&pb.Request{Op: &pb.Request_Page{Page: s.query}}); err != nil {
		return err
	}
	if s.query.GetHistory() != nil {
		return s.history(ctx)
	}
	if s.totals() {
		s.left = 0
	}
	spans := s.query.Spans
	if oldest := s.oldest(); oldest > 0 && !s.opts.Pinned && s.r.NearEdge(ctx, oldest) {
		s.pin, _ = s.r.Hold(ctx, "scan", spans, oldest) // without a pin, the ranges decide
	}
	// Most scans are one page of one range, and need neither another task nor a timestamp picked for them.
	var first *pb.PageResult
	if s.at > 0 || s.opts.Replica == 0 {
		page, rest, err := s.fetch(ctx, spans, s.left)
		switch {
		case err == nil && len(rest) == 0:
			s.deliver(page)
			return nil
		case err == nil:
			first, spans, s.at = page, rest, page.At
		case !pb.Is(err, pb.Code_WRONG_RANGE):
			return err
		}
	}
	if s.hasHead() {
		pages, err := s.pickForHead(ctx)
		for _, page := range pages {
			if !s.deliver(page) {
				break
			}
		}
		if err != nil || len(pages) > 0 {
			return err
		}
	}
	if err := s.pickInstant(ctx); err != nil {
		return err
	}
	if s.pin == nil && !s.opts.Pinned {
		s.pin = s.r.HoldLater("scan", s.query.Spans, s.oldest())
	}
	if first != nil && !s.deliver(first) {
		return nil
	}
	if s.totals() && s.opts.Replica == 0 && !s.opts.Narrow {
		return s.addUp(ctx, spans)
	}
	return s.stream(ctx, spans)
}

func (s *scan) pickInstant(ctx context.Context) (err error) {
	if s.at == 0 {
		s.at, err = s.r.Instant(ctx, s.query.Spans, !s.opts.AsOfNow)
	}
	return err
}

func (s *scan) pinned() bool { return s.opts.Pinned || s.pin.Held() }

// page returns the query for some spans. A search for any write keeps its limit, with which a range stops at the first.
func (s *scan) page(spans []*pb.Span, at int64, limit uint64) *pb.Page {
	if s.query.GetActivity() != nil || s.query.GetChosen() != nil {
		limit = s.query.Limit
	}
	return &pb.Page{Spans: spans, At: at, Limit: limit, Query: s.query.Query}
}

// ask reads one page of spans that should be in one range.
func (s *scan) ask(ctx context.Context, spans []*pb.Span, at int64, limit uint64) (*pb.PageResult, error) {
	c := call{r: s.r, ctx: ctx}
	c.req.Op, c.req.Pinned = &pb.Request_Page{Page: s.page(spans, at, limit)}, s.pinned()
	c.begin()
	resp, err := c.toReplica(&search{replica: s.opts.Replica, load: &s.load})
	if err != nil {
		return nil, err
	}
	page := resp.GetPage()
	if page.GetAt() <= 0 || at > 0 && page.At != at {
		return nil, pb.Errorf(pb.Code_INTERNAL, "a page as of %d was answered as of %d", at, page.GetAt())
	}
	page.Erased = resp.Erased
	return page, nil
}

// fetch reads one page, and returns the part of spans that it leaves unanswered.
func (s *scan) fetch(ctx context.Context, spans []*pb.Span, limit uint64) (page *pb.PageResult, rest []*pb.Span, err error) {
	if page, err = s.ask(ctx, spans, s.at, limit); err != nil || !page.More {
		return page, nil, err
	}
	advanced := bytes.Compare(page.Resume, spans[0].Start) > 0
	if !s.reverse() {
		rest = keys.Clip(spans, &pb.Span{Start: page.Resume})
	} else if advanced = keys.Below(page.Resume, spans[len(spans)-1].End); len(page.Resume) > 0 {
		rest = keys.Clip(spans, &pb.Span{End: page.Resume})
	}
	if !advanced {
		return nil, nil, pb.Errorf(pb.Code_INTERNAL, "a page of %s made no progress", keys.Format(keys.Hull(spans)))
	}
	return page, rest, nil
}

// history pages through one key's versions, each page as of just before the last version seen. It goes back to
// where the first page found that history began, and pins that if it needs a second.
func (s *scan) history(ctx context.Context) error {
	if s.opts.Replica > 0 {
		if err := s.pickInstant(ctx); err != nil {
			return err
		}
	}
	for at, earliest := s.at, int64(0); ; {
		page, err := s.ask(ctx, s.query.Spans, at, s.left)
		if err != nil {
			return err
		}
		if s.at = cmp.Or(s.at, page.At); s.pin == nil && page.More && (s.left == 0 || page.Count < s.left) {
			// The window's edge moves meanwhile, so the pin is from whatever is still held. Without one, the ranges decide.
			s.pin, _ = s.r.Hold(ctx, "scan", s.query.Spans, 0)
			earliest = max(page.Earliest, s.pin.from.Load())
			s.query = &pb.Page{Spans: s.query.Spans, Query: &pb.Page_History{History: &pb.HistoryQuery{Earliest: earliest, Transactions: s.query.GetHistory().Transactions}}}
		}
		if !s.deliver(&pb.PageResult{At: s.at, Count: page.Count, Versions: page.Versions, Earliest: page.Earliest}) {
			return nil
		}
		if len(page.Versions) == 0 && !page.More {
			return nil
		}
		if len(page.Versions) == 0 || page.Versions[len(page.Versions)-1].GetAt() > page.At {
			return pb.Errorf(pb.Code_INTERNAL, "a page of history made no progress")
		}
		switch at = page.Versions[len(page.Versions)-1].At - 1; {
		case at < earliest || at <= 0:
			return nil
		case page.More:
		case earliest != 0 && at < page.Earliest:
			return &pb.Error{Code: pb.Code_TOO_OLD, Earliest: page.Earliest, Message: "the key's oldest versions left the retention window while they were being listed"}
		default:
			return nil
		}
	}
}

// deliver yields a page, cut to the limit, and reports whether more are wanted.
func (s *scan) deliver(page *pb.PageResult) bool {
	if s.left == 0 {
		return s.yield(page, nil)
	}
	n := page.Count
	if n < s.left {
		s.left -= n
		return s.yield(page, nil)
	}
	if n > s.left {
		page = truncate(page, s.left)
	}
	s.yield(page, nil)
	return false
}

// truncate returns the first n items of a page.
func truncate(page *pb.PageResult, n uint64) *pb.PageResult {
	cut := &pb.PageResult{
		At: page.At, Count: n, Erased: page.Erased,
		Versions: page.Versions[:min(n, uint64(len(page.Versions)))],
		Changes:  page.Changes[:min(n, uint64(len(page.Changes)))],
	}
	for row, err := range rows.All(page.Rows) {
		if err != nil {
			return page // whoever unpacks it meets the same error
		}
		cut.Rows = rows.Append(cut.Rows, row.Key, row.At, row.Tag, row.Value)
		if n--; n == 0 {
			break
		}
	}
	return cut
}
