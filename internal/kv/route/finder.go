package route

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A lookup brings the routes around the one that is needed too. A call that has to wait for one buys usualPrefetch, which
	// cost about as much as the wait. So a client learns as fast as it is used, and a thousand that start together never all
	// fetch every route at once. The first lookup is smaller, since it goes to a seed and may be a command's only one.
	firstPrefetch, usualPrefetch, maxPrefetch = 64, 128, 4096
	// A client of more than fewNodes makes its later lookups at any of them.
	fewNodes = 4
	// lookupWidth is how many lookups of missing routes are under way at once.
	lookupWidth = 16
	// A router that has made busyLookups in busySpell is about to need most routes, so it asks for whole holes in its directory.
	busyLookups, busySpell = 64, 500 * time.Millisecond
	// repairPause and maxRepairs cap what one router asks of the meta range in a wide outage.
	repairPause = 10 * time.Millisecond
	maxRepairs  = 4096
	// Wide lookups reach further and further while they come within explorationGap of each other.
	explorationGap = time.Second
)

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

func (w *lookupRequest) answer(out outcome) {
	if w.done != nil {
		w.outcome = out
		w.done.Notify()
	}
}

// finder gathers requests for routes while it is busy, and serves them in key order, so that one lookup grants many.
type finder struct {
	r     *Router
	serve func(sorted []*lookupRequest)

	mu       sync.Mutex
	requests []*lookupRequest
	running  bool
	// The rest belongs to the running task. reach is the limit of the last lookup, which may be followed by a wider one.
	// It ended at the time explored, and at the key frontier.
	reach    int
	explored time.Duration
	frontier atomic.Pointer[[]byte]
	// granted counts the lookups that have brought routes in the busySpell that ends at spellEnds.
	granted   atomic.Int64
	spellEnds time.Duration
	// leftSeed says that a node has been picked at random for the lookups.
	leftSeed bool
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
		f.serve(requests)
	}
}

// findMissing serves requests for routes that the directory lacks. It divides them into runs, and looks up all runs at once.
// So a few callers wait for one round trip, and ten thousand cost about one lookup for every maxPrefetch ranges.
func (f *finder) findMissing(requests []*lookupRequest) {
	r := f.r
	if f.reach == 0 {
		f.reach = firstPrefetch
		for _, w := range f.findFirst(requests, nil) {
			f.add(w) // to be served with those that have come meanwhile
		}
		return
	}
	if requests = r.stillMissing(requests); len(requests) == 0 {
		return
	}
	// Every client has the same few seeds, which cannot send them all every route.
	if !f.leftSeed && r.cfg.Client && r.dir.NodeCount() > fewNodes {
		if some := r.shuffled(false); len(some) > 0 {
			r.favourite.Store(&some[0])
		}
		f.leftSeed = true
	}
	if f.isBusy() {
		f.fillHoles(requests)
		if requests = r.stillMissing(requests); len(requests) == 0 {
			return
		}
	}
	each := (len(requests) + lookupWidth - 1) / lookupWidth
	if frontier := f.frontier.Load(); frontier != nil && bytes.Equal(requests[0].span.Start, *frontier) {
		f.reach = min(4*f.reach, maxPrefetch) // somebody is going through the ranges in order
	} else {
		f.reach = min(usualPrefetch*each, maxPrefetch)
	}
	runs := slices.Collect(slices.Chunk(requests, each))
	ends := make([][]byte, len(runs))
	for i, next := range runs[1:] {
		ends[i] = keys.Next(next[0].span.Start)
	}
	sched.Parallel(r.rt, len(runs), len(runs), func(i int) {
		for run := runs[i]; len(run) > 0; {
			run = r.stillMissing(f.findFirst(run, ends[i]))
		}
	})
}

// isBusy reports whether many lookups have been made lately. That stays so for as long as routes keep being missed.
func (f *finder) isBusy() bool {
	now := f.r.rt.Mono()
	if now >= f.spellEnds {
		f.granted.Store(0)
	}
	granted := f.granted.Load()
	if granted == 0 || granted >= busyLookups {
		f.spellEnds = now + busySpell
	}
	return granted >= busyLookups
}

