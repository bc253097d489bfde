package route

import (
	"bytes"
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// The answer to a scan with a limit depends only on its head: the keys up to its last row. So a current one over very many
// ranges needs a linearizable timestamp only for those. It looks where the head ends as of now, picks a timestamp for a little
// more than that, and reads. If rows have gone meanwhile and the head has outgrown those keys, it picks again.

const (
	// headBytes is the largest answer that is kept until it is known to count. A larger one is read again.
	headBytes = 1 << 20
	// firstSpare is how many ranges are taken in from the head's last row on.
	firstSpare = 2
)

// hasHead reports whether the scan is a current one of its first few rows.
func (s *scan) hasHead() bool {
	return s.at == 0 && !s.opts.AsOfNow && s.left > 0 && s.query.GetRows() != nil && !s.query.GetRows().CountOnly
}

// pickForHead is pickInstant for such a scan. It returns the whole answer if it has come by that.
func (s *scan) pickForHead(ctx context.Context) ([]*pb.PageResult, error) {
	beyond, err := s.skipRanges(ctx, s.query.Spans, keys.MaxCurrentRanges)
	if err != nil {
		return nil, err
	}
	if len(beyond) == 0 {
		if err := s.pickInstant(ctx); !pb.Is(err, pb.Code_LIMIT) { // the directory may be behind
			return nil, err
		}
	}
	// Every later timestamp is above this one. So a caller that reads on at the scan's timestamp misses no acknowledged write.
	at, err := s.r.Instant(ctx, s.query.Spans, false)
	if err != nil {
		return nil, err
	}
	look := s.query.GetRows().CloneVT()
	look.KeysOnly = true
	_, rest, err := s.readHead(ctx, look, at)
	for spare := firstSpare; err == nil; spare = min(2*spare, keys.MaxCurrentRanges/2) {
		if beyond, err = s.skipRanges(ctx, rest, spare); err != nil {
			break
		}
		if at, err = s.r.Instant(ctx, keys.Subtract(s.query.Spans, beyond), true); err != nil {
			break
		}
		var pages []*pb.PageResult
		if pages, rest, err = s.readHead(ctx, s.query.GetRows(), at); err == nil && len(keys.Subtract(beyond, rest)) == 0 {
			s.at = at
			return pages, nil
		}
	}
	return nil, err
}

// readHead runs the scan as of a timestamp. It returns the pages unless they are large, and the keys that follow the head.
func (s *scan) readHead(ctx context.Context, query *pb.RowsQuery, at int64) (pages []*pb.PageResult, rest []*pb.Span, err error) {
	var last *pb.PageResult
	count, size := uint64(0), 0
	for last, err = range s.r.Pages(ctx, &pb.Page{Spans: s.query.Spans, At: at, Limit: s.left, Query: &pb.Page_Rows{Rows: query}}, s.opts) {
		if err != nil {
			return nil, nil, err
		}
		if pages, count, size = append(pages, last), count+last.Count, size+last.SizeVT(); size > headBytes {
			pages = nil
		}
	}
	if count < s.left {
		return pages, nil, nil
	}
	var key []byte
	for row, err := range rows.All(last.Rows) {
		if err != nil {
			return nil, nil, err
		}
		key = row.Key
	}
	key = bytes.Clone(key)
	head := &pb.Span{End: keys.Next(key)}
	if s.reverse() {
		head = &pb.Span{Start: key}
	}
	return pages, keys.Subtract(s.query.Spans, []*pb.Span{head}), nil
}

// skipRanges returns what is left of spans after their first n ranges, in the scan's direction.
func (s *scan) skipRanges(ctx context.Context, spans []*pb.Span, n int) ([]*pb.Span, error) {
	if s.reverse() {
		parts, err := s.r.divide(ctx, spans)
		if len(parts) <= n {
			return nil, err
		}
		return keys.Clip(spans, &pb.Span{End: parts[len(parts)-n].spans[0].Start}), nil
	}
	c := cutter{r: s.r, rest: spans}
	for ; !c.done(); n-- {
		if n == 0 {
			return keys.Clip(spans, &pb.Span{Start: c.key()}), nil
		}
		if _, err := c.next(ctx); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
