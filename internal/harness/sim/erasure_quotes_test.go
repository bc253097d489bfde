package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// awaitPurged searches every disk for the tenant's secret, which each of these puts somewhere outside the tenant's keys.

func TestPurgeReachesAConditionThatAnotherKeyKeeps(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		gone := y.tenants[0]
		c.eventually("a write", func() error {
			_, err := c.admin.client.Txn(context.Background(), client.Txn{
				If:   []client.Condition{client.AtMost(gone.key("sum"), gone.Number), client.CompareValue(gone.key("sum"), client.NotEqual, gone.Value)},
				Then: []client.Write{client.Put([]byte("u/statement"), nil)},
			})
			return err
		})
		y.eraseSoon(gone)
		c.vault = new(vault)
		c.backUp()
		for _, name := range c.vault.Names() {
			if strings.Contains(string(c.vault.Get(name)), string(gone.Value)) {
				c.fail(erasureRule, "the later backup has the secret in %s", name)
			}
		}
		y.awaitPurged()
		y.end()
	})
}

// With over 256 writes to a key, the plan works its number out, and tells the ranges.
func TestPurgeReachesTheNumbersOfARewindsPlan(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		gone := y.tenants[0]
		add := func(tag string, n int64) {
			c.eventually("an add", func() error {
				_, err := c.admin.client.Txn(context.Background(), client.Txn{Tag: tag, Then: []client.Write{client.Add(gone.key("busy"), n)}})
				return err
			})
		}
		y.pinAll()
		add("right", gone.Number)
		add("wrong", 1)
		for i := range int64(300) {
			add("right", 5-i%2*10)
		}
		if _, err := y.rewind(c.admin, client.RewindPlan{Spans: tenantKeys, To: y.times[0], OnlyTag: "wrong", NotCounters: tenantKeys}); err != nil {
			c.fail("scenario", "the rewind: %v", err)
		}
		y.eraseSoon(gone)
		y.awaitPurged()
		y.end()
	})
}

func TestErasureReachesTheExpressionOfARewind(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 1)
		gone, ctx, db := y.tenants[0], context.Background(), c.admin.client
		must := func(err error) {
			if err != nil {
				c.fail("scenario", "%v", err)
			}
		}
		plan, _, err := db.Narrow(ctx, client.RewindPlan{Spans: tenantKeys, To: y.times[0], NotCounters: tenantKeys}, client.NarrowOptions{Where: fmt.Sprintf(`key != "%d"`, gone.Number)})
		must(err)
		preview, err := db.Preview(ctx, plan)
		must(err)
		id, err := preview.Save(ctx)
		must(err)
		preview.Close()
		job, err := y.rewind(c.admin, plan)
		must(err)
		y.eraseSoon(gone)
		job, err = db.GetRewind(ctx, job.ID)
		must(err)
		saved, err := db.SavedPreview(ctx, id)
		must(err)
		if strings.Contains(job.Where+saved.Plan.Filter.List.Where(), string(gone.Digits())) {
			c.fail(erasureRule, "the rewind has the expression %s, and its preview %s", job.Where, saved.Plan.Filter.List.Where())
		}
		y.awaitPurged()
		y.end()
	})
}

// The node without the meta range ends its scrub at once, while the others wait for that range's old versions to be collected.
func TestPurgeReachesANodeThatIsGivenTheMetaRangeAfterItsScrub(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 1)
		gone, ctx, db := y.tenants[0], context.Background(), c.admin.client
		plan, _, err := db.Narrow(ctx, client.RewindPlan{Spans: tenantKeys, To: y.times[0], NotCounters: tenantKeys}, client.NarrowOptions{Where: fmt.Sprintf(`key != "%d"`, gone.Number)})
		if err == nil {
			_, err = y.rewind(c.admin, plan)
		}
		if err != nil {
			c.fail("scenario", "the rewind: %v", err)
		}
		y.eraseSoon(gone)
		c.eventually("the purge to wait for the meta range", func() error {
			list, err := db.Erasures(ctx)
			if err == nil && !strings.Contains(list[0].WaitingFor, "old records of rewinds") {
				return fmt.Errorf("it waits for %q", list[0].WaitingFor)
			}
			return err
		})
		c.driver.Sleep(10 * time.Second)
		c.retire(c.metaMachines()[0])
		y.awaitPurged()
		y.end()
	})
}

// The snapshot is taken before the keys are deleted, and is installed after its receiver's scrub. The log then does not reach that node.
func TestPurgeWaitsForANodeThatASnapshotHasGivenTheKeys(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		y := c.newTenancy(2)
		gone := y.tenants[0]
		key := string(gone.key("sum"))
		id, holders := c.routeOf(key).Range.Id, c.replicasOf(key)
		spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
		y.eraseSoon(gone)
		const held, starved = 8 * time.Second, 40 * time.Second
		sent, streams := time.Duration(0), map[uint64]bool{}
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			p, _ := message.(*pb.Packet)
			chunk := req.GetSnapshotChunk()
			if chunk.GetRange().GetId() == id && to == spare.address {
				streams[chunk.Stream] = true
			}
			switch since := c.world.Now() - sent; {
			case chunk.GetLast() && streams[chunk.Stream] && (sent == 0 || since < held):
				sent = cmp.Or(sent, c.world.Now())
				return sent + held - c.world.Now(), false
			case req.GetConfirmErasures().GetPurged() > 0:
				return 0, sent == 0 || since < held+2*time.Second
			case sent != 0 && since < starved && to == spare.address:
				return 0, slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == id })
			}
			return 0, false
		}
		c.decommission(holders[2])
		y.awaitPurged()
		c.network.Divert = nil
		y.end()
	})
}

func TestPurgeReachesTheExpressionAndTheDraftOfAFix(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		gone, ctx, db := y.tenants[0], context.Background(), c.admin.client
		must := func(err error) {
			if err != nil {
				c.fail("scenario", "%v", err)
			}
		}
		set := &client.Set{Where: fmt.Sprintf(`key == "%d"`, gone.Number), Assignments: []string{fmt.Sprint("n=", gone.Number)}}
		preview, err := db.Fixes().Preview(ctx, client.FixPlan{Spans: tenantKeys, Set: set, Reason: unrecorded})
		must(err)
		_, err = preview.Save(ctx)
		must(err)
		_, err = db.Fixes().Run(ctx, preview.Plan)
		must(err)
		preview.Close()
		draft := db.Fixes().Draft()
		must(draft.Append(client.DraftTxn{ReadAt: preview.Plan.At, Writes: []client.Write{client.Put(gone.key("drafted"), gone.Value)}}))
		preview, err = db.Fixes().Preview(ctx, client.FixPlan{Draft: draft})
		must(err)
		preview.Close()
		y.eraseSoon(gone)
		y.awaitPurged()
		y.end()
	})
}
