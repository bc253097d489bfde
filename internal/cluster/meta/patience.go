package meta

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

type patienceKey struct{}

// WithPatience limits each request to the meta range that is made under the returned context. It is for work that
// may take any time in all, and so has no deadline, but that must not wait for ever for the meta range.
func WithPatience(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, limit)
}

func (db *DB) send(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if limit, limited := ctx.Value(patienceKey{}).(time.Duration); limited {
		var cancel context.CancelFunc
		ctx, cancel = db.rt.WithTimeout(ctx, limit)
		defer cancel()
	}
	return db.router.Meta(ctx, req)
}
