package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The snapshot is taken before the keys are deleted, and one of its messages is held up for longer than every node's scrub takes.
// Only the sender knows of a snapshot whose offer is held up. Only the receiver knows of one whose sender has restarted.
func TestPurgeWaitsForASnapshotOnTheWire(t *testing.T) {
	for _, late := range []string{"offer", "last piece"} {
		t.Run(late, func(t *testing.T) {
			play(t, calm(4), func(c *cluster) {
				y := c.newTenancy(2)
				gone := y.tenants[0]
				key := string(gone.key("sum"))
				id, holders := c.routeOf(key).Range.Id, c.replicasOf(key)
				spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
				const held = 9800 * time.Millisecond // a receiver gives up after 10 s
				sent, sender, streams := time.Duration(0), "", map[uint64]bool{}
				c.network.Sturdy = true
				c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					chunk := req.GetSnapshotChunk()
					offered := chunk.GetRange().GetId() == id && to == spare.address
					if offered && sent != 0 {
						return 0, c.world.Now() < sent+held+time.Second // it would replace the one that is held up
					} else if offered {
						streams[chunk.Stream] = true
					}
					if streams[chunk.GetStream()] && (chunk.Last || late == "offer") && sent == 0 {
						sent, sender = c.world.Now(), from
						return held, false
					}
					return 0, false
				}
				y.eraseSoon(gone)
				c.eventually("the window to pass", func() error {
					list, err := c.admin.client.Erasures(context.Background())
					if err == nil && strings.Contains(list[0].WaitingFor, "window") {
						return errors.New("it has not")
					}
					return err
				})
				c.decommission(holders[2])
				c.eventually("a snapshot", func() error {
					if sent == 0 {
						return errors.New("none has been sent")
					}
					return nil
				})
				if late == "last piece" {
					c.killAndRestart(c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == sender })])
				}
				y.awaitPurged()
				for c.world.Now() < sent+held+2*time.Second {
					c.driver.Sleep(100 * time.Millisecond)
					y.searchDisks(gone)
				}
				c.network.Divert = nil
				y.end()
			})
		})
	}
}

// The backup is taken between the erasure and its purge, while the fix's record still has the expression.
func TestBackupLacksTheExpressionThatQuotesAnErasedValue(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		t.Run(fmt.Sprint("after an earlier backup: ", earlier), func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				y := c.newTenancy(2)
				gone, ctx, db := y.tenants[0], context.Background(), c.admin.client
				set := &client.Set{Where: fmt.Sprintf(`key == "%d"`, gone.Number), Assignments: []string{fmt.Sprint("n=", gone.Number)}}
				if _, err := db.Fixes().Run(ctx, client.FixPlan{Spans: tenantKeys, Set: set, Reason: unrecorded}); err != nil {
					c.fail("scenario", "the fix: %v", err)
				}
				if c.vault = new(vault); earlier {
					c.backUp()
				}
				before := c.vault.Names()
				y.eraseSoon(gone)
				if _, err := db.Freeze(ctx, "changes the records", []client.Span{client.Prefix([]byte("none/"))}, client.Filter{}, time.Second); err != nil {
					c.fail("scenario", "a freeze: %v", err)
				}
				c.backUp()
				for _, name := range c.vault.Names() {
					if !slices.Contains(before, name) && bytes.Contains(c.vault.Get(name), gone.Digits()) {
						c.fail(erasureRule, "the later backup has the secret in %s", name)
					}
				}
				y.end()
			})
		})
	}
}
