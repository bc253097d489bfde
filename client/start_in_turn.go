package client

import (
	"context"
	"errors"
	"iter"
	"math"
)

// newestKey marks a context in which a rewind or fix starts only if none has an id above the key's value.
type newestKey struct{}

// StartInTurn calls decide with the rewinds and fixes so far, newest first. It may start one more, with the context that it is given.
// If another has started since the listing, that start fails with ErrConflict. Decide must return the error, and is then called again.
// So of several callers, on any machines, each has seen what the earlier ones started. That holds once an upgrade from release 0.5.0 has ended.
func StartInTurn(ctx context.Context, c *Client, decide func(context.Context, iter.Seq2[Rewind, error]) error) error {
	var tried uint64
	var conflict error
	for {
		page, err := c.plans().rewindsPage(ctx, math.MaxInt64)
		if err != nil {
			return err
		}
		newest := page.GetNewest()
		if len(page.GetJobs()) > 0 {
			newest = max(newest, page.Jobs[0].Id)
		}
		if conflict != nil && newest == tried { // it had another cause
			return conflict
		}
		err = decide(context.WithValue(ctx, newestKey{}, newest), c.plans().rewindsBefore(ctx, newest+1))
		if !errors.Is(err, ErrConflict) {
			return err
		}
		tried, conflict = newest, err
	}
}
