package etcdapi

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// silent returns the part of some spans that cannot be read just now, and remembers it.
func (h *watchHub) silent(ctx context.Context, spans []*pb.Span) []*pb.Span {
	brief, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	silent := h.probe(brief, spans)
	if ctx.Err() == nil {
		h.downMu.Lock()
		defer h.downMu.Unlock()
		h.down = keys.Normalize(slices.Concat(keys.Subtract(h.down, h.rangesOf(spans)), h.rangesOf(silent)))
	}
	return silent
}

// rangesOf adds to some spans the rest of the ranges in which they start.
func (h *watchHub) rangesOf(spans []*pb.Span) []*pb.Span {
	all := slices.Clone(spans)
	for _, span := range spans {
		if bounds := h.node.Router().Directory().Bounds(span.Start); bounds != nil {
			all = append(all, bounds)
		}
	}
	return keys.Normalize(all)
}

// stallIfDown puts a watcher among the stalled, whose ranges are asked again, if one of its own was last found silent.
func (h *watchHub) stallIfDown(w *watcher) bool {
	h.downMu.Lock()
	down := len(keys.Overlapping(h.down, w.span)) > 0
	h.downMu.Unlock()
	if down {
		h.stalled.add(w)
	}
	return down
}

// askApart finds those of some stalled watchers whose own keys can be read. A transaction with a range that is down
// can leave a key locked in a sound one, which then answers no question that includes that key.
func (h *watchHub) askApart(ctx context.Context, stalled []*watcher) (readable, rest []*watcher) {
	const perRange = 16
	type spanName struct{ start, end string }
	byRange := map[string]map[spanName][]*watcher{}
	for _, w := range stalled {
		first, name := string(h.node.Router().Directory().Bounds(w.span.Start).GetStart()), spanName{string(w.span.Start), string(w.span.End)}
		if byRange[first] == nil {
			byRange[first] = map[spanName][]*watcher{}
		}
		byRange[first][name] = append(byRange[first][name], w)
	}
	var probes sync.WaitGroup
	var mu sync.Mutex
	for _, bySpan := range byRange {
		alike := slices.Collect(maps.Values(bySpan)) // in another order each time, so the silent ones do not always use up the time
		probes.Go(func() {
			var locked []*pb.Span
			if len(alike) > perRange { // the watchers of locked keys could take every place
				locked = h.lockedAmong(ctx, alike)
			}
			sched.Parallel(sched.Real, len(alike), perRange, func(i int) {
				span := alike[i][0].span
				answered := ctx.Err() == nil && len(keys.Overlapping(locked, span)) == 0 && len(h.probe(ctx, []*pb.Span{span})) == 0
				mu.Lock()
				defer mu.Unlock()
				if answered {
					readable = append(readable, alike[i]...)
				} else {
					rest = append(rest, alike[i]...)
				}
			})
		})
	}
	probes.Wait()
	return readable, rest
}

// lockedAmong asks the range in which some watchers' spans start which of their keys stay locked. It returns none if that does not say.
func (h *watchHub) lockedAmong(ctx context.Context, alike [][]*watcher) []*pb.Span {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	var spans []*pb.Span
	for _, watchers := range alike {
		spans = append(spans, watchers[0].span)
	}
	router := h.node.Router()
	bounds, now := router.Directory().Bounds(spans[0].Start), router.Seen()
	page := &pb.Page{Spans: keys.Clip(keys.Normalize(spans), bounds), At: now, Query: &pb.Page_Versions{Versions: &pb.VersionsQuery{From: now, OnlyLocked: true}}}
	resp, _ := router.Do(ctx, &pb.Request{Op: &pb.Request_Page{Page: page}})
	return resp.GetPage().GetLocked()
}

func (h *watchHub) probe(ctx context.Context, spans []*pb.Span) (silent []*pb.Span) {
	router := h.node.Router()
	division, err := router.Divide(ctx, spans)
	if err != nil {
		return spans
	}
	var mu sync.Mutex
	now := router.Seen()
	err = router.Ask(ctx, division, route.Question{
		Request: func(spans []*pb.Span) *pb.Request {
			return &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: now, Query: &pb.Page_Versions{Versions: &pb.VersionsQuery{From: now}}}}}
		},
		Take: func(a route.Answer) error {
			if a.Err != nil {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, a.Spans...)
			}
			return nil
		},
	})
	if err != nil {
		return spans
	}
	return keys.Normalize(silent)
}
