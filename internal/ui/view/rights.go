package view

import (
	"context"

	"github.com/ebbkv/ebb/client"
)

// LacksHistory reports whether the user is known to be refused a read of some spans as of a time. With an index, no spans stand for all of its.
func LacksHistory(ctx context.Context, db *client.Client, index string, spans []client.Span) bool {
	reach, _ := db.Reach(ctx) // the rows have been read, so a failure here must not fail the listing
	if len(spans) == 0 && len(reach.PresentOnly) > 0 {
		x, _ := client.IndexesOf(db).Get(ctx, index)
		spans = x.Spans
	}
	return Meet(reach.PresentOnly, spans)
}
