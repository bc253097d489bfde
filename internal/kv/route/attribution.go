package route

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// attribution is what a context's requests tell the audit log.
type attribution struct {
	source *pb.Source
	reason string
}

type attributionKey struct{}

func attributionOf(ctx context.Context) attribution {
	a, _ := ctx.Value(attributionKey{}).(attribution)
	return a
}

// WithSource returns a context whose calls a node makes for a caller at source.
func WithSource(ctx context.Context, source *pb.Source) context.Context {
	return context.WithValue(ctx, attributionKey{}, attribution{source, attributionOf(ctx).reason})
}

// WithReason returns a context whose calls say why they are made.
func WithReason(ctx context.Context, reason string) context.Context {
	return context.WithValue(ctx, attributionKey{}, attribution{attributionOf(ctx).source, reason})
}

func (a attribution) stamp(req *pb.Request) { req.Source, req.Reason = a.source, a.reason }

// DropUnusedSource is for a request that a node passes on. Without a login, a current get or a transaction can leave
// nothing in the audit log, and its source would only keep the receiver from using pb.DecodeUsualRequest.
func DropUnusedSource(req *pb.Request) {
	if get := req.GetGet(); len(req.Login) == 0 && (req.GetTxn() != nil || get != nil && get.At == 0) {
		req.Source = nil
	}
}
