package route

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A page of versions can end inside a key, which no other page does. The two ways to read them here both finish such a key.

// versionsWidth is how many requests PollVersions has under way. Each answer may be a few MiB.
const versionsWidth = 32

// Versions is Pages for a VersionsQuery. Unless the options allow any order, the versions come by key and newest first.
// In any case, the pages of one key follow each other.
func (r *Router) Versions(ctx context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, opts ...ReadOptions) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		for page, err := range r.Pages(ctx, versionsPage(spans, at, q), opts...) {
			for {
				if !yield(page, err) || err != nil {
					return
				}
				if !unfinished(page) {
					break
				}
				page, err = r.continueKey(ctx, page, q, options(opts))
			}
		}
	}
}

func versionsPage(spans []*pb.Span, at int64, q *pb.VersionsQuery) *pb.Page {
	return &pb.Page{Spans: spans, At: at, Query: &pb.Page_Versions{Versions: q}}
}

func unfinished(page *pb.PageResult) bool { return page.GetKeyVersions().GetUnfinishedAt() != 0 }

// continueKey reads the next page of the key that a page left unfinished.
func (r *Router) continueKey(ctx context.Context, last *pb.PageResult, q *pb.VersionsQuery, opts ReadOptions) (*pb.PageResult, error) {
	q = q.CloneVT()
	q.UpTo = last.KeyVersions.UnfinishedAt
	s := &scan{r: r, opts: opts, query: versionsPage(nil, last.At, q)}
	page, err := s.ask(ctx, []*pb.Span{keys.Point(last.KeyVersions.UnfinishedKey)}, last.At, 0)
	if page.GetKeyVersions().GetUnfinishedAt() >= q.UpTo {
		return nil, pb.Errorf(pb.Code_INTERNAL, "a page of versions made no progress")
	}
	return page, err
}

// VersionPoll is a read of versions in ranges of which most may have none.
type VersionPoll struct {
	Spans []*pb.Span
	// Query returns the timestamp and the query for the next request. It may ask for less than it did before, and never for more.
	Query func() (at int64, q *pb.VersionsQuery)
	// Take is given the versions, in no order. Both functions are called from many tasks at once.
	Take func([]*pb.KeyVersion)
}

// PollVersions asks for every range's first page with one request for each node, and then reads what those left.
// If it returns nil, Take has been given, once, every version that the narrowest query asked for. It takes no pin.
func (r *Router) PollVersions(ctx context.Context, p VersionPoll) (err error) {
	request := func(spans []*pb.Span) *pb.Request {
		at, q := p.Query()
		return &pb.Request{Op: &pb.Request_Page{Page: versionsPage(spans, at, q)}}
	}
	for rest := p.Spans; len(rest) > 0 && err == nil; {
		rest, err = firstPages(ctx, r, rest, versionsWidth, request, func(page *pb.PageResult, _ bool) error { return r.takeWholeKeys(ctx, p, page) })
	}
	return err
}

// takeWholeKeys passes on a page's versions, and then the rest of its last key's.
func (r *Router) takeWholeKeys(ctx context.Context, p VersionPoll, page *pb.PageResult) (err error) {
	for err == nil {
		if p.Take(page.GetKeyVersions().GetVersions()); !unfinished(page) {
			break
		}
		_, q := p.Query()
		page, err = r.continueKey(ctx, page, q, ReadOptions{})
	}
	return err
}
