package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"iter"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/ui/result"
)

const (
	usualPage, longestPage = 1000, 100_000
	// pageBytes ends a page, whatever its limit.
	pageBytes = 4 << 20
)

// Page is a part of a listing. It is put together before any of it is sent, so a failure is always an error, and never a short page.
type Page[T any] struct {
	Items    []result.Encoded[T] `json:"items"`
	AsOf     client.Timestamp    `json:"as_of,omitzero" doc:"The time at which every page of the listing is read."`
	Complete bool                `json:"complete" doc:"True on the last page, and only there."`
	Cursor   string              `json:"cursor,omitzero" doc:"Unless the listing is complete, repeat the request with this to get the next page."`
}

// Paging says which page of a listing is wanted.
type Paging struct {
	Limit  uint64 `json:"limit,omitzero" doc:"The most items in the page: up to 100,000. The default is 1,000, but for lists of transactions. A page also ends at about 4 MiB."`
	Cursor string `json:"cursor,omitzero" doc:"From the page before. All else but the limit must be as it was."`
}

func (p *Paging) paging() *Paging { return p }

// cursor is where a listing goes on. It holds no state on a node, and gives no right that its user lacks.
type cursor struct {
	// Request is a hash of the listing's arguments. With others, the cursor would skip items unseen.
	Request uint64 `json:"r"`
	// Origin is the id of the cluster. A restored one has other data at the same timestamps. Nodes of release 0.4.0 leave it out.
	Origin uint64 `json:"c,omitzero"`
	// At and From fix the listing's times, however they were first given.
	At   client.Timestamp `json:"a,omitzero"`
	From client.Timestamp `json:"f,omitzero"`
	// Permit lets a user who may read only the present go on as of At.
	Permit uint64 `json:"p,omitzero"`
	// The next item has the key Key, or else the position Next: a timestamp, an id or a count, as suits the listing.
	Key  []byte `json:"k,omitzero"`
	Next uint64 `json:"n,omitzero"`
}

// pager makes one page.
type pager struct {
	*call
	// ctx is the call's, for the listing itself. It counts what is read against the node's memory.
	ctx context.Context
	cursor
	resumed bool
	limit   int
	// limited says that the caller chose the limit.
	limited bool
	// after is the view that a diff ends at, if any.
	after *client.View
}

// pager reads the cursor in a listing's input.
func (c *call) pager(in interface{ paging() *Paging }) (*pager, error) {
	asked := *in.paging()
	if asked.Limit > longestPage {
		return nil, problemf(codeLimit, "a page may have %d items; follow its cursor for more", longestPage)
	}
	*in.paging() = Paging{}
	arguments, err := json.Marshal(in)
	if err != nil {
		return nil, invalid("a parameter that must be text is not UTF-8")
	}
	request := xxhash.Sum64(append(arguments, c.r.URL.Path...))
	p := &pager{call: c, ctx: c.metered(), resumed: asked.Cursor != "", limited: asked.Limit != 0, limit: int(cmp.Or(asked.Limit, usualPage))}
	if !p.resumed {
		p.Request = request
		return p, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(asked.Cursor)
	if err != nil || json.Unmarshal(encoded, &p.cursor) != nil || p.Request != request {
		return nil, invalid("the cursor is not from this listing; give it with the same arguments as the request that it came from")
	}
	if p.Origin != 0 && p.Origin != c.Cluster() {
		return nil, invalid("the cursor is from another cluster, or from before a restore; start the listing again")
	}
	if p.Permit != 0 {
		c.Permits.Learn(&pb.Response{Permit: &pb.Permit{At: int64(p.At), Signature: p.Permit}})
	}
	return p, nil
}

// fix sets one of the cursor's times from the request, on the first page.
func (p *pager) fix(at *client.Timestamp, member string, t Time) (err error) {
	if !p.resumed {
		*at, err = p.instant(member, t)
	}
	return err
}

// preferLong is for a listing in which a page costs about as much whatever its length.
func (p *pager) preferLong() {
	if !p.limited {
		p.limit = longestPage
	}
}

// wanted is how many items to ask for. The one past the page shows that there is another page, and where it starts.
func (p *pager) wanted() int { return p.limit + 1 }

// fill makes a page of Ts from the items of a listing. resume notes in the cursor the item that the next page starts with.
// An item for which encode appends nothing is left out, but counts towards the limit.
//
// The listing must have the limit p.wanted(). Without one it reads far ahead, and would take much of the node's memory.
func fill[T, Item any](p *pager, items iter.Seq2[Item, error], encode func([]byte, Item) []byte, resume func(Item)) (*Page[T], error) {
	page, size := &Page[T]{Complete: true}, 0
	buf, left := []byte(nil), p.limit
	for item, err := range items {
		if err != nil {
			return nil, p.loan.explain(err)
		}
		if left--; left < 0 || size >= pageBytes {
			resume(item)
			page.Complete = false
			break
		}
		if len(buf) >= pieceBytes {
			buf = make([]byte, 0, pieceBytes+pieceBytes/8)
		}
		start := len(buf)
		if buf = encode(buf, item); len(buf) == start {
			continue
		}
		page.Items, size = append(page.Items, buf[start:len(buf):len(buf)]), size+len(buf)-start
	}
	return page, page.seal(p)
}

// seal gives a page its time and, unless it is complete, its cursor.
func (page *Page[T]) seal(p *pager) error {
	if page.AsOf = p.At; page.Complete {
		return nil
	}
	p.Permit, p.Origin = p.Permits.Signature(int64(p.At)), p.Cluster()
	encoded, err := json.Marshal(p.cursor)
	page.Cursor = base64.RawURLEncoding.EncodeToString(encoded)
	return err
}

// timed yields a listing's items, and notes in the cursor the time that it reads at.
func timed[Item any](p *pager, listing *client.Listing[Item]) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		listing.All()(yield)
		p.At = listing.At()
	}
}

// appendAs returns a function that appends the JSON of a converted item, for a listing that is too short to need one of its own.
func appendAs[Item, T any](convert func(Item) T) func([]byte, Item) []byte {
	return func(dst []byte, item Item) []byte {
		encoded, _ := json.Marshal(convert(item)) // if it fails, so does the encoding of the page
		return append(dst, encoded...)
	}
}

// whole returns a short list as a listing of one page.
func whole[Item, T any](items []Item, convert func(Item) T) *Page[T] {
	encode := appendAs(convert)
	return &Page[T]{Complete: true, Items: result.Each(items, func(item Item) result.Encoded[T] { return encode(nil, item) })}
}
