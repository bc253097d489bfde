package etcdapi

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

type routedNode struct {
	runningNode
	router *route.Router
}

func (n routedNode) Router() *route.Router { return n.router }

func TestALockedKeyStallsOnlyItsOwnWatchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locked := script(func(req *pb.Request) *pb.Response {
			if keys.Has(req.GetPage().GetSpans(), []byte("b/account/1")) {
				return failure(pb.Code_CONFLICT)
			}
			return &pb.Response{Result: &pb.Response_Page{Page: &pb.PageResult{}}}
		})
		h := newWatchHub(t.Context(), routedNode{router: locked.call(t, time.Minute).router})
		defer h.stop()
		config, accounts, all := &watcher{span: keys.Point([]byte("b/config"))}, &watcher{span: keys.Prefix([]byte("b/account/"))}, &watcher{span: keys.Prefix([]byte("b/"))}
		ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
		defer cancel()
		if readable, rest := h.askApart(ctx, []*watcher{config, accounts, all}); len(readable) != 1 || readable[0] != config || len(rest) != 2 {
			t.Errorf("%d watchers go on, and %d stay", len(readable), len(rest))
		}
	})
}

// lockedRange keeps each read of its locked keys waiting until that times out.
type lockedRange []*pb.Span

func (locked lockedRange) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	met := keys.Common(locked, req.GetPage().GetSpans())
	if len(met) > 0 && !req.GetPage().GetVersions().GetOnlyLocked() {
		time.AfterFunc(time.Duration(req.TimeoutMs)*time.Millisecond, func() { done(failure(pb.Code_UNAVAILABLE)) })
		return
	}
	done(&pb.Response{Result: &pb.Response_Page{Page: &pb.PageResult{Locked: met}}})
}

func TestManyLockedKeysStallOnlyTheirOwnWatchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const free = 20
		var locked []*pb.Span
		watchers := []*watcher{{span: keys.Prefix([]byte("b/"))}}
		for i := range 50 * free {
			span := keys.Point(fmt.Appendf(nil, "b/%04d", i))
			if watchers = append(watchers, &watcher{span: span}); i%50 != 0 {
				locked = append(locked, span)
			}
		}
		h := newWatchHub(t.Context(), routedNode{router: routerOver(lockedRange(locked))})
		defer h.stop()
		ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
		defer cancel()
		readable, rest := h.askApart(ctx, watchers)
		isLocked := func(w *watcher) bool { return len(keys.Overlapping(locked, w.span)) > 0 }
		if len(readable) != free || slices.ContainsFunc(readable, isLocked) || len(rest) != len(watchers)-free {
			t.Errorf("%d watchers go on, and %d stay", len(readable), len(rest))
		}
	})
}

func TestNewWatcherOfARangeThatIsDownStaysOutOfTheSharedFeed(t *testing.T) {
	h := newWatchHub(t.Context(), routedNode{router: routerOver(lockedRange(nil))})
	defer h.stop()
	h.down = []*pb.Span{keys.Prefix([]byte("down/"))}
	joined := make(chan string)
	for name, pool := range map[string]*watcherPool{"live": &h.live, "stalled": &h.stalled} {
		pool.round = func(*watcherSet) []*watcher {
			joined <- name
			return nil
		}
	}
	for key, want := range map[string]string{"down/1": "stalled", "up/1": "live"} {
		h.admit(&watcher{span: keys.Point([]byte(key)), position: h.node.Router().Seen()})
		if got := <-joined; got != want {
			t.Errorf("the watcher of %s is %s", key, got)
		}
	}
}
