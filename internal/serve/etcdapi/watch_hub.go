package etcdapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

const (
	// A watcher takes about watcherBytes besides its keys, and a node's watchers may take maxWatcherBytes.
	watcherBytes, maxWatcherBytes = 512, 32 << 20

	// Between polls the live watchers rest for four times as long as the last one took, within these bounds.
	shortestRest, longestRest = 20 * time.Millisecond, feed.DefaultInterval
	// liveLag is how far behind a watcher may be and join the live ones, in microseconds.
	liveLag = int64(time.Second / time.Microsecond)
	// resumeMargin is how far inside the window a compacted watcher is told to resume.
	resumeMargin = 30 * time.Second
	// catchUpWidth is how many watchers may catch up at once.
	catchUpWidth = 4
	// A read that has made no progress for stallAfter looks for the ranges that do not answer within probeTimeout.
	stallAfter, probeTimeout = time.Second, time.Second
)

// watchHub reads the changes for all of a node's watchers. Each watcher is in one of four places:
//
//   - Live. These share one change feed of all their spans, so a thousand watchers cost the ranges no more than one.
//   - Catching up from the past, with a feed of its own. Those that a live read has shed share one.
//   - Stalled, because one of its ranges does not answer, or one of its keys stays locked. It is kept out of the shared feed, which it would stop.
//   - Parked in its stream, because its client is slow.
//
// All that passes from one place to the next is the watcher's position, so a read can be abandoned at any moment.
type watchHub struct {
	node Node
	// ctx ends when the node stops.
	ctx      context.Context
	stop     context.CancelFunc
	catching chan struct{}
	// down has the spans that did not answer when they were last asked.
	downMu sync.Mutex
	down   []*pb.Span

	live, stalled watcherPool
}

func newWatchHub(ctx context.Context, node Node) *watchHub {
	h := &watchHub{node: node, catching: make(chan struct{}, catchUpWidth)}
	h.ctx, h.stop = context.WithCancel(ctx)
	h.live.round, h.stalled.round = h.poll, h.retryStalled
	return h
}

// watcherPool has a goroutine for as long as it has watchers, which repeats a round of work for them.
type watcherPool struct {
	// round returns the watchers that stay in the pool.
	round func(*watcherSet) []*watcher

	mu      sync.Mutex
	joining []*watcher
	running bool
}

func (p *watcherPool) add(w *watcher) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.joining = append(p.joining, w); !p.running {
		p.running = true
		go p.run()
	}
}

func (p *watcherPool) run() {
	set, staying := new(watcherSet), []*watcher(nil)
	for {
		p.mu.Lock()
		joining := p.joining
		p.joining, p.running = nil, len(staying)+len(joining) > 0
		p.mu.Unlock()
		if len(staying)+len(joining) == 0 {
			return
		}
		if len(joining) > 0 || len(staying) < len(set.watchers) {
			set = newWatcherSet(append(staying, joining...))
		}
		staying = slices.DeleteFunc(p.round(set), func(w *watcher) bool { return w.ended.Load() })
	}
}

// admit places a new watcher. One of a range that is down would cost the live watchers a whole poll.
func (h *watchHub) admit(w *watcher) {
	if !h.stallIfDown(w) {
		h.place(w)
	}
}

// place starts reading for a watcher that is in none of the four places.
func (h *watchHub) place(w *watcher) {
	if w.position >= h.node.Router().Seen()-liveLag {
		h.live.add(w)
	} else if !w.ended.Load() {
		go h.catchUp(w)
	}
}

func (h *watchHub) poll(set *watcherSet) []*watcher {
	began := time.Now()
	set.sheds = true
	staying, err := h.read(set)
	if len(set.shed) > 0 {
		go h.catchUp(set.shed...)
	}
	if err != nil { // each finds out by itself whether the error is its own
		for _, w := range staying {
			go h.catchUp(w)
		}
		staying = nil
	}
	took := time.Since(began)
	time.Sleep(min(max(4*took, shortestRest), longestRest-took))
	return staying
}

