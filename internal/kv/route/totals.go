package route

import (
	"bytes"
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// addUp answers a query of totals with a request for each node, which adds up its own ranges' pages. The index of changes
// answers for most ranges in one page. What is left of the others is read as any scan is.
func (s *scan) addUp(ctx context.Context, spans []*pb.Span) error {
	division, err := s.r.Divide(ctx, spans)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var rest []*pb.Span
	var groups rows.Sum                // an aggregate's pages are added as they come, since each may have thousands of groups
	pages := make([]*pb.PageResult, 1) // for their sum, which also stands in if no range has anything to say
	err = s.r.Ask(ctx, division, Question{
		Request: func(spans []*pb.Span) *pb.Request {
			return &pb.Request{Pinned: s.pinned(), Op: &pb.Request_Page{Page: s.page(spans, s.at, 0)}}
		},
		Take: func(a Answer) error {
			page := a.Response.GetPage()
			switch {
			case page == nil:
				return a.Err
			case a.Spans == nil:
				page.At = s.at
			case page.At != s.at || page.More && bytes.Compare(page.Resume, a.Spans[0].Start) <= 0:
				return pb.Errorf(pb.Code_INTERNAL, "a page as of %d was answered as of %d, or made no progress", s.at, page.At)
			}
			mu.Lock()
			defer mu.Unlock()
			if page.More {
				rest = append(rest, keys.Clip(a.Spans, &pb.Span{Start: page.Resume})...)
			}
			if rows.AggregateOf(s.query) == nil {
				pages = append(pages, page)
				return nil
			}
			groups.Add(page)
			return groups.CheckGroups(ctx)
		},
	})
	if err != nil {
		return err
	}
	pages[0] = groups.Page()
	pages[0].At = s.at
	for _, page := range pages {
		if !s.deliver(page) {
			return nil
		}
	}
	return s.stream(ctx, keys.Normalize(rest))
}
