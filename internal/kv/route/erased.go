package route

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Erased gathers the erased keys that answers have left out. It is safe for concurrent use.
type Erased struct {
	mu    sync.Mutex
	spans []*pb.Span
	// normal is how many of spans are known to be a set.
	normal int
}

type erasedKey struct{}

// erasedWatch is what a context has under that key. Several contexts may share one Erased.
type erasedWatch struct {
	*Erased
	outer *erasedWatch
}

// WithErased returns a context whose calls add to e, and to any Erased that ctx has.
func WithErased(ctx context.Context, e *Erased) context.Context {
	outer, _ := ctx.Value(erasedKey{}).(*erasedWatch)
	return context.WithValue(ctx, erasedKey{}, &erasedWatch{e, outer})
}

// NoteErased adds to every Erased that ctx has.
func NoteErased(ctx context.Context, spans []*pb.Span) {
	for e, _ := ctx.Value(erasedKey{}).(*erasedWatch); e != nil; e = e.outer {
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

// hearOfErasures raises the count that a client's requests carry. It is a fencing token: a node that was cut off and given
// up cannot know that it has missed an erasure, but refuses a client that does. Nodes carry none, since they bring each other up to date.
func (r *Router) hearOfErasures(hidden uint32) {
	for old := r.hiddenErasures.Load(); hidden > old && r.cfg.Self == 0; old = r.hiddenErasures.Load() {
		r.hiddenErasures.CompareAndSwap(old, hidden)
	}
}
