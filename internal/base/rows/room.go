package rows

import "context"

// groupOverhead is the memory that a group takes beyond its size in a page.
const groupOverhead = 100

type roomKey struct{}

// WithRoom returns a context for aggregates that a node gathers on behalf of a caller.
// cover is told their size as they grow, and its error ends them.
func WithRoom(ctx context.Context, cover func(bytes int) error) context.Context {
	return context.WithValue(ctx, roomKey{}, cover)
}

// CheckGroups returns why an aggregate must end, if it has too many groups or there is no room for them.
func (s *Sum) CheckGroups(ctx context.Context) error {
	if s.TooManyGroups() {
		return ErrTooManyGroups
	}
	if cover, limited := ctx.Value(roomKey{}).(func(int) error); limited {
		return cover(s.groups.Bytes + groupOverhead*s.groups.Len())
	}
	return nil
}
