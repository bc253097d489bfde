package route

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A lookup asks for the routes after the one it needs as well. Their number grows with each
	// lookup and each caller who waits, so a command that reads one key stays cheap and a busy client soon has them all.
	firstPrefetch = 64
	maxPrefetch   = 4096
	// lookupTimeout bounds one node's answer to a lookup.
	lookupTimeout = 2 * time.Second
	// repairPause and maxRepairs cap what one router asks of the meta range in a wide outage.
	repairPause = 10 * time.Millisecond
	maxRepairs  = 4096
	// Wide lookups reach further and further while they come within explorationGap of each other.
	explorationGap = time.Second
	// surveyPause is the least time between two surveys in the background.
	surveyPause = 200 * time.Millisecond
	// nodesLife is how long lookups go without the registry once one has brought it.
	nodesLife = time.Second
)

// Locate returns the cached route for key, after looking it up if there is none.
func (r *Router) Locate(ctx context.Context, key []byte) (*pb.Route, error) {
	seg, err := r.locate(ctx, key)
	if err != nil {
		return nil, err
	}
	return seg.Route(), nil
}

func (r *Router) locate(ctx context.Context, key []byte) (segment, error) {
	if seg := r.dir.find(key); seg.Known() {
		return seg, nil
	}
	c := call{r: r, ctx: ctx}
	c.begin()
	defer c.end()
	return c.locate(key)
}

func (c *call) locate(key []byte) (segment, error) {
	for misses := 0; ; misses++ {
		in := c.r.dir.ranges
		if c.req.Meta {
			in = c.r.dir.meta
		}
		if seg := find(in, key); seg.Known() {
			return seg, nil
		}
		c.bound()
		if misses > 0 {
			c.backOff(nodePause)
		}
		if c.timeLeft() == 0 {
			if c.req.Meta {
				return segment{}, c.expire("the meta range")
			}
			return segment{}, c.expire(fmt.Sprintf("the range that holds %q", key))
		}
		if err := c.discover(key, misses > 0); err != nil {
			return segment{}, c.fail(err)
		}
	}
}

// discover makes one attempt to find a missing route. Its error is one that retrying cannot cure.
func (c *call) discover(key []byte, retry bool) *pb.Error {
	var out outcome
	if c.req.Meta {
		out = c.r.lookup(c.ctx, &pb.Lookup{}, retry)
	} else {
		w := &lookupRequest{span: &pb.Span{Start: slices.Clone(key)}, fresh: retry, done: c.r.rt.NewSignal()}
		c.r.misses.add(w)
		if !w.done.Wait(c.ctx, sched.Forever) {
			return nil
		}
		out = w.outcome
	}
	for _, cause := range out.causes {
		c.note(cause.from, cause.err)
	}
	return out.err
}

// outcome is the result of one round of asking for a lookup: an answer, a refusal, or only causes.
type outcome struct {
	answered bool
	// covered is the keys that the answer had routes for, if any.
	covered *pb.Span
	err     *pb.Error
	causes  []cause
}

func (r *Router) lookup(ctx context.Context, q *pb.Lookup, anyone bool) outcome {
	// The registry of a large cluster costs more than a thousand routes, and a new client makes many lookups in a row.
	q.WithNodes = q.Span == nil || q.Fresh || r.rt.Mono() >= time.Duration(r.nodesDue.Load())
	q.Packed = q.Span != nil && (r.cfg.Self != 0 || r.packs.Load())
	c := call{r: r, ctx: ctx}
	c.req.Op, c.req.TimeoutMs = &pb.Request_Lookup{Lookup: q}, uint32(lookupTimeout.Milliseconds())
	resp, err := c.round(anyone)
	if err != nil {
		return outcome{err: pb.AsError(err)}
	}
	if resp == nil {
		return outcome{causes: c.causes}
	}
	return outcome{answered: true, covered: r.absorb(resp), causes: c.causes}
}

// absorb learns all that the answer to a lookup says, and returns the keys that it has routes for.
func (r *Router) absorb(resp *pb.Response) *pb.Span {
	result := resp.GetLookup()
	var yields func(*trouble) bool
	if r.cfg.Self == 0 {
		yields = (*trouble).hopeless
	}
	if r.packs.Store(result.GetPacks()); len(result.GetNodes()) > 0 {
		r.dir.mergeNodes(result.Nodes, false)
		r.nodesDue.Store(int64(r.rt.Mono() + nodesLife))
	}
	r.dir.setMeta(result.GetMeta(), yields)
	r.window.Store(&window{retention: result.GetRetention(), now: resp.Clock, heard: r.rt.Mono()})
	return r.dir.absorb(result, yields)
}

