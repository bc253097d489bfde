package node_test

import (
	"math"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// cancelByForm has a look at a running job overtake the forms that would cancel it, but for the last.
func (l *lab) cancelByForm(c *client.Client, id uint64) {
	cancel := func(ticket uint64) (issued uint64) {
		relay := &route.TicketRelay{Held: ticket}
		_, err := c.CancelRewind(route.WithOrigin(ctx, &route.Origin{Expires: math.MaxInt64, Tickets: relay}), id)
		l.check((err == nil) == (relay.Issued == 0), "the cancellation gave %v, and the ticket %d", err, relay.Issued)
		return relay.Issued
	}
	get := func() (client.Rewind, error) { return c.GetRewind(ctx, id) }
	list := func() (client.Rewind, error) {
		for listed, err := range c.Rewinds(ctx) {
			return listed, err
		}
		return client.Rewind{}, client.ErrNotFound
	}
	ticket := cancel(0)
	for _, look := range []func() (client.Rewind, error){get, list} {
		shown, err := look()
		l.check(err == nil && !shown.Ended(), "the rewind is %+v, %v", shown, err)
		ticket = cancel(ticket)
		l.check(ticket != 0, "a form that was held up cancelled the rewind")
	}
	l.check(cancel(ticket) == 0, "a valid ticket cancelled nothing")
	l.driver.Sleep(time.Minute)
	shown, err := get()
	l.check(err == nil && shown.Phase == client.Cancelled, "the rewind is %+v, %v", shown, err)
}

// The rewind waits for a range that is down, so it can be cancelled for as long as the test likes.
func TestFormCancelsNoRewindThatWasSinceShownRunning(t *testing.T) {
	inLab(t, func(l *lab) {
		c, down, key := l.atRest()
		to := l.put(c, key, "good")
		l.put(c, key, "bad")
		l.stop(l.machinesOf(down.Voters[:2])...)
		r, err := c.StartRewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte(key))}, To: to})
		l.must(err)
		l.cancelByForm(c, r.ID)
	})
}

// A fix that is being stopped has not ended yet, so that step needs its own use of the ticket.
func TestFormStopsNoFixThatWasSinceShownRunning(t *testing.T) {
	inLab(t, func(l *lab) {
		c, down, key := l.atRest()
		l.put(c, key, `{"tax":1}`)
		l.stop(l.machinesOf(down.Voters[:2])...)
		at, err := c.Clock(ctx)
		l.must(err)
		r, err := c.Fixes().Start(ctx, client.FixPlan{Spans: []client.Span{client.Key([]byte(key))}, At: at, NoCounters: true, Set: &client.Set{Assignments: []string{"tax=2"}}})
		l.must(err)
		l.cancelByForm(c, r.ID)
	})
}
