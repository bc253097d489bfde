package meta

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Someone who finds that a change was not made will act on that, so its request must then never run, wherever it is held up and
// whatever any clock says. Such a change therefore takes two requests. The first only stores a ticket and returns it. The second
// makes the change, in a transaction that uses the ticket up. Whoever is about to show the change as not made first voids the
// tickets that are out.
//
// A late first request then makes a ticket that nobody hears of, and a late second one finds its ticket gone.

const (
	// TicketGrace is how long a listing lets a ticket stand, so that frequent listings cannot starve a change.
	TicketGrace = 2 * time.Second
	// TicketLife is the age at which an unused ticket is dropped, if no listing has come by.
	TicketLife = time.Minute
	// A listing looks at a ticket again after pauses within these bounds.
	shortestTicketPoll, longestTicketPoll = 5 * time.Millisecond, 100 * time.Millisecond
)

// ErrNoTicket ends a change whose ticket is not valid.
var ErrNoTicket = pb.Errorf(pb.Code_CONFLICT, "the change is made only once its sender has sent it again")

// Tickets issues and voids them. A ticket is an empty record under a prefix, which says what it is for.
type Tickets struct {
	DB  *DB
	Now func() int64
}

// TicketKey returns the key of a ticket's record.
func TicketKey(prefix string, ticket uint64) string { return fmt.Sprintf("%s%020d", prefix, ticket) }

// Issue stores a new ticket. It also drops the expired ones under sweep, unless that is empty.
func (t Tickets) Issue(ctx context.Context, prefix, sweep string) (_ uint64, err error) {
	var earlier []Entry
	if sweep != "" {
		if earlier, err = t.DB.List(ctx, sweep); err != nil {
			return 0, err
		}
	}
	ticket := t.DB.rt.Uint64() | 1
	return ticket, t.DB.Update(ctx, func(tx *Tx) error {
		for _, old := range earlier {
			if t.ageOf(old) > TicketLife {
				tx.Delete(old.Key)
			}
		}
		tx.Put(TicketKey(prefix, ticket), nil)
		return nil
	})
}

func (t Tickets) ageOf(e Entry) time.Duration { return time.Duration(t.Now()-e.At) * time.Microsecond }

// Void returns once every ticket that was out under a prefix has been used or voided. It writes nothing if there was none.
func (t Tickets) Void(ctx context.Context, prefix string) error {
	tickets, err := t.DB.List(ctx, prefix)
	if err != nil {
		return err
	}
	rt := t.DB.rt
	began := rt.Mono()
	for _, ticket := range tickets {
		for pause := shortestTicketPoll; ticket.At != 0 && max(t.ageOf(ticket), rt.Mono()-began) < TicketGrace; pause = min(2*pause, longestTicketPoll) {
			sched.Sleep(ctx, rt, pause)
			if ticket, err = t.DB.Get(ctx, ticket.Key); err != nil {
				return err
			}
		}
	}
	return t.DB.Update(ctx, func(tx *Tx) error {
		for _, ticket := range tickets {
			tx.Delete(ticket.Key)
		}
		return nil
	})
}

// UseTicket makes the transaction commit only if the ticket under a key is still valid, and use it up.
func (tx *Tx) UseTicket(key string) error {
	e, err := tx.Get(key)
	if err != nil {
		return err
	}
	if e.At == 0 {
		return ErrNoTicket
	}
	tx.Delete(key)
	return nil
}

type ticketInContext struct{}

// WithTicket returns a context whose change needs the ticket under a key. See Tx.Confirm.
func WithTicket(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, ticketInContext{}, key)
}

// Confirm marks the transaction as the one that makes a user's change. It uses up its context's ticket, if that needs one.
func (tx *Tx) Confirm() error {
	if key, needed := tx.ctx.Value(ticketInContext{}).(string); needed {
		return tx.UseTicket(key)
	}
	return nil
}
