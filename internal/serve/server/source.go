package server

import (
	"context"
	"net"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// sourceOf describes a caller by the other end of its connection. Headers such as X-Forwarded-For are the caller's own word.
func sourceOf(remote, via string) *pb.Source {
	host, _, _ := net.SplitHostPort(remote) // a TCP address always has a port
	return &pb.Source{Address: host, Via: via}
}

// withSession returns the context of an HTTP request. The calls that the node makes in it name the caller's source, and not the node's.
func withSession(ctx context.Context, session auth.Session) context.Context {
	return auth.WithSession(route.WithSource(ctx, session.Source()), session)
}
