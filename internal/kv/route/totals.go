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
	var mu sync.Mutex
	var groups rows.Sum                // an aggregate's pages are added as they come, since each may have thousands of groups
	pages := make([]*pb.PageResult, 1) // for their sum, which also stands in if no range has anything to say
	request := func(spans []*pb.Span) *pb.Request {
		return &pb.Request{Pinned: s.pinned(), Op: &pb.Request_Page{Page: s.page(spans, s.at, 0)}}
	}
	rest, err := firstPages(ctx, s.r, spans, 0, request, func(page *pb.PageResult, isSum bool) error {
		if !isSum && page.At != s.at {
			return pb.Errorf(pb.Code_INTERNAL, "a page as of %d was answered as of %d", s.at, page.At)
		}
		mu.Lock()
		defer mu.Unlock()
		if page.At = s.at; rows.AggregateOf(s.query) == nil {
			pages = append(pages, page)
			return nil
		}
		groups.Add(page)
		return groups.CheckGroups(ctx)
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
	return s.stream(ctx, rest)
}

// firstPages asks for every range's first page, with a request for each node, and returns the keys that those leave.
// Many tasks call take at once. isSum says that the page stands for several ranges. width is a Question's.
func firstPages(ctx context.Context, r *Router, spans []*pb.Span, width int, request func([]*pb.Span) *pb.Request, take func(page *pb.PageResult, isSum bool) error) (rest []*pb.Span, err error) {
	division, err := r.Divide(ctx, spans)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = r.Ask(ctx, division, Question{Request: request, Width: width, Take: func(a Answer) error {
		page := a.Response.GetPage()
		if page == nil {
			return a.Err
		}
		if page.More {
			if bytes.Compare(page.Resume, a.Spans[0].Start) <= 0 {
				return pb.Errorf(pb.Code_INTERNAL, "a page of %s made no progress", keys.Format(keys.Hull(a.Spans)))
			}
			mu.Lock()
			rest = append(rest, keys.Clip(a.Spans, &pb.Span{Start: page.Resume})...)
			mu.Unlock()
		}
		return take(page, a.Spans == nil)
	}})
	return keys.Normalize(rest), err
}
