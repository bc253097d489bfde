package client

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Listing is the answer to a read that may be too large to hold. Nothing is sent until it is ranged
// over. It is for one goroutine.
//
// A listing that lasts pins the history that it reads, so it does not fail when its timestamp leaves
// the retention window. If the pin cannot be had it carries on, and may fail with ErrTooOld.
type Listing[T any] struct {
	pages iter.Seq2[*pb.PageResult, error]
	// unpack yields a page's items, and reports whether to go on.
	unpack   func(*pb.PageResult, func(T, error) bool) bool
	at       Timestamp
	unjudged *pb.Unjudged
	erased   []*pb.Span
}

// All yields the items. A failure is yielded last, so a loop that ends without one has seen them all.
// Ranging over it again repeats the read.
func (l *Listing[T]) All() iter.Seq2[T, error] { return l.items(func([]byte) {}) }

// Borrow is All for a loop that keeps nothing: the bytes of an item are valid only until the next is
// asked for. A long scan then makes next to no garbage.
func (l *Listing[T]) Borrow() iter.Seq2[T, error] { return l.items(rows.Recycle) }

// items yields the items, and passes each page's packed rows to done after the last of them.
func (l *Listing[T]) items(done func([]byte)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		l.unjudged, l.erased = nil, nil
		for page, err := range l.pages {
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			l.at, l.unjudged = Timestamp(page.At), rows.AddUnjudged(l.unjudged, page.Unjudged)
			l.erased = append(l.erased, each(page.Erased, (*pb.Span).CloneVT)...)
			if !l.unpack(page, yield) {
				return
			}
			done(page.Rows)
		}
	}
}

// At returns the timestamp that the listing reads at. It is known from the first item on, or once an
// empty listing has ended.
func (l *Listing[T]) At() Timestamp { return l.at }

// Unjudged counts the items that the listing has left out so far, because its Where has no result for them.
func (l *Listing[T]) Unjudged() Unjudged { return unjudgedOf(l.unjudged) }

// Erased returns the erased spans that the listing has crossed so far. It has no items of theirs, at any time.
func (l *Listing[T]) Erased() []Span { return spansOf(keys.Normalize(l.erased)) }

// Collect returns all the items, or else an error and none of them.
func (l *Listing[T]) Collect() ([]T, error) {
	var items []T
	for item, err := range l.All() {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

// unpackList is Listing.unpack for items that a page holds as messages.
func unpackList[Wire, T any](list func(*pb.PageResult) []Wire, convert func(Wire) T) func(*pb.PageResult, func(T, error) bool) bool {
	return func(page *pb.PageResult, yield func(T, error) bool) bool {
		for _, item := range list(page) {
			if !yield(convert(item), nil) {
				return false
			}
		}
		return true
	}
}

// query is a read of spans, before its arguments have been checked.
type query struct {
	spans []Span
	at    Timestamp
	limit int
	start []byte
	opts  route.ReadOptions
	// kind has only its Query set.
	kind *pb.Page
	// view, if set, is what to read.
	view *View
}

func (c *Client) pages(ctx context.Context, q query) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		set, err := wireSpans(q.spans)
		if q.limit < 0 || q.opts.Replica < 0 {
			err = errorf(ErrInvalid, "a limit or a replica's number is negative")
		}
		q := q
		if err == nil && len(set) > 0 {
			err = q.view.apply(&q, set)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		if len(q.start) > 0 {
			rest := &pb.Span{Start: q.start}
			if q.kind.GetRows().GetReverse() {
				rest = &pb.Span{End: keys.Next(q.start)}
			}
			if set = keys.Clip(set, rest); len(set) == 0 {
				yield(nil, errorf(ErrInvalid, "the key to start at is past the end of the spans"))
				return
			}
		}
		q.opts.AsOfNow = q.at == AsOfNow
		for page, err := range c.router.Pages(ctx, &pb.Page{Spans: set, At: q.at.wire(), Limit: uint64(q.limit), Query: q.kind.Query}, q.opts) {
			if !yield(page, failure(ctx, err)) {
				return
			}
		}
	}
}

// total passes each page of a query to add, and returns the timestamp that it read at.
func total(pages iter.Seq2[*pb.PageResult, error], add func(*pb.PageResult)) (at Timestamp, err error) {
	for page, err := range pages {
		if err != nil {
			return 0, err
		}
		at = Timestamp(page.At)
		add(page)
	}
	return at, nil
}

// Row is a key and its value. Both point into the page that brought them. Unless they come from
// Listing.Borrow they are safe to keep, but keep that page in memory.
type Row struct {
	Key, Value []byte
	// At and Tag say when and by whom the value was written.
	At  Timestamp
	Tag string
}

// ScanOptions changes what a scan reads. The zero value reads every current row, in key order.
type ScanOptions struct {
	// At is a timestamp, Current or AsOfNow.
	At Timestamp
	// AfterRewind, if set, is read in place of the real data.
	AfterRewind *View
	// Where, if set, has the nodes return only the rows for which it is true. It is an expression in CEL over key and
	// value, such as `value.total > 100`. Values are parsed as JSON. Check Listing.Unjudged afterwards.
	Where string
	// Limit is the most rows to return, if it is not 0.
	Limit int
	// Start, if set, leaves out the keys below it, or with Reverse those above it. With At and Limit,
	// it takes a listing up where another ended.
	Start             []byte
	Reverse, KeysOnly bool
	// Unordered returns rows as they arrive, which is faster over very many ranges.
	// Limit and Reverse override it.
	Unordered bool
	// Replica, if not 0, has only each range's nth replica answer, counting round and round.
	// It is for checking replicas against each other.
	Replica int
}

// Scan lists the rows in spans, all as of one timestamp. It reads ranges in parallel, in bounded memory.
func (c *Client) Scan(ctx context.Context, spans []Span, opts ScanOptions) *Listing[Row] {
	return &Listing[Row]{unpack: unpackRows, pages: c.pages(ctx, query{
		spans: spans, at: opts.At, limit: opts.Limit, start: opts.Start, view: opts.AfterRewind,
		opts: route.ReadOptions{Unordered: opts.Unordered, Replica: opts.Replica},
		kind: &pb.Page{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: opts.Reverse, KeysOnly: opts.KeysOnly, Where: opts.Where}}},
	})}
}

