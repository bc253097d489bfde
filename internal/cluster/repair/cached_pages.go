package repair

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// A replica's index forgets a rewind when its node restarts, or after an hour. The census must then be read from the versions, which
// lie in the order of keys, and to read one slice of time from those costs a seek for each key. So such a page brings its census along.
//
// Once a round has filled a share of its room with those, it passes each further one on to some node, which sorts it by time. The
// part then counts as omitted, and has an address. Whoever counts a slice asks those nodes first, and the ranges for the other keys.

// caching is how a round passes its pages on. The plan's mutex guards it.
type caching struct {
	// takers are the nodes that have yet to fail to cache a page, once they have been sought. turn picks among them.
	takers []uint32
	sought bool
	turn   int
}

// cachePage returns where it has cached a page's census, if that is called for and some node would.
func cachePage(ctx context.Context, p *Plan, s *source, covered *pb.Span, page *pb.PageResult) address {
	const keptShare = 8
	r, census := p.round, page.Census
	if r == nil || !p.env.hasCaches() || s.spanDeletes || s.tally || len(census.GetWrites()) == 0 || len(census.Alone) > 0 {
		return address{}
	}
	p.mu.Lock()
	fits := r.sent+censusBytes(census) <= givenRoom(p.env)/keptShare
	p.mu.Unlock()
	if fits {
		return address{}
	}
	put := &pb.UseCache{To: p.To, At: r.at, Put: &pb.UseCache_Page{Span: covered, Writes: census.Writes}}
	for node, ok := nextTaker(ctx, p, r); ok; node, ok = nextTaker(ctx, p, r) {
		if id := p.env.askCache(ctx, node, cachePatience, put).GetId(); id != 0 {
			return address{node, id}
		}
		p.mu.Lock()
		r.takers = slices.DeleteFunc(r.takers, func(taker uint32) bool { return taker == node })
		p.mu.Unlock()
	}
	return address{}
}

func nextTaker(ctx context.Context, p *Plan, r *round) (node uint32, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !r.sought {
		p.mu.Unlock()
		leaders, _ := p.env.leadersOf(ctx, p.Spans) // the reading meets any error that matters
		if p.mu.Lock(); !r.sought {
			r.takers, r.sought = append(slices.Clip(leaders), p.env.Node), true
		}
	}
	if r.turn++; len(r.takers) == 0 {
		return 0, false
	}
	return r.takers[r.turn%len(r.takers)], true
}

// byNode puts addresses together, so many to a question. It reorders them.
func byNode(cached []address) (questions []*pb.CountSlice_CachedPages) {
	const mostPages = 512
	cached = slices.DeleteFunc(cached, func(a address) bool { return a.id == 0 })
	slices.SortStableFunc(cached, func(a, b address) int { return cmp.Compare(a.node, b.node) })
	var last *pb.CountSlice_CachedPages
	for _, a := range cached {
		if last == nil || last.Node != a.node || len(last.Ids) == mostPages {
			last = &pb.CountSlice_CachedPages{Node: a.node}
			questions = append(questions, last)
		}
		last.Ids = append(last.Ids, a.id)
	}
	return questions
}

// takeCached counts the writes that caches have of one of the sources, and returns the spans that are still to be read.
func (c *counting) takeCached(ctx context.Context, i int) ([]*pb.Span, error) {
	req, source := c.req, c.req.Sources[i]
	if len(source.Cached) == 0 {
		return source.Spans, nil
	}
	var times []int64
	if req.OnlyWanted {
		times = slices.Sorted(slices.Values(req.WantedTimes))
	}
	var mu sync.Mutex
	var taken []*pb.Span
	err := c.parallel(ctx, len(source.Cached), leastReaders, func(ctx context.Context, j int) error {
		ask := &pb.UseCache{To: req.To, At: req.At, Pages: source.Cached[j].Ids, After: req.After, UpTo: req.UpTo, WantedTimes: times}
		for _, page := range c.askCache(ctx, source.Cached[j].Node, RangePatience, ask).GetPages() {
			if page.Span == nil {
				return errMalformedCensus
			} else if err := c.take(&pb.Census{Writes: page.Writes}, page.Span, uint32(i), 0); err != nil {
				return err
			}
			mu.Lock()
			taken = append(taken, page.Span.CloneVT())
			mu.Unlock()
		}
		return nil
	})
	return keys.Subtract(source.Spans, keys.Normalize(taken)), err
}

// cachedPage is a census with its writes in the order of time.
type cachedPage struct {
	span   *pb.Span
	origin int64
	writes spill.List[byte]
	// marks locate every markEvery-th write.
	marks []mark
}

type mark struct {
	at         int64
	start, end uint32
}

const markEvery, markBytes = 256, 16

func (c *cachedPage) sizes() (bulk, rest int64) {
	return int64(c.writes.Len()), int64(markBytes*cap(c.marks) + partBytes)
}

func (c *cachedPage) moveTo(disk *spill.Store) { c.writes.MoveTo(disk) }

func (e *Env) putPage(req *pb.UseCache) (id uint64, err error) {
	packed := req.Put.Writes
	var all []mark
	for rest, w := packed, new(chain.Counted); len(rest) > 0; {
		start := len(packed) - len(rest)
		if rest = w.Cut(rest, req.To); w.At <= 0 {
			return 0, errMalformedCensus
		}
		all = append(all, mark{w.At, uint32(start), uint32(len(packed) - len(rest))})
	}
	e.Runtime.Yield()
	slices.SortFunc(all, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	page, writes := &cachedPage{span: req.Put.Span.CloneVT(), origin: req.To}, make([]byte, 0, len(packed))
	for i, m := range all {
		if i%markEvery == 0 {
			page.marks = append(page.marks, mark{at: m.at, start: uint32(len(writes))})
		}
		writes = append(writes, packed[m.start:m.end]...)
	}
	page.writes = spill.Of(nil, writes)
	encoded, err := req.MarshalVT()
	return e.keepInCache(req.At, xxhash.Sum64(encoded), page), err
}

// share returns the writes that a request asks for.
func (c *cachedPage) share(req *pb.UseCache) *pb.UseCache_Page {
	after := func(at int64) int { return sort.Search(len(c.marks), func(i int) bool { return c.marks[i].at > at }) }
	start, end := 0, c.writes.Len()
	if i := after(req.After); i > 0 {
		start = int(c.marks[i-1].start)
	}
	if i := after(max(req.After, req.UpTo)); i < len(c.marks) {
		end = int(c.marks[i].start)
	}
	share, rest := &pb.UseCache_Page{Span: c.span}, make([]byte, end-start)
	c.writes.Read(start, rest)
	for w := new(chain.Counted); len(rest) > 0; {
		next := w.Cut(rest, c.origin)
		if w.At > req.UpTo {
			break
		}
		if _, isWanted := slices.BinarySearch(req.WantedTimes, w.At); w.At > req.After && (isWanted || len(req.WantedTimes) == 0) {
			share.Writes = append(share.Writes, rest[:len(rest)-len(next)]...)
		}
		rest = next
	}
	return share
}