// fillHoles makes one lookup for each hole in the directory that some requests fall in. It may not reach the end of a long one.
func (f *finder) fillHoles(requests []*lookupRequest) {
	var holes []*pb.Span
	for _, w := range requests {
		if seg := f.r.dir.find(w.span.Start); !w.fresh && !seg.Known() && (holes == nil || !keys.Contains(holes[len(holes)-1], w.span.Start)) {
			holes = append(holes, seg.Span())
		}
	}
	sched.Parallel(f.r.rt, len(holes), lookupWidth, func(i int) {
		if f.granted.Load() > 0 && f.r.grant(&pb.Lookup{Span: holes[i], Limit: maxPrefetch}).covered == nil {
			f.granted.Store(0) // in an outage, calls are not to wait for two lookups each
		}
	})
}

// findFirst looks up routes from the first of some requests, as far as end at most. It returns those that it has not answered.
func (f *finder) findFirst(requests []*lookupRequest, end []byte) []*lookupRequest {
	r, key := f.r, requests[0].span.Start
	span := keys.Intersect(&pb.Span{Start: key, End: r.dir.find(key).End()}, &pb.Span{End: end})
	out, n := r.grant(&pb.Lookup{Span: span, Limit: uint32(f.reach), Fresh: requests[0].fresh}), 1
	if out.covered != nil {
		f.frontier.Store(&out.covered.End)
		f.granted.Add(1)
	}
	// If that has failed, asking again now would tell nothing more of the keys that it was for.
	for failed := !r.dir.find(key).Known(); failed && n < len(requests) && keys.Contains(span, requests[n].span.Start); {
		n++
	}
	for _, w := range requests[:n] {
		w.answer(out)
	}
	return requests[n:]
}

// stillMissing answers the requests whose routes have come, and returns the others.
func (r *Router) stillMissing(requests []*lookupRequest) []*lookupRequest {
	return slices.DeleteFunc(requests, func(w *lookupRequest) bool {
		known := r.dir.find(w.span.Start).Known()
		if known {
			w.answer(outcome{})
		}
		return known
	})
}

// repair serves requests for routes that are cached and have failed, one lookup at a time.
func (f *finder) repair(requests []*lookupRequest) {
	var answered *pb.Span
	var out outcome
	for _, w := range requests {
		if key := w.span.Start; answered == nil || !keys.Contains(answered, key) {
			if out, answered = f.repairOne(w), (&pb.Span{Start: key}); out.covered != nil {
				answered.End = out.covered.End
			}
		}
		w.answer(out)
	}
}

func (f *finder) repairOne(w *lookupRequest) outcome {
	// Ranges that sit side by side tend to have moved together.
	q := &pb.Lookup{Span: &pb.Span{Start: w.span.Start}, Limit: firstPrefetch, Fresh: true}
	if w.wide {
		// Where one range has split its neighbours often have, and a lookup for each would be in series.
		if f.r.rt.Mono()-f.explored > explorationGap {
			f.reach = 0
		}
		f.reach = min(4*max(f.reach, firstPrefetch), maxPrefetch)
		q.Limit = uint32(f.reach)
		defer func() { f.explored = f.r.rt.Mono() }()
	} else {
		defer sched.Sleep(context.Background(), f.r.rt, repairPause)
	}
	return f.r.grant(q)
}

// grant makes one lookup for a finder.
func (r *Router) grant(q *pb.Lookup) outcome {
	// While the meta range is down another node may know more, from replicas of its own.
	out := r.lookup(context.Background(), q, q.Fresh && r.rt.Uint64()%2 == 0)
	if out.answered && !r.dir.find(q.Span.Start).Known() {
		out.causes = append(out.causes, cause{target{address: "the directory"}, errNoRoute})
	}
	return out
}

var errNoRoute = pb.Errorf(pb.Code_UNAVAILABLE, "no route is known")
