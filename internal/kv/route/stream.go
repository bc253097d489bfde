package route

import (
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/inflight"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// orderedWidth is how many ranges a scan in key order reads at once. One without order reads
	// nodeWidth for each node, up to a bound that is lower if its pages are large.
	orderedWidth = 16
	// Small ranges take a round trip each and little else, so an ordered scan widens until about
	// flightBytes are on their way, up to smallWidth ranges and a fair share of each node's queue.
	flightBytes    = 16 << 20
	smallWidth     = 256
	smallNodeWidth = 16
	nodeWidth      = 4
	listingWidth   = 128
	totalsWidth    = 1024
	// prefetchBytes bounds the pages that wait for the consumer. Those in flight come on top.
	// Any lane may use the first half. The second is kept for the lanes nearest the consumer, or the
	// far ones would take it all and leave the near ones to be read one page at a time.
	prefetchBytes = 128 << 20
	// headPages is how far the range being consumed is read ahead, whatever the others have taken.
	headPages = 2
	// spareLanes lets an ordered scan without a limit go on past lanes that only wait for the consumer.
	// Among many nodes one is always late, and the scan must go on for as long as it takes.
	spareLanes, spareNodeLanes = 32, 4
	// firstFan is how many pieces are first cut from a long lane.
	firstFan = 4
	// longPage is the size from which a page's time may be the network's.
	longPage = 64 << 10
)

// lane is a run of keys within one range. Its pages are read one after another.
type lane struct {
	// rest is the keys not yet answered.
	rest  []*pb.Span
	busy  bool
	pages []fetched
	// err is why rest could not be read. It waits its turn, since the limit may be reached before it.
	err error
	// guessed is set until the first page of a piece that should have two.
	guessed bool
}

type fetched struct {
	page  *pb.PageResult
	bytes int
	// asked is the keys whose first page it is.
	asked []*pb.Span
}

// stream reads a scan's ranges in parallel, ahead of its consumer.
//
// Every key of the scan is at all times in exactly one place: a page, a lane's rest, or not yet given
// a lane. Only a range's answer moves keys into a page. So when the lanes run out the pages have
// tiled the request, whatever split or moved meanwhile.
type stream struct {
	*scan
	ctx     context.Context
	ordered bool
	arrived sched.Signal
	fetches *sched.Group
	// The consumer alone opens lanes: from queued first, and then from the cutter.
	queued []part
	cutter cutter

	mu    sync.Mutex
	lanes []*lane // in the order of delivery
	// width grows to maxWidth. A scan with a limit starts narrow, so as not to read far past it.
	width, maxWidth int
	busy, bytes     int
	// link bounds busy too, by how quickly long pages arrive.
	link inflight.Limit
	// fan is how many pieces to cut from a long lane. It follows how well such guesses have turned out.
	fan int
	// pageBytes is a running estimate of a page's size, quick to rise and slow to fall.
	pageBytes int
	// barren counts the pages without an item that a scan with a limit has taken since its last item.
	barren int
	// wanted is the scan's left, less the items in the page that is being delivered.
	wanted uint64
}

func (s *scan) stream(outer context.Context, spans []*pb.Span) error {
	ctx, cancel := s.r.rt.WithCancel(outer)
	st := &stream{scan: s, ctx: ctx, arrived: s.r.rt.NewSignal(), fetches: sched.NewGroup(s.r.rt), cutter: cutter{r: s.r}, wanted: s.left, fan: firstFan}
	defer st.fetches.Wait()
	defer cancel()
	st.size()
	if s.reverse() {
		var err error
		if st.queued, err = s.r.divide(ctx, spans); err != nil {
			return err
		}
		slices.Reverse(st.queued)
	} else {
		st.cutter.rest = spans
	}
	for {
		st.open()
		next, idle, err := st.take()
		switch page := next.page; {
		case err != nil:
			return err
		case s.left > 0 && page.GetCount() > s.left && page.Unjudged.GetCount() > 0:
			cancel()
			return s.finishIn(outer, next.asked)
		case page != nil && !s.deliver(page):
			return nil
		case page == nil && !idle:
			// Every fetch ends soon after ctx does, and reports why.
			st.arrived.Wait(context.Background(), sched.Forever)
		case page == nil && !st.unopened():
			return nil
		}
	}
}

