package route

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Permits keeps what a user has been given in order to go on reading at a timestamp. transport.Permits implements it.
type Permits interface {
	Attach(*pb.Request) *pb.Request
	Learn(*pb.Response)
}

type permitsKey struct{}

// WithPermits returns a context whose calls keep their permits in p. It is for a router that serves
// several callers, of which none may use a permit that another was given. Otherwise the network keeps them.
func WithPermits(ctx context.Context, p Permits) context.Context {
	return context.WithValue(ctx, permitsKey{}, p)
}

func permitsOf(ctx context.Context) Permits {
	p, _ := ctx.Value(permitsKey{}).(Permits)
	return p
}
