package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/lookups"
	"github.com/ebbkv/ebb/internal/harness/tier"
)

func deskTraffic(o *office, d *lookups.Desk) func(time.Duration) *sched.Group {
	return func(until time.Duration) *sched.Group {
		clients, w := sched.NewGroup(o.driver), o.world
		start := func(a *actor, pause time.Duration, do func(context.Context, *client.Client) error) {
			clients.Go(func() {
				for w.Now() < until {
					ctx, cancel := a.process.WithTimeout(context.Background(), pick(w, 300*time.Millisecond, time.Second, 3*time.Second))
					err := do(ctx, a.client)
					if cancel(); errors.Is(err, lookups.ErrMismatch) {
						o.fail("wrong answer", "%v", err)
					} else if err != nil && !slices.ContainsFunc(expected, func(kind error) bool { return errors.Is(err, kind) }) {
						o.fail("unexpected error", "%v", err)
					}
					a.process.Sleep(pick(w, w.Between(0, pause/20), w.Between(0, 4*pause)))
				}
			})
		}
		for range 2 {
			start(o.newActor(), 40*time.Millisecond, d.Write)
			start(o.newActor(), 30*time.Millisecond, d.Compare)
		}
		start(o.newActor(), 300*time.Millisecond, d.Operate)
		return clients
	}
}

// An index is built, dropped and built again beside writes, span deletes, rewinds, undos, fixes and splits, and in some runs an erasure.
func TestLookupsEqualScansInStorms(t *testing.T) {
	playOffice(t, *scriptSeeds*tier.Size[uint64](1, 3), randomShape, func(o *office) {
		w := o.world
		d := &lookups.Desk{Name: "by_due", Rand: w.Rand, Reason: unrecorded}
		for range 20 {
			o.must("a write", d.Write)
		}
		o.must("the index", d.Declare)
		erasing := sched.NewGroup(o.driver)
		if o.opts.Seed%3 == 2 {
			erasing.Go(func() {
				o.driver.Sleep(w.Between(time.Second, 4*time.Second))
				o.erased = string(d.Key())
				_ = o.erase() // the lookups must be right either way
			})
		}
		usual := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "slow fences" }) // which rewinds every key
		o.stormOver(deskTraffic(o, d), usual, 6*time.Second, pick(w, 700*time.Millisecond, 3*time.Second))
		erasing.Wait()
		o.settle()
		o.must("the index", d.Declare)
		o.must("the index to be built", func(ctx context.Context, c *client.Client) error {
			x, err := client.IndexesOf(c).Get(ctx, d.Name)
			if err == nil && !x.Ready() {
				err = fmt.Errorf("%+v", x)
			}
			return err
		})
		// Until its stale postings have been tidied, a lookup may find a scan quicker.
		for _, status := range []string{"open", "paid", "void"} {
			o.must("a lookup that scans nothing", func(ctx context.Context, c *client.Client) error {
				found := client.IndexesOf(c).Lookup(ctx, d.Name, client.LookupOptions{Equal: []any{status}})
				_, err := found.Collect()
				if err == nil && found.Scanned() > 0 {
					err = fmt.Errorf("it has scanned %d rows", found.Scanned())
				}
				return err
			})
		}
		for tries, before := 0, d.Followed; tries < 30 || d.Followed < before+10; tries++ {
			o.must("a lookup", func(ctx context.Context, c *client.Client) error {
				err := errors.Join(d.Write(ctx, c), d.Compare(ctx, c))
				if errors.Is(err, lookups.ErrMismatch) {
					o.fail("wrong answer", "%v", err)
				}
				return err
			})
			if tries == 500 {
				o.fail("index", "of %d lookups in a ready index, only %d did without a scan", tries, d.Followed-before)
				return
			}
		}
	})
}