func (st *stream) size() {
	adds := st.adds()
	st.ordered = st.left > 0 || st.reverse() || !adds && !st.opts.Unordered
	st.maxWidth = orderedWidth
	if !st.ordered {
		limit := listingWidth
		if adds {
			limit = totalsWidth
		}
		st.maxWidth = min(max(orderedWidth, nodeWidth*len(*st.r.dir.nodes.Load())), limit)
	}
	if st.opts.Narrow {
		st.maxWidth = 1
	}
	if st.width = st.maxWidth; st.left > 0 {
		st.width = 1
	}
}

// resize fits the width of an ordered scan without a limit to the size of its pages.
func (st *stream) resize(pageBytes int) {
	if !st.ordered || !st.eager() {
		return
	}
	st.pageBytes = max(pageBytes, st.pageBytes*7/8)
	st.maxWidth = max(orderedWidth, min(flightBytes/st.pageBytes, smallWidth, smallNodeWidth*len(*st.r.dir.nodes.Load())))
	st.width = min(st.width, st.maxWidth)
}

// cross widens a scan with a limit while it finds nothing, as before the head of a queue. What it may then read
// past its limit stays a fraction of the pages that it has taken.
func (st *stream) cross(taken *pb.PageResult) {
	least, most := orderedWidth, min(listingWidth, smallNodeWidth*len(*st.r.dir.nodes.Load()))
	if st.opts.Narrow {
		least, most = 1, orderedWidth/2
	}
	if st.barren++; taken.Count > 0 {
		st.barren = 0
	}
	st.maxWidth = max(least, min(st.barren/4, most))
	st.width = min(st.width, st.maxWidth)
}

// eager reports whether every key is wanted, and as soon as possible.
func (st *stream) eager() bool { return st.query.Limit == 0 && !st.opts.Narrow }

// reach is how many lanes, from the front, may be read. At most width of them are at any moment.
func (st *stream) reach() int {
	if st.ordered && st.eager() {
		return st.width + max(spareLanes, spareNodeLanes*len(*st.r.dir.nodes.Load()))
	}
	return st.width
}

func (st *stream) unopened() bool { return len(st.queued) > 0 || !st.cutter.done() }

// open adds lanes until there are as many as the stream reaches.
func (st *stream) open() {
	st.mu.Lock()
	room := st.reach() - len(st.lanes)
	st.mu.Unlock()
	for ; room > 0 && st.unopened(); room-- {
		l := new(lane)
		if len(st.queued) > 0 {
			l.rest, st.queued = st.queued[0].spans, st.queued[1:]
		} else if p, err := st.cutter.next(st.ctx); err == nil {
			l.rest = p.spans
		} else {
			l.err, st.cutter.rest = err, nil
		}
		st.mu.Lock()
		st.lanes = append(st.lanes, l)
		st.schedule()
		st.mu.Unlock()
	}
}

// take returns the next page or error, if one is ready. Otherwise idle says that there are no lanes.
// finishIn reads a scan's last items from spans that are known to hold them. It stands in for a page that has more,
// and that cannot be cut, since it does not say how many of its unjudged rows come before the cut.
func (s *scan) finishIn(ctx context.Context, spans []*pb.Span) error {
	last := &scan{r: s.r, opts: s.opts, query: s.page(spans, s.at, s.left), at: s.at, left: s.left, yield: s.yield}
	last.opts.Pinned = s.pinned()
	defer func() { last.pin.Release() }()
	return last.run(ctx)
}

func (st *stream) take() (next fetched, idle bool, err error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for i := 0; i < min(len(st.lanes), st.width) && next.page == nil; {
		l := st.lanes[i]
		if len(l.pages) > 0 {
			next = l.pages[0]
			st.bytes -= l.pages[0].bytes
			l.pages = slices.Delete(l.pages, 0, 1)
		} else if l.err != nil {
			return next, false, l.err
		}
		if len(l.pages) == 0 && len(l.rest) == 0 && l.err == nil {
			// Close the gap from the front: after a great many splits, the tail is long.
			copy(st.lanes[1:], st.lanes[:i])
			st.lanes = st.lanes[1:]
			st.width = min(2*st.width, st.maxWidth)
		} else if i++; st.ordered {
			break
		}
	}
	if page := next.page; page != nil && st.left > 0 {
		st.wanted -= min(st.wanted, page.Count)
		st.cross(page)
	}
	st.schedule()
	return next, len(st.lanes) == 0, nil
}