func unpackRows(page *pb.PageResult, yield func(Row, error) bool) bool {
	for row, err := range rows.All(page.Rows) {
		if err != nil {
			yield(Row{}, &Error{Message: err.Error()})
			return false
		}
		if !yield(Row{Key: row.Key, Value: row.Value, At: Timestamp(row.At), Tag: row.Tag}, nil) {
			return false
		}
	}
	return true
}

// Count returns the number of rows in spans, counted on the nodes, and the timestamp that it read at.
func (c *Client) Count(ctx context.Context, spans []Span, at Timestamp) (n uint64, readAt Timestamp, err error) {
	return c.count(ctx, spans, at, nil)
}

func (c *Client) count(ctx context.Context, spans []Span, at Timestamp, view *View) (n uint64, readAt Timestamp, err error) {
	q := query{spans: spans, at: at, view: view, kind: &pb.Page{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{CountOnly: true}}}}
	if readAt, err = total(c.pages(ctx, q), func(page *pb.PageResult) { n += page.Count }); err != nil {
		return 0, 0, err
	}
	return n, readAt, nil
}

// HistoryOptions bounds a history.
type HistoryOptions struct {
	// At is the latest timestamp of interest; 0 means now.
	At Timestamp
	// Limit is the most versions to return, if it is not 0.
	Limit int
	// Transactions fills in Version.Transaction.
	Transactions bool
}

// History lists a key's versions, newest first, back to the one in force at the earliest readable
// time. Deletions and the versions that rewinds made are included.
func (c *Client) History(ctx context.Context, key []byte, opts HistoryOptions) *Listing[Version] {
	q := query{spans: []Span{Key(key)}, at: opts.At, limit: opts.Limit, kind: &pb.Page{Query: &pb.Page_History{History: &pb.HistoryQuery{Transactions: opts.Transactions}}}}
	return &Listing[Version]{unpack: unpackList((*pb.PageResult).GetVersions, versionOf), pages: c.pages(ctx, q)}
}

// instant returns at, or for 0 and AsOfNow a timestamp that includes every acknowledged write in
// spans. That is never below floor, so a floor in the future fails the read as ErrFuture.
func (c *Client) instant(ctx context.Context, spans []Span, at, floor Timestamp) (Timestamp, error) {
	if at.wire() != 0 {
		return at, nil
	}
	set, err := wireSpans(spans)
	if err == nil {
		err = keys.CheckSpans(set)
	}
	if err != nil {
		return 0, failure(ctx, err)
	}
	now, err := c.router.Instant(ctx, set, false)
	return max(Timestamp(now), floor), failure(ctx, err)
}
