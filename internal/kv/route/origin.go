package route

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Origin describes the caller for whom a node makes a change.
//
// A context's deadline cannot end such a change, because it runs on a clock that stops with the machine.
// So the change has an expiry in cluster time. No try is dated after it, and no node accepts a try more than
// TryLife after its date. A node that wakes from a pause dates its try by the time at which it stopped. The
// refusal tells it the time, and it then finds that the change has expired.
type Origin struct {
	// Expires is the latest date of a try.
	Expires int64
	// Login, if set, has the node that serves each try check the caller's rights again. See pb.Request.
	Login []byte
	// Allowed, if set, is asked before each try, and its error ends the call.
	Allowed func() error
	// Waiting, if set, is asked before each try of a transaction for the latest time at which the caller is known to have
	// been waiting. The try counts as sent then, so a range that has been rewound since refuses it. An error ends the call.
	Waiting func() (int64, error)
	// FixedDate says that Waiting will never give a later time, so a try that is refused as too old ends the call.
	FixedDate bool
	// Refused, if set, is told of each try that is refused as too old.
	Refused func()
	// Tickets, if set, passes the change's ticket through the caller.
	Tickets *TicketRelay
}

// TicketRelay lets a change be made only with a ticket that the caller has brought. A listing voids those that are out,
// so a request that is held up on its way to the node cannot make a change which that listing lacked.
type TicketRelay struct {
	// Held is the caller's ticket, or 0. If that is not valid, Issued is set to one for the caller's next request.
	Held, Issued uint64
	// OnlyRewinds leaves out every change but the start of a rewind, until pb.GateFormTickets opens.
	OnlyRewinds bool
}

// TicketRelayOf returns that of ctx's origin, or nil.
func TicketRelayOf(ctx context.Context) *TicketRelay {
	if o := originOf(ctx); o != nil {
		return o.Tickets
	}
	return nil
}

type originKey struct{}

// WithOrigin returns a context whose changes are made for o.
func WithOrigin(ctx context.Context, o *Origin) context.Context {
	return context.WithValue(ctx, originKey{}, o)
}

func originOf(ctx context.Context) *Origin {
	o, _ := ctx.Value(originKey{}).(*Origin)
	return o
}

var errExpired = pb.Errorf(pb.Code_UNAVAILABLE, "the request expired while the node that carried it was held up")

// Expired reports whether ctx's change has expired. It is for a change that a node makes without a try.
func (r *Router) Expired(ctx context.Context) bool {
	o := originOf(ctx)
	return o != nil && r.clock.Now() > o.Expires
}

// vouch completes a try for its origin, or returns why it must not be sent. A nil origin allows any.
func (o *Origin) vouch(req *pb.Request) *pb.Error {
	switch {
	case o == nil:
		return nil
	case req.Clock > o.Expires:
		return errExpired
	case o.Allowed != nil:
		if err := o.Allowed(); err != nil {
			return pb.AsError(err)
		}
	}
	if sent := sentOf(req); sent != nil && o.Waiting != nil {
		at, err := o.Waiting()
		if err != nil {
			return pb.AsError(err)
		}
		*sent = min(*sent, at)
	}
	if o.Tickets != nil && !o.Tickets.OnlyRewinds {
		if _, takesOne := req.TicketSubject(); takesOne {
			req.Ticket = cmp.Or(o.Tickets.Held, pb.VoidTicket)
		}
	}
	req.Login = o.Login
	return nil
}

// hearTicket passes on the ticket with which a change was refused.
func (o *Origin) hearTicket(resp *pb.Response) {
	if o != nil && o.Tickets != nil && resp.Error != nil && resp.GetTicket() != 0 {
		o.Tickets.Issued = resp.GetTicket()
	}
}

// sentOf returns the date that a request gives a transaction, if any.
func sentOf(req *pb.Request) *int64 {
	switch op := req.Op.(type) {
	case *pb.Request_Txn:
		return &op.Txn.Sent
	case *pb.Request_Renew:
		return &op.Renew.Sent
	}
	return nil
}

type userKey struct{}

// WithUser returns a context whose calls, if a node makes them, count against a user's share of the nodes that serve them.
func WithUser(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, userKey{}, name)
}