// Survey asks any node for the registry, the meta range's route and the retention window.
// It also returns that node's clock. It works while the meta range is down.
func (r *Router) Survey(ctx context.Context) (*pb.LookupResult, int64, error) {
	for again := true; ; again = false {
		resp, err := r.Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}})
		if err != nil {
			return nil, 0, err
		}
		r.absorb(resp)
		if f := r.favourite.Load(); f != nil && r.hasLeft(*f) {
			if r.favourite.CompareAndSwap(f, nil); again {
				continue
			}
		}
		return resp.GetLookup(), resp.Clock, nil
	}
}

// surveySoon asks another node, in the background, in case an address or the meta range has moved.
func (r *Router) surveySoon() {
	now, last := r.rt.Mono(), r.surveyed.Load()
	if (last == 0 || now-time.Duration(last) >= surveyPause) && r.surveyed.CompareAndSwap(last, int64(now)) {
		r.rt.Go(func() { r.lookup(context.Background(), &pb.Lookup{}, true) })
	}
}

// lookupRequest is a request for the routes from the start of span.
type lookupRequest struct {
	span *pb.Span
	// fresh is set when a node's cache has already failed to help.
	fresh bool
	// wide is set when every route in span is wanted.
	wide bool
	// done, if not nil, is notified after outcome is set.
	done    sched.Signal
	outcome outcome
}

// finder looks routes up, one request at a time. It takes the requests that have gathered in key
// order, so that each lookup's prefetch grants the requests after it: ten thousand callers that start
// cold cost about one lookup for every maxPrefetch ranges.
type finder struct {
	r *Router
	// repair is set if the requests are for routes that are cached and have failed.
	repair bool

	mu       sync.Mutex
	requests []*lookupRequest
	running  bool
	// The rest belongs to the running task. reach is the limit of the last wide lookup, which ended at explored.
	prefetch, reach int
	explored        time.Duration
}

func (f *finder) add(w *lookupRequest) {
	f.mu.Lock()
	if w.done != nil || len(f.requests) < maxRepairs {
		f.requests = append(f.requests, w)
	}
	start := !f.running
	f.running = true
	f.mu.Unlock()
	if start {
		f.r.rt.Go(f.run)
	}
}

func (f *finder) take() []*lookupRequest {
	f.mu.Lock()
	defer f.mu.Unlock()
	requests := f.requests
	f.requests, f.running = nil, len(requests) > 0
	return requests
}

func (f *finder) run() {
	for requests := f.take(); len(requests) > 0; requests = f.take() {
		slices.SortStableFunc(requests, func(a, b *lookupRequest) int { return bytes.Compare(a.span.Start, b.span.Start) })
		f.prefetch = min(max(2*f.prefetch, firstPrefetch*len(requests)), maxPrefetch)
		var answered *pb.Span
		var out outcome
		for _, w := range requests {
			key := w.span.Start
			if (answered == nil || !keys.Contains(answered, key)) && (f.repair || !f.r.dir.find(key).Known()) {
				answered, out = f.grant(w)
			}
			if w.done != nil {
				w.outcome = out
				w.done.Notify()
			}
		}
	}
}

// grant looks up one request. It returns the keys for which asking again now would tell nothing more.
func (f *finder) grant(w *lookupRequest) (*pb.Span, outcome) {
	key := w.span.Start
	q := &pb.Lookup{Span: w.span, Limit: firstPrefetch, Fresh: w.fresh || f.repair}
	switch {
	case !f.repair:
		if f.r.mustSettle() {
			f.r.settle()
		}
		q.Span = &pb.Span{Start: key, End: f.r.dir.find(key).End()}
		if f.r.cfg.DialAtOnce == 0 || len(*f.r.dir.nodes.Load()) > 0 { // a client's first goes to a seed, and stays small
			q.Limit = uint32(f.prefetch)
		}
	case w.wide:
		// Where one range has split its neighbours often have, and a lookup for each would be in series.
		if f.r.rt.Mono()-f.explored > explorationGap {
			f.reach = 0
		}
		f.reach = min(4*max(f.reach, firstPrefetch), maxPrefetch)
		q.Span, q.Limit = &pb.Span{Start: key}, uint32(f.reach)
		defer func() { f.explored = f.r.rt.Mono() }()
	default:
		// Ranges that sit side by side tend to have moved together.
		q.Span = &pb.Span{Start: key}
		defer sched.Sleep(context.Background(), f.r.rt, repairPause)
	}
	// While the meta range is down another node may know more, from replicas of its own.
	out := f.r.lookup(context.Background(), q, q.Fresh && f.r.rt.Uint64()%2 == 0)
	found := f.r.dir.find(key).Known()
	if found && out.covered != nil {
		return &pb.Span{Start: key, End: out.covered.End}, out
	}
	if !found && out.answered {
		out.causes = append(out.causes, cause{target{address: "the directory"}, errNoRoute})
	}
	return q.Span, out
}

var errNoRoute = pb.Errorf(pb.Code_UNAVAILABLE, "no route is known")
