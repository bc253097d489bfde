package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// LookupOptions says which rows of an index to list. The zero value lists them all.
//
// A value is a string, a number, a Decimal, a bool, nil, or the JSON of one in a json.RawMessage.
type LookupOptions struct {
	// Equal has the values of the first columns.
	Equal []any
	// These bound the column after those, by numbers or by strings. Each may be nil.
	AtLeast, Above, AtMost, Below any
	// Spans, if set, narrows the lookup to some of the index's keys. It asks every range that has any of them.
	Spans []Span

	// At, AfterRewind, Where, Limit, Reverse and KeysOnly are as in ScanOptions.
	At                Timestamp
	AfterRewind       *View
	Where             string
	Limit             int
	Reverse, KeysOnly bool
	// After, if set, is the Cursor of the row to go on from. With the same At, that gives the next page of one answer.
	After string
}

// IndexRow is a row that a lookup has found.
type IndexRow struct {
	Row
	tuple []byte
	order uint32
}

// Cursor returns the row's place in its index, for LookupOptions.After. It holds the key and the indexed values.
func (r IndexRow) Cursor() string {
	return base64.RawURLEncoding.EncodeToString(slices.Concat(binary.BigEndian.AppendUint32(nil, r.order), r.tuple, r.Key))
}

// orderOf starts each cursor of an index. In one on other columns, the cursor would skip rows unseen.
func orderOf(index *pb.SecondaryIndex) uint32 { return uint32(xxhash.Sum64String(index.On)) }

// Found is the answer to a lookup.
type Found struct {
	Listing[IndexRow]
	scanned uint64
	order   uint32
}

// Scanned counts the rows that the nodes have so far read in key order, where the index was not ready or was of no use.
func (f *Found) Scanned() uint64 { return f.scanned }

// Lookup lists the rows that a scan with the same filter would, all as of one timestamp. They are in the order of the index's columns,
// and then of their keys. Check Unjudged afterwards. An index that does not exist gives ErrNotFound.
func (xs Indexes) Lookup(ctx context.Context, name string, opts LookupOptions) *Found {
	f := new(Found)
	f.unpack, f.pages = f.unpackRows, func(yield func(*pb.PageResult, error) bool) {
		f.scanned = 0
		for fresh, begun := false, false; ; fresh = true {
			var err error
			for page, failed := range xs.pages(ctx, f, name, fresh, opts) {
				if err = failed; err != nil {
					break
				}
				if begun, f.scanned = true, f.scanned+page.Lookup.GetScanned(); !yield(page, nil) {
					return
				}
			}
			// The name may stand for another index by now.
			if again := !fresh && !begun && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid)); !again {
				if err != nil {
					yield(nil, err)
				}
				return
			}
		}
	}
	return f
}

func (xs Indexes) pages(ctx context.Context, f *Found, name string, fresh bool, opts LookupOptions) iter.Seq2[*pb.PageResult, error] {
	return func(yield func(*pb.PageResult, error) bool) {
		index, err := xs.declared(ctx, name, fresh)
		var m *merge
		if err == nil {
			f.order = orderOf(index)
			m, err = xs.prepare(index, opts)
		}
		if err == nil {
			err = m.run(ctx, func(page *pb.PageResult) bool { return yield(page, nil) })
		}
		if err != nil {
			yield(nil, failure(ctx, err))
		}
	}
}

func (xs Indexes) prepare(index *pb.SecondaryIndex, opts LookupOptions) (_ *merge, err error) {
	l, err := opts.message(index)
	if err != nil {
		return nil, err
	}
	spans := index.Spans
	if len(opts.Spans) > 0 {
		if spans, err = wireSpans(opts.Spans); err != nil {
			return nil, err
		} else if outside := keys.Subtract(spans, index.Spans); len(outside) > 0 {
			return nil, errorf(ErrInvalid, "the index %s is not over %s, but over %s", index.Name, keys.Format(outside[0]), keys.Format(keys.Hull(index.Spans)))
		}
	}
	q := query{at: opts.At, kind: &pb.Page{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: opts.Reverse, KeysOnly: opts.KeysOnly, Where: opts.Where, Lookup: l}}}}
	if err := opts.AfterRewind.apply(&q, spans); err != nil {
		return nil, err
	}
	page := &pb.Page{Spans: spans, At: q.at.wire(), Query: q.kind.Query}
	m := &merge{client: xs.c, query: page.GetRows(), spans: spans, at: page.At, asOfNow: q.at == AsOfNow, left: uint64(opts.Limit)}
	return m, kinds.Check(&pb.Request{Op: &pb.Request_Page{Page: page}})
}

func (o LookupOptions) message(index *pb.SecondaryIndex) (_ *pb.IndexLookup, err error) {
	switch {
	case o.Limit < 0:
		return nil, errorf(ErrInvalid, "the limit is negative")
	case o.AtLeast != nil && o.Above != nil || o.AtMost != nil && o.Below != nil:
		return nil, errorf(ErrInvalid, "a lookup takes one lower bound and one upper bound at most")
	}
	encode := func(v any) string {
		// The encoder would turn either mistake into another value, and find that one's rows.
		if d, isDecimal := v.(Decimal); isDecimal && d != "" {
			v = json.Number(d)
		} else if s, isText := v.(string); isDecimal || isText && !utf8.ValidString(s) {
			err = errorf(ErrInvalid, "%.80q cannot be looked up, since it is an empty Decimal or is not UTF-8", v)
		}
		text, failed := json.Marshal(v)
		if _, isBytes := v.([]byte); failed != nil || isBytes {
			err = errorf(ErrInvalid, "a value of type %T cannot be looked up: give a string, a number, a bool or nil", v)
		}
		return string(text)
	}
	bound := func(included, excluded any) string {
		if included != nil {
			return encode(included)
		} else if excluded != nil {
			return encode(excluded)
		}
		return ""
	}
	l := &pb.IndexLookup{
		Index: index.Id, On: index.On, Equal: each(o.Equal, encode),
		Low: bound(o.AtLeast, o.Above), LowExcluded: o.Above != nil, High: bound(o.AtMost, o.Below), HighExcluded: o.Below != nil,
	}
	cursor, malformed := base64.RawURLEncoding.DecodeString(o.After)
	l.After, _ = bytes.CutPrefix(cursor, binary.BigEndian.AppendUint32(nil, orderOf(index)))
	if o.After != "" && (malformed != nil || len(l.After) == 0 || len(l.After) == len(cursor)) {
		return nil, errorf(ErrInvalid, "%.80q is not the cursor of a row in the index %s", o.After, index.Name)
	}
	return l, err
}

func (f *Found) unpackRows(page *pb.PageResult, yield func(IndexRow, error) bool) bool {
	tuples := rows.Fields{Rest: page.Lookup.GetTuples()}
	return unpackRows(page, func(row Row, err error) bool { return yield(IndexRow{row, tuples.Bytes(), f.order}, err) })
}
