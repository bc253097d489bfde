package route

import "context"

type narrowKey struct{}

// WithNarrow returns a context in which every scan that has a limit is read as with ReadOptions.Narrow.
func WithNarrow(ctx context.Context) context.Context {
	return context.WithValue(ctx, narrowKey{}, true)
}
