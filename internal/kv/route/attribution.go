package route

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// attribution says whose a context's requests are, and why they are made.
type attribution struct {
	source        *pb.Source
	reason, token string
}

type attributionKey struct{}

func attributionOf(ctx context.Context) attribution {
	a, _ := ctx.Value(attributionKey{}).(attribution)
	return a
}

// WithSource returns a context whose calls a node makes for a caller at source.
func WithSource(ctx context.Context, source *pb.Source) context.Context {
	a := attributionOf(ctx)
	a.source = source
	return context.WithValue(ctx, attributionKey{}, a)
}

// WithToken returns a context whose calls a gateway makes for the user with a token.
func WithToken(ctx context.Context, token string) context.Context {
	a := attributionOf(ctx)
	a.token = token
	return context.WithValue(ctx, attributionKey{}, a)
}

// WithReason returns a context whose calls say why they are made.
func WithReason(ctx context.Context, reason string) context.Context {
	a := attributionOf(ctx)
	a.reason = reason
	return context.WithValue(ctx, attributionKey{}, a)
}

func (a attribution) stamp(req *pb.Request) {
	req.Source, req.Reason, req.Token = a.source, a.reason, a.token
}

// DropUnusedSource is for a request that a node passes on. Without a login, a current get or a transaction can leave
// nothing in the audit log, and its source would only keep the receiver from using pb.DecodeUsualRequest.
func DropUnusedSource(req *pb.Request) {
	if get := req.GetGet(); len(req.Login) == 0 && (req.GetTxn() != nil || get != nil && get.At == 0) {
		req.Source = nil
	}
}
