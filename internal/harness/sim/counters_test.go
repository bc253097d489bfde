package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// drawers draw numbers from declared counters, while others delete those by force, and try to set them back with writes and rewinds.
// They work among the tenants' keys, which the usual model lacks.
type drawers struct {
	*tenancy
	counters []string
	issued   map[string]bool
}

func TestNoNumberIsIssuedTwiceInAStorm(t *testing.T) {
	s := calm(3)
	s.splitKeys = []string{"e", "t/1/", "t/n/", "t/n/b"}
	play(t, s, func(c *cluster) {
		d := drawers{c.newTenancy(2), []string{"t/n/a", "t/n/b"}, map[string]bool{}}
		c.eventually("the declaration", func() error {
			_, err := c.admin.client.DeclareCounters(context.Background(), client.CounterChange{Add: [][]byte{[]byte("t/n/")}})
			return err
		})
		c.announcesReverts = true
		c.stormOver(d.traffic, faultsBesideErasures(), 6*time.Second, time.Second)
		d.settle()
		for _, counter := range d.counters {
			c.eventually("a last draw", func() error { return d.draw(c.admin, counter) })
		}
		d.end()
	})
}

func (d drawers) traffic(until time.Duration) *sched.Group {
	w, clients := d.world, sched.NewGroup(d.driver)
	every := func(pause time.Duration, work func(*actor)) { d.repeat(clients, until, pause, work) }
	for range 3 {
		every(20*time.Millisecond, func(a *actor) { _ = d.draw(a, pick(w, d.counters...)) })
	}
	every(100*time.Millisecond, func(a *actor) {
		key := []byte(pick(w, d.counters...))
		reset := pick(w, client.Delete(key), client.Put(key, []byte("1")), client.Add(key, -2), client.DeleteSpan(client.Prefix([]byte("t/n/"))))
		if d.issued[string(key)+" 1"] {
			a.sending = nil
			_, _ = a.client.Txn(context.Background(), client.Txn{Tag: "wrong", Then: []client.Write{client.Put([]byte("t/0/reset"), nil), reset}})
		}
	})
	every(300*time.Millisecond, func(a *actor) {
		key := []byte(pick(w, d.counters...))
		a.sending = nil
		drop := pick(w, client.Delete(key), client.DeleteSpan(client.Prefix(key)))
		_, _ = a.client.Txn(context.Background(), client.Txn{Tag: "cleaner", Then: []client.Write{client.Put([]byte("t/0/closed"), nil), drop}, Force: true})
	})
	every(400*time.Millisecond, func(a *actor) {
		plan := d.anyPlan()
		plan.IgnoreAlwaysLeave = plan.Undo == 0 && w.OneIn(3)
		_, _ = d.rewind(a, plan)
	})
	return clients
}

// draw takes the next number by an add, or by a put that only the counter's own rule guards.
func (d drawers) draw(a *actor, counter string) error {
	ctx, key, n := context.Background(), []byte(counter), int64(0)
	take := client.Add(key, 1)
	if a.sending = nil; d.world.OneIn(3) {
		held, err := a.client.Get(ctx, key)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		_, _ = fmt.Sscan(string(held.Value), &n)
		n++
		take = client.Put(key, fmt.Append(nil, n))
	}
	invoice := client.Put(fmt.Appendf(nil, "t/%d/invoice", d.world.Rand.IntN(2)), key)
	result, err := a.client.Txn(ctx, client.Txn{Tag: pick(d.world, "right", "wrong"), Then: []client.Write{invoice, take}})
	if err != nil {
		return err
	} else if len(result.Sums) > 0 {
		n = result.Sums[0]
	}
	number := fmt.Sprint(counter, " ", n)
	if d.issued[number] {
		d.fail("a counter only rises", "%s was issued twice", number)
	}
	d.issued[number], d.times = true, append(d.times, result.At)
	return nil
}
