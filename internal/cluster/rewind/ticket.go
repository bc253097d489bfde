package rewind

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// An operator who finds that a rewind is not on record will start it again, so the first request must then
// never run, wherever it is held up and whatever any clock says. A start therefore takes two requests. The
// first only stores a ticket and returns it. The second records the job, in a transaction that uses the ticket up.
// Whoever is about to say that a rewind is not on record first voids the tickets that are out.
//
// A late first request then makes a ticket that nobody hears of, and a late second one finds its ticket gone.

const (
	ticketPrefix = "rewind/ticket/" // + the ticket: nothing
	// ticketGrace is how long a listing lets a ticket stand, so that frequent listings cannot starve a start.
	ticketGrace = 2 * time.Second
	// ticketLife is the age at which an unused ticket is dropped, if no listing has come by.
	ticketLife = time.Minute
)

// errNoTicket ends a start whose ticket is not valid.
var errNoTicket = pb.Errorf(pb.Code_CONFLICT, "the rewind has no ticket")

// issueTicket stores a new ticket, and answers with it.
func (j *Jobs) issueTicket(ctx context.Context) (_ *pb.Response, err error) {
	var tickets []meta.Entry
	// A listing steps over every ticket of the last minute, so it is not for every start.
	if due, now := j.swept.Load(), j.rt.Mono(); now >= time.Duration(due) && j.swept.CompareAndSwap(due, int64(now+ticketLife/2)) {
		if tickets, err = j.cfg.Meta.List(ctx, ticketPrefix); err != nil {
			return nil, err
		}
	}
	ticket := j.rt.Uint64() | 1
	err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		for _, old := range tickets {
			if j.ageOf(old) > ticketLife {
				tx.Delete(old.Key)
			}
		}
		tx.Put(keyOf(ticketPrefix, ticket), nil)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &pb.Response{Result: &pb.Response_Ticket{Ticket: ticket}}, nil
}

func (j *Jobs) ageOf(e meta.Entry) time.Duration {
	return time.Duration(j.cfg.Clock.Now()-e.At) * time.Microsecond
}

// useTicket makes a transaction commit only if a ticket is still valid, and use it up.
func useTicket(tx *meta.Tx, ticket uint64) error {
	e, err := tx.Get(keyOf(ticketPrefix, ticket))
	if err != nil {
		return err
	}
	if e.At == 0 {
		return errNoTicket
	}
	tx.Delete(e.Key)
	return nil
}

// voidTickets returns once every ticket that was out has been used or voided. It writes nothing if there was none.
func (j *Jobs) voidTickets(ctx context.Context) error {
	tickets, err := j.cfg.Meta.List(ctx, ticketPrefix)
	if err != nil {
		return err
	}
	began := j.rt.Mono()
	for _, ticket := range tickets {
		for pause := shortestPoll; ticket.At != 0 && max(j.ageOf(ticket), j.rt.Mono()-began) < ticketGrace; pause = min(2*pause, longestPoll) {
			sched.Sleep(ctx, j.rt, pause)
			if ticket, err = j.cfg.Meta.Get(ctx, ticket.Key); err != nil {
				return err
			}
		}
	}
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		for _, ticket := range tickets {
			tx.Delete(ticket.Key)
		}
		return nil
	})
}