// schedule starts a fetch in each lane that may have one. The caller holds the mutex.
func (st *stream) schedule() {
	limited, wanted := st.query.Limit > 0 && !st.totals(), st.wanted
	nearer := 0 // bytes that the consumer will take before this lane's next page
	for i, l := range st.lanes[:min(len(st.lanes), st.reach())] {
		for _, f := range l.pages {
			if nearer += f.bytes; limited {
				wanted -= min(wanted, f.page.Count)
			}
		}
		if limited && wanted == 0 || l.err != nil {
			return
		}
		room := (st.bytes < prefetchBytes/2 || st.ordered && nearer < prefetchBytes/2 && st.bytes < prefetchBytes) && st.busy < st.mayFetch() || i == 0 && len(l.pages) < headPages
		if st.opts.Narrow {
			room = len(l.pages) == 0
		}
		if room && !l.busy && len(l.rest) > 0 {
			l.busy = true
			st.busy++
			spans, limit, among := l.rest, wanted, st.busy
			st.fetches.Go(func() { st.advance(l, spans, limit, among) })
		}
	}
}

// mayFetch returns how many pages may be on their way.
func (st *stream) mayFetch() int {
	if st.adds() {
		return st.width
	}
	return min(st.width, st.link.Get())
}

// adds reports whether the pages have only sums.
func (st *stream) adds() bool { return st.totals() || st.query.GetRows().GetCountOnly() }

// advance reads a lane's next page, and divides the lane if its range has split or much of it is left.
func (st *stream) advance(l *lane, spans []*pb.Span, limit uint64, among int) {
	began := st.r.rt.Mono()
	page, rest, err := st.fetch(st.ctx, spans, limit)
	took := st.r.rt.Mono() - began
	var parts []part
	if pb.Is(err, pb.Code_WRONG_RANGE) {
		if parts, err = st.r.divide(st.ctx, spans); st.reverse() {
			slices.Reverse(parts)
		}
	}
	heirs := make([]*lane, len(parts))
	for i, p := range parts {
		heirs[i] = &lane{rest: p.spans}
	}
	size := page.SizeVT()

	defer st.arrived.Notify()
	st.mu.Lock()
	defer st.mu.Unlock()
	l.busy, l.rest, l.err = false, rest, err
	st.busy--
	if page != nil {
		// An empty page still takes memory.
		size += 256
		l.pages = append(l.pages, fetched{page, size, spans})
		st.bytes += size
		if st.resize(size); size < longPage {
			took = 0
		}
		st.link.Arrived(among, took)
		heirs = st.fork(l, spans[0].Start, page)
	}
	if len(heirs) > 0 {
		st.lanes = slices.Insert(st.lanes, slices.Index(st.lanes, l)+1, heirs...)
	}
	if st.ctx.Err() == nil {
		st.schedule()
	}
}

// fork cuts pieces of about two pages from a lane whose latest page began at from, and returns all but
// the first, which the lane keeps. A page must end before the next can be asked for, so without this a
// large range would be read by one core of one replica. The caller holds the mutex.
func (st *stream) fork(l *lane, from []byte, page *pb.PageResult) (heirs []*lane) {
	if l.guessed && page.More {
		st.fan = min(st.fan+1, orderedWidth)
	} else if l.guessed {
		st.fan = max(st.fan-1, 1)
	}
	l.guessed = false
	// Without an order to keep, other ranges are as good to read as more of this one.
	if len(l.rest) == 0 || !st.eager() || st.reverse() || !st.ordered && len(st.lanes) >= st.width {
		return nil
	}
	last := l
	for cut := range guessCuts(from, page.Resume) {
		below, above := keys.Clip(last.rest, &pb.Span{End: cut}), keys.Clip(last.rest, &pb.Span{Start: cut})
		if len(below) == 0 || len(above) == 0 {
			break
		}
		last.rest, last.guessed = below, true
		last = &lane{rest: above}
		if heirs = append(heirs, last); len(heirs) == st.fan {
			break
		}
	}
	return heirs
}