func (h *watchHub) catchUp(watchers ...*watcher) { h.catchUpUnless(h.stallIfDown, watchers...) }

func (h *watchHub) catchUpUnless(stalls func(*watcher) bool, watchers ...*watcher) {
	h.catching <- struct{}{}
	// Each watcher of a range that is down would otherwise take seconds of a turn to find that out.
	if watchers = slices.DeleteFunc(watchers, stalls); len(watchers) == 0 {
		<-h.catching
		return
	}
	staying, err := h.read(newWatcherSet(watchers))
	<-h.catching
	for _, w := range staying {
		switch {
		case err == nil:
			h.place(w)
		case len(watchers) > 1:
			go h.catchUp(w)
		case pb.Is(err, pb.Code_TOO_OLD):
			w.compact(max(h.resumable(pb.AsError(err).Earliest), w.position+1)+1, rpctypes.ErrCompacted.Error())
		case pb.Is(err, pb.Code_DENIED), pb.Is(err, pb.Code_UNAUTHENTICATED): // only a gateway reads as the user
			w.stream.end(err)
		default:
			h.stalled.add(w)
		}
	}
}

// resumable returns a revision that is still kept when a client has been told of it and comes back, although the window's edge moves on.
func (h *watchHub) resumable(earliest int64) int64 {
	return max(earliest, min(earliest+resumeMargin.Microseconds(), h.node.Router().Seen()-1))
}

func (h *watchHub) retryStalled(set *watcherSet) (staying []*watcher) {
	time.Sleep(longestRest)
	silent := h.silent(h.ctx, set.spans)
	for _, w := range set.watchers {
		if len(keys.Overlapping(silent, w.span)) > 0 {
			staying = append(staying, w)
		} else {
			h.place(w)
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, probeTimeout)
	defer cancel()
	readable, staying := h.askApart(ctx, staying)
	for _, w := range readable {
		go h.catchUpUnless(func(*watcher) bool { return false }, w)
	}
	return staying
}

// stall is why a read was given up.
type stall struct{ spans []*pb.Span }

func (*stall) Error() string { return "some ranges do not answer" }

// read brings a set of watchers towards the present, and returns those that have not gone elsewhere.
func (h *watchHub) read(set *watcherSet) (staying []*watcher, err error) {
	ctx, cancel := context.WithCancelCause(h.ctx)
	defer cancel(nil)
	var events atomic.Int64
	guard := time.AfterFunc(stallAfter, func() {
		for seen := int64(0); ctx.Err() == nil; sched.Sleep(ctx, sched.Real, stallAfter) {
			if now := events.Load(); now != seen {
				seen = now
			} else if silent := h.silent(ctx, set.spans); len(silent) > 0 {
				cancel(&stall{silent})
			}
		}
	})
	defer guard.Stop()
	err = h.dispatch(ctx, set, &events)
	stalled, isStall := errors.AsType[*stall](context.Cause(ctx))
	for _, g := range set.groups {
		if g.pending.drain(); !isStall || len(keys.Overlapping(stalled.spans, g.span)) == 0 {
			staying = append(staying, g.watchers...)
			continue
		}
		for _, w := range g.watchers {
			h.stalled.add(w)
		}
	}
	if isStall {
		err = nil
	}
	return staying, err
}

// dispatch gives the watchers their changes up to now, and counts the feed's events.
// Those that end or are parked leave their groups.
func (h *watchHub) dispatch(ctx context.Context, set *watcherSet, events *atomic.Int64) error {
	cfg := feed.Config{Runtime: sched.Real, Router: h.node.Router(), Limits: feed.NodeLimits, Spans: set.spans}
	cfg.Until = cfg.Router.Seen()
	cfg.Start = feed.Watermark(cfg.Until)
	for _, g := range set.groups {
		if err := checkOwn(h.node.Policy(), g.position); err != nil {
			return err
		}
		cfg.Start.At = min(cfg.Start.At, g.position)
	}
	for event, err := range feed.Events(ctx, cfg) {
		if events.Add(1); err != nil || !set.give(event, cfg.Until) {
			return err
		}
	}
	return nil
}
