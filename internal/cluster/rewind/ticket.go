package rewind

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// An operator who finds that a rewind is not on record will start it again, so every start needs a ticket: see meta.Tickets.

const ticketPrefix = "rewind/ticket/"

// errNoTicket ends a start whose ticket is not valid.
var errNoTicket = meta.ErrNoTicket

func (j *Jobs) tickets() meta.Tickets { return meta.Tickets{DB: j.cfg.Meta, Now: j.cfg.Clock.Now} }

// issueTicket stores a new ticket, and answers with it.
func (j *Jobs) issueTicket(ctx context.Context) (*pb.Response, error) {
	sweep := ""
	// A listing steps over every ticket of the last minute, so it is not for every start.
	if due, now := j.swept.Load(), j.rt.Mono(); now >= time.Duration(due) && j.swept.CompareAndSwap(due, int64(now+meta.TicketLife/2)) {
		sweep = ticketPrefix
	}
	ticket, err := j.tickets().Issue(ctx, ticketPrefix, sweep)
	if err != nil {
		return nil, err
	}
	return &pb.Response{Result: &pb.Response_Ticket{Ticket: ticket}}, nil
}

func useTicket(tx *meta.Tx, ticket uint64) error { return tx.UseTicket(keyOf(ticketPrefix, ticket)) }

// voidTickets comes before any answer that a rewind is not on record.
func (j *Jobs) voidTickets(ctx context.Context) error { return j.tickets().Void(ctx, ticketPrefix) }
