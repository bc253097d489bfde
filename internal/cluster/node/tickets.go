package node

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// formTicketPrefix + pb.Request.TicketSubject is where the tickets of the console's forms are. A rewind's start has its own.
const formTicketPrefix = "ticket/"

// withTickets serves a request under the rule of meta.Tickets. A change that has Request.Ticket is made only if that is valid,
// and is otherwise refused with a new one. A listing first voids the tickets of the changes that it would show.
func (m *member) withTickets(ctx context.Context, req *pb.Request, serve func(context.Context) (*pb.Response, error)) (*pb.Response, error) {
	tickets := meta.Tickets{DB: m.records, Now: m.clock.Now}
	subject, changes := req.TicketSubject()
	switch prefix := formTicketPrefix + subject; {
	case subject == "":
	case changes && req.Ticket != 0:
		resp, err := serve(meta.WithTicket(ctx, meta.TicketKey(prefix, req.Ticket)))
		if !errors.Is(err, meta.ErrNoTicket) {
			return resp, err
		}
		ticket, err := tickets.Issue(ctx, prefix, formTicketPrefix)
		return &pb.Response{Error: pb.AsError(meta.ErrNoTicket).CloneVT(), Result: &pb.Response_Ticket{Ticket: ticket}}, err
	case !changes && req.Ticket == 0: // with one, it is the front door that asks, to check the rights for that change
		if err := tickets.Void(ctx, prefix); err != nil {
			return nil, err
		}
	}
	return serve(ctx)
}
