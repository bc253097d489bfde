package route

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Erased gathers the erased keys that answers have left out. It is safe for concurrent use.
type Erased struct {
	outer *Erased
	mu    sync.Mutex
	spans []*pb.Span
	// normal is how many of spans are known to be a set.
	normal int
}

type erasedKey struct{}

// WithErased returns a context whose calls add to e, and to any Erased that ctx has.
func WithErased(ctx context.Context, e *Erased) context.Context {
	e.outer, _ = ctx.Value(erasedKey{}).(*Erased)
	return context.WithValue(ctx, erasedKey{}, e)
}

func noteErased(ctx context.Context, spans []*pb.Span) {
	for e, _ := ctx.Value(erasedKey{}).(*Erased); e != nil; e = e.outer {
		e.mu.Lock()
		for _, span := range spans {
			e.spans = append(e.spans, span.CloneVT()) // it points into its response
		}
		if len(e.spans) > 2*e.normal {
			e.spans = keys.Normalize(e.spans)
			e.normal = len(e.spans)
		}
		e.mu.Unlock()
	}
}

// Spans returns the set so far.
func (e *Erased) Spans() []*pb.Span {
	e.mu.Lock()
	defer e.mu.Unlock()
	return keys.Normalize(e.spans)
}
