package etcdapi

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// A node checks a caller's rights itself, and then reads as a node. A gateway can read only as the caller.

// asCaller returns the context for a call's requests. At a gateway they carry the caller's token, and the permits that the call is given.
func asCaller(ctx context.Context) context.Context {
	if token := auth.SessionOf(ctx).Token(); token != "" {
		return route.WithPermits(route.WithToken(ctx, token), new(transport.Permits))
	}
	return ctx
}

// erasures returns those that the node has heard of. A gateway must ask the meta range for the caller's.
func (c *call) erasures() (keys.Erasures, error) {
	if !c.guard.AtGateway() {
		return c.node.Erasures(), nil
	}
	resp, err := c.router.Any(c.ctx, &pb.Request{Op: &pb.Request_ListErasures{ListErasures: new(pb.ListErasures)}})
	list := new(pb.ErasedKeys)
	for _, e := range resp.GetErasures().GetErasures() {
		list.Entries = append(list.Entries, &pb.ErasedKeys_Entry{Spans: e.Spans, HiddenAt: e.HiddenAt})
	}
	erasures := keys.IndexErasures(list)
	erasures.HeardAt = make([]int64, len(list.Entries))
	return erasures, err
}

// userHubs has a gateway's hub for each token that has a stream open. The zero value is ready.
type userHubs struct {
	mu      sync.Mutex
	byToken map[string]*userHub
}

type userHub struct {
	*watchHub
	streams int
}

// join returns the hub that reads with a token until leave is called. Without a token that is the shared one.
func (hs *userHubs) join(shared *watchHub, token string) (_ *watchHub, leave func()) {
	if token == "" {
		return shared, func() {}
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.byToken == nil {
		hs.byToken = map[string]*userHub{}
	}
	h := hs.byToken[token]
	if h == nil {
		h = &userHub{watchHub: newWatchHub(route.WithToken(shared.ctx, token), shared.node)}
		hs.byToken[token] = h
	}
	h.streams++
	return h.watchHub, func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		if h.streams--; h.streams == 0 {
			delete(hs.byToken, token)
			h.stop()
		}
	}
}
