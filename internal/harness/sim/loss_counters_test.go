//go:build integration

package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// drawsInALoss is services that draw from counters all through a loss and its recovery, and never wait for the operator.
type drawsInALoss struct {
	*loss
	issued map[string]bool
	// counters are all that have been drawn from. New ones keep coming, so some are first drawn in the time that is lost.
	counters []string
}

func TestNoNumberIsIssuedTwiceThroughALoss(t *testing.T) {
	t.Parallel()
	for seed := range share(4 * *scriptSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := world.New(seed)
			s := randomShape(w)
			s.nodes, s.splitKeys, s.settings.Retention = pick(w, 3, 5, 7, 8), lossPrefixes[1:], time.Hour
			c := newCluster(w, Options{Seed: seed}, s)
			if err := w.Run(c.driver, maxEvents, func() {
				c.found()
				(&drawsInALoss{loss: &loss{cluster: c}, issued: map[string]bool{}}).play()
				c.shutDown()
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (d *drawsInALoss) play() {
	w, clients := d.world, sched.NewGroup(d.driver)
	d.network.Watch = func(from, to string, message any) {
		if d.ambush != nil {
			d.ambush(from, to, message)
		}
	}
	var declared client.CounterChange
	for _, prefix := range lossPrefixes {
		declared.Add, d.counters = append(declared.Add, []byte(prefix+"n/")), append(d.counters, prefix+"n/0")
	}
	d.eventually("the declaration", func() error {
		_, err := d.admin.client.DeclareCounters(context.Background(), declared)
		return err
	})
	opts := client.RecoverOptions{AllowEmpty: true}
	if d.vault = new(vault); w.OneIn(2) {
		d.startBackups(client.BackupSchedule{Every: time.Second})
		opts = client.RecoverOptions{Backup: backupURL}
	}
	for _, work := range []func(*actor){d.drawAny, d.drawAny, d.drawAny, d.drawAny, d.addAndRewind, d.scanAndSplit} {
		a := d.newActor()
		a.timeout = pick(w, time.Second, 30*time.Second)
		clients.Go(func() {
			for ; !d.over; d.driver.Sleep(w.Spread(5*time.Millisecond, 100*time.Millisecond)) {
				work(a)
			}
		})
	}
	d.driver.Sleep(time.Second)
	victims, rest := d.destroySome()
	for _, m := range victims {
		opts.Lost = append(opts.Lost, m.id)
	}
	d.recoverUnderKills(opts, rest)
	d.driver.Sleep(2 * time.Second)
	d.eventually("the advance", func() error {
		d.trustBeside(opts.Lost, rest)
		_, err := d.admin.client.AdvanceCounters(context.Background(), 100_000)
		return err
	})
	d.over = true
	clients.Wait()
	d.requireHealth(victims, rest)
	for _, counter := range d.counters {
		d.eventually("a last draw", func() error { return d.draw(d.admin, counter) })
	}
}

func (d *drawsInALoss) drawAny(a *actor) {
	if d.world.OneIn(10) {
		d.counters = append(d.counters, fmt.Sprint(pick(d.world, lossPrefixes...), "n/", len(d.counters)))
	}
	_ = d.draw(a, pick(d.world, pick(d.world, d.counters...), d.counters[len(d.counters)-1])) // it may fail, like any call here
}

// draw also writes an invoice, whose range may be the one that decides the transaction.
func (d *drawsInALoss) draw(a *actor, counter string) error {
	ctx, cancel := a.context()
	defer cancel()
	invoice := client.Put([]byte(pick(d.world, lossPrefixes...)+"invoice"), []byte(counter))
	result, err := a.client.Txn(ctx, client.Txn{Then: []client.Write{invoice, client.Add([]byte(counter), 1)}})
	if err != nil {
		return err
	}
	number := fmt.Sprint(counter, " ", result.Sums[0])
	if d.issued[number] {
		d.fail("a counter only rises", "%s was issued twice", number)
	}
	d.issued[number] = true
	return nil
}
