package client

import (
	"cmp"
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Freeze refuses the writes to Spans that Filter chooses, with ErrFrozen. Rewinds pass.
type Freeze struct {
	Name   string
	Spans  []Span
	Filter Filter
	Owner  string
	// Added tells it from a later freeze of the same name.
	Added Timestamp
	// At is a timestamp above which no such write commits, until the freeze expires or is released.
	// It is 0 if adding the freeze has not finished, and then the freeze may hold in only some of its keys.
	At      Timestamp
	Expires Timestamp
	// Releasing says that releasing the freeze has not finished, so it may still hold in some of its keys.
	Releasing bool
	// Partial says that it also covers keys which the user may neither write nor rewind, and that Spans leaves them out.
	Partial bool
}

func freezeOf(f *pb.Freeze) Freeze {
	return Freeze{
		Name: f.Name, Spans: spansOf(f.Spans), Filter: filterOf(f.Filter), Owner: f.Owner, Added: Timestamp(f.Added),
		At: Timestamp(f.At), Expires: Timestamp(f.Expires), Releasing: f.Released, Partial: f.Partial,
	}
}

// Freeze stops the writes to spans that filter chooses, for ttl or until Unfreeze. Once it has returned,
// no such write commits, even one that was already on its way.
//
// Calling it again with the same name, spans and filter finishes a call that ended in ErrUnknownOutcome, and
// can make the freeze last longer. With other spans or another filter, the name gives ErrConflict.
func (c *Client) Freeze(ctx context.Context, name string, spans []Span, filter Filter, ttl time.Duration) (Freeze, error) {
	set, err := wireSpans(spans)
	if err = cmp.Or(err, filter.check()); err != nil {
		return Freeze{}, err
	}
	add := &pb.AddFreeze{Name: name, Spans: set, Filter: filter.message(), Ttl: wireDuration(ttl)}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_AddFreeze{AddFreeze: add}})
	if err != nil {
		return Freeze{}, err
	}
	return freezeOf(resp.GetFreezes().GetFreezes()[0]), nil
}

// Unfreeze releases a freeze. Once it has returned, the freeze refuses nothing.
func (c *Client) Unfreeze(ctx context.Context, name string) error {
	return c.UnfreezeIf(ctx, name, 0)
}

// UnfreezeIf is Unfreeze, if the freeze's Added is the one given or that is 0. Otherwise the error is ErrNotFound.
func (c *Client) UnfreezeIf(ctx context.Context, name string, added Timestamp) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ReleaseFreeze{ReleaseFreeze: &pb.ReleaseFreeze{Name: name, Added: int64(added)}}})
	return err
}

// Freezes lists the freezes by name, with those of their keys that the user may write or rewind.
func (c *Client) Freezes(ctx context.Context) ([]Freeze, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListFreezes{ListFreezes: &pb.ListFreezes{}}})
	return each(resp.GetFreezes().GetFreezes(), freezeOf), err
}
