package etcdapi

import (
	"context"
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
		h := newWatchHub(routedNode{router: locked.call(t, time.Minute).router})
		defer h.stop()
		config, accounts, all := &watcher{span: keys.Point([]byte("b/config"))}, &watcher{span: keys.Prefix([]byte("b/account/"))}, &watcher{span: keys.Prefix([]byte("b/"))}
		ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
		defer cancel()
		if readable, rest := h.askApart(ctx, []*watcher{config, accounts, all}); len(readable) != 1 || readable[0] != config || len(rest) != 2 {
			t.Errorf("%d watchers go on, and %d stay", len(readable), len(rest))
		}
	})
}
