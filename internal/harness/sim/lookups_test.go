package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/lookups"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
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

// A node that was paused sends a piece of a fix after the fix has committed and settled.
func TestLatePieceOfAFixKeepsLookupsScanning(t *testing.T) {
	playOffice(t, *scriptSeeds, func(*world.World) shape { return calm(3) }, func(o *office) {
		spans := []client.Span{client.Prefix([]byte("b/"))}
		setAll := func(status string) {
			var writes []client.Write
			for i := range 8 {
				writes = append(writes, client.Put(fmt.Append(nil, "b/", i), fmt.Appendf(nil, `{"status":%q}`, status)))
			}
			o.commit("", writes...)
		}
		scanned := func() (n uint64) {
			for range 10 { // each reports some stale postings
				o.driver.Sleep(time.Second)
				o.must("a lookup", func(ctx context.Context, c *client.Client) error {
					found := client.IndexesOf(c).Lookup(ctx, "by_status", client.LookupOptions{Equal: []any{"paid"}})
					_, err := found.Collect()
					n = found.Scanned()
					return err
				})
			}
			return n
		}
		o.must("the index", func(ctx context.Context, c *client.Client) error {
			return client.IndexesOf(c).Add(ctx, client.IndexSettings{Name: "by_status", Spans: spans, On: "value.status"})
		})
		setAll("open")
		var pieces []*pb.Stage
		o.network.Watch = func(_, _ string, message any) {
			p, _ := message.(*pb.Packet)
			for _, m := range p.GetMessages() {
				for _, e := range m.Entries {
					for _, command := range commandsOf(e) {
						if len(command.Stage.GetFix().GetVersions()) > 0 {
							pieces = append(pieces, command.Stage)
						}
					}
				}
			}
		}
		o.must("the fix", func(ctx context.Context, c *client.Client) error {
			_, err := c.Fixes().Run(ctx, client.FixPlan{Spans: spans, Set: &client.Set{Assignments: []string{`status="paid"`}}, Reason: unrecorded})
			return err
		})
		o.network.Watch = nil
		if setAll("void"); scanned() > 0 {
			o.fail("scenario", "lookups scan before any piece is late")
		}
		for _, piece := range pieces {
			o.eventually("the late piece", func() error {
				if e := o.admin.ask(o.replicasOf("b/")[0], &pb.Request{Op: &pb.Request_Stage{Stage: piece}}).Error; e != nil {
					return e
				}
				return nil
			})
		}
		var verdict error
		if n := scanned(); n > 0 {
			verdict = fmt.Errorf("a lookup has scanned %d rows", n)
		}
		knownbug.Shows(t, "has scanned", verdict)
	})
}
