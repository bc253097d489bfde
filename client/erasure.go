package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// ErasureState is how far an erasure has got.
type ErasureState int

// The states, in order.
const (
	// Hiding is recorded, and can no longer be stopped. Some node or backup may still give the data.
	Hiding ErasureState = iota
	// Hidden is given by no read, rewind, feed or restore.
	Hidden
	// Purged has its values in no file of any node.
	Purged
)

func (s ErasureState) String() string { return name(s, "hiding", "hidden", "purged") }

// Erasure is the record of some keys that have been erased with all their history.
type Erasure struct {
	ID           uint64
	State        ErasureState
	Spans        []Span
	Reason, User string
	// HiddenAt and PurgedAt are 0 until it has reached that state.
	RequestedAt, HiddenAt, PurgedAt Timestamp
	// WaitingFor says what keeps it from the next state.
	WaitingFor string
	// Partial says that it also has keys that the user may not read. Spans leaves those out, and Reason is empty.
	Partial bool
}

func erasureOf(e *pb.Erasure) Erasure {
	erasure := Erasure{
		ID: e.Id, Spans: spansOf(e.Spans), Reason: e.Reason, User: e.User, WaitingFor: e.WaitingFor, Partial: e.Partial,
		RequestedAt: Timestamp(e.RequestedAt), HiddenAt: Timestamp(e.HiddenAt), PurgedAt: Timestamp(e.PurgedAt),
	}
	if e.PurgedAt != 0 {
		erasure.State = Purged
	} else if e.HiddenAt != 0 {
		erasure.State = Hidden
	}
	return erasure
}

const erasurePoll = 100 * time.Millisecond

// Erase erases some keys and all their history, and returns once they are Hidden. Nothing can undo that, and they can never be written again.
//
// It needs every node and every backup destination. If one is out of reach the error is ErrUnknownOutcome, and the cluster
// finishes the erasure when it can. Calling Erase again with the same spans waits for that one.
func (c *Client) Erase(ctx context.Context, spans []Span, reason string) (Erasure, error) {
	set, err := wireSpans(spans)
	if err != nil {
		return Erasure{}, err
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	found, err := c.erasures(ctx, &pb.Request{Op: &pb.Request_Erase{Erase: &pb.Erase{Spans: set, Reason: reason}}})
	if err != nil {
		return Erasure{}, err
	}
	e := found[0]
	for e.State == Hiding {
		if !sched.Sleep(ctx, c.rt, erasurePoll) {
			return e, failure(ctx, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "erasure %d is recorded and goes on by itself, but is not hidden yet: it waits for %s", e.ID, e.WaitingFor))
		}
		if found, _ = c.erasures(ctx, listErasures(e.ID)); len(found) > 0 { // no failure now may pass for "nothing was erased"
			e = found[0]
		}
	}
	return e, nil
}

// Erasures lists the erasures of keys that the user may read or erase, oldest first.
func (c *Client) Erasures(ctx context.Context) ([]Erasure, error) {
	return c.erasures(ctx, listErasures(0))
}

func listErasures(id uint64) *pb.Request {
	return &pb.Request{Op: &pb.Request_ListErasures{ListErasures: &pb.ListErasures{Id: id}}}
}

func (c *Client) erasures(ctx context.Context, req *pb.Request) ([]Erasure, error) {
	resp, err := c.ask(ctx, req)
	return each(resp.GetErasures().GetErasures(), erasureOf), err
}

// ForgetBackups has erasures no longer wait for the backups at a URL. If they still exist, restoring them gives what is erased afterwards.
func (c *Client) ForgetBackups(ctx context.Context, url string) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ForgetBackups{ForgetBackups: &pb.ForgetBackups{Url: url}}})
	return err
}

// WatchErased returns a context, and a function that lists the erased spans which the calls made with it have left out so far.
// It covers every kind of read, such as a count, a sum or a preview.
func WatchErased(ctx context.Context) (context.Context, func() []Span) {
	erased := new(route.Erased)
	return route.WithErased(ctx, erased), func() []Span { return spansOf(erased.Spans()) }
}
