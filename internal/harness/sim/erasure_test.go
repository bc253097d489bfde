package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// readAll makes enough reads to have made every kind.
func (y *tenancy) readAll() {
	for range 40 {
		y.read(y.admin)
	}
}

// mustWait fails the run unless an erasure stays unfinished, and says what for.
func (y *tenancy) mustWait(t *erasable, what string) {
	y.eventually("the erasure to say what it waits for", func() error {
		err := y.erase(y.admin, t)
		if err == nil {
			y.fail(erasureRule, "it has not waited for %s", what)
		} else if errors.Is(err, client.ErrUnknownOutcome) && strings.Contains(err.Error(), what) {
			return nil
		}
		return err
	})
}

func (y *tenancy) writeEach(tag string, times int) {
	for range times {
		for _, t := range y.tenants {
			if !t.asked {
				y.eventually("a write", func() error { return y.write(y.admin, t, tag) })
			}
		}
	}
}

// repairAll takes back every bad transaction, of which there must be so many.
func (y *tenancy) repairAll(transactions uint64) {
	job, err := y.rewind(y.admin, client.RewindPlan{Spans: tenantKeys, To: y.times[0], OnlyTag: "wrong", NotCounters: tenantKeys})
	if err != nil || job.Account.Undone != transactions {
		y.fail(erasureRule, "a repair of %d transactions ended in %+v: %v", transactions, job.Account, err)
	}
	y.readAll()
}

func TestErasureInAStorm(t *testing.T) {
	play(t, calm(4), func(c *cluster) { c.erasures(4*time.Second, 700*time.Millisecond) })
}

func TestErasureHidesInASecondAndLeavesTransactionsWhole(t *testing.T) {
	s := calm(5)
	s.splitKeys = []string{"e", "t/", "t/1/n", "u/"}
	play(t, s, func(c *cluster) {
		y := c.newTenancy(3)
		y.pinAll()
		y.writeEach("wrong", 4)
		began := c.world.Now()
		if err := y.erase(c.admin, y.tenants[1]); err != nil || c.world.Now()-began > time.Second {
			c.fail(erasureRule, "hiding took %v: %v", c.world.Now()-began, err)
		}
		y.readAll()
		p, err := c.admin.client.Preview(context.Background(), client.RewindPlan{Spans: tenantKeys, To: y.times[0], OnlyTag: "wrong", NotCounters: tenantKeys})
		if err != nil {
			c.fail(erasureRule, "the preview: %v", err)
		}
		if changes, err := p.Changes(context.Background(), client.ChangeOptions{SkipUnchanged: true}).Collect(); uint64(len(changes)) != p.Total.Keys() {
			c.fail(erasureRule, "the preview counts %d keys, and lists %d: %v", p.Total.Keys(), len(changes), err)
		}
		p.Close()
		y.repairAll(12)
		y.end()
	})
}

func TestErasureIsPurgedUnderAPinThatStillAllowsARepair(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(3)
		y.pinAll()
		y.writeEach("wrong", 30)
		// Both halves keep the chunks of the index, with each other's numbers.
		c.eventually("a split", func() error { return c.admin.split("t/1/") })
		y.eraseSoon(y.tenants[1])
		if y.awaitPurged(); len(y.filesWith(y.tenants[0])) == 0 {
			c.fail("scenario", "the search does not find a secret that is still there")
		}
		y.repairAll(90)
		if _, err := y.rewind(c.admin, client.RewindPlan{Undo: y.repairs[0]}); err != nil {
			c.fail(erasureRule, "the undo: %v", err)
		}
		y.readAll()
		y.end()
	})
}

func TestErasureWaitsForANodeThatIsCutOff(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		c.driver.Sleep(time.Second)
		m := c.replicasOf("t")[1]
		mend := c.separate([]string{m.address}, c.others(m))
		y.mustWait(y.tenants[0], "does not answer")
		mend()
		y.eraseSoon(y.tenants[0])
		y.end()
	})
}

func TestErasureHoldsOnAnOldDisk(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.eraseSoon(y.tenants[1])
		y.awaitPurged()
		m := c.replicasOf("t")[1]
		old := m.disk.Synced()
		y.eraseSoon(y.tenants[0])
		y.awaitPurged()
		mend := c.separate([]string{m.address}, c.others(m))
		c.replaceDisk(m, old)()
		for range 50 {
			c.driver.Sleep(100 * time.Millisecond)
			y.askEveryNode(c.admin, y.tenants[0])
		}
		mend()
		c.eventually("the old disk to be scrubbed", func() error {
			if y.askEveryNode(c.admin, y.tenants[0]); len(y.filesWith(y.tenants[0])) > 0 {
				return errors.New(strings.Join(y.filesWith(y.tenants[0]), ", "))
			}
			return nil
		})
		y.end()
	})
}

// The ranges know of the erasure, but the node that puts their answers together does not.
func TestOldDiskCoordinatesNoSearchOfErasedKeys(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		gone := y.tenants[0]
		c.eventually("a write", func() error { return y.write(c.admin, gone, "wrong") })
		search := &pb.PreviewRewind{
			Spans: []*pb.Span{{Start: []byte("s/"), End: []byte("v")}}, To: int64(y.times[0]), At: int64(y.times[len(y.times)-1]),
			Rule: &pb.Rule{Filter: &pb.Filter{}}, Listing: &pb.PreviewRewind_Search{Search: &pb.TransactionSearch{}},
		}
		c.driver.Sleep(2 * time.Second)
		m := c.machines[1]
		old := m.disk.Synced()
		y.eraseSoon(gone)
		deaf := c.driver.Mono() + 3*time.Second
		c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, from == m.address && req.GetReport() != nil && c.driver.Mono() < deaf
		}
		c.replaceDisk(m, old)()
		for answers, until := 0, c.driver.Mono()+time.Minute; answers < 20; c.driver.Sleep(time.Millisecond) {
			resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_PreviewRewind{PreviewRewind: search}})
			if resp.Error != nil && c.driver.Mono() < until || resp.GetPreview().GetWorking() {
				continue
			}
			if answers++; len(resp.Erased) == 0 || strings.Contains(resp.String(), string(gone.key("sum"))) {
				y.fail(erasureRule, "%s has answered a search with %v", m.address, resp)
			}
		}
		y.end()
	})
}

func TestErasureHoldsAfterARevert(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.eraseSoon(y.tenants[1])
		y.awaitPurged()
		m := c.replicasOf("t")[1]
		old := c.takeSnapshot(m)
		y.eraseSoon(y.tenants[0])
		mend := c.separate([]string{m.address}, c.others(m))
		c.revert(m, old, true)
		for range 50 {
			y.askEveryNode(c.admin, y.tenants[0])
			c.driver.Sleep(100 * time.Millisecond)
		}
		mend()
		y.awaitPurged()
		y.end()
	})
}

func TestErasureReachesTheLogsKeptForAnAbsentNode(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("right", 200) // so that a snapshot would be larger
		start := c.powerOff(c.replicasOf("t")[1])
		for n := 0; !slices.ContainsFunc(y.filesWith(y.tenants[0]), func(file string) bool { return strings.Contains(file, "backlog") }); n++ {
			if y.writeEach("right", 10); n == 100 {
				c.fail("scenario", "no backlog has the secret")
			}
		}
		start()
		y.eraseSoon(y.tenants[0])
		y.awaitPurged()
		y.end()
	})
}

func TestErasureIsPurgedThroughKills(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		y := c.newTenancy(2)
		y.writeEach("right", 30)
		y.eraseSoon(y.tenants[0])
		for range 8 {
			c.driver.Sleep(c.world.Between(0, 2*time.Second))
			c.during(pick(c.world, c.kill, c.powerOff)(pick(c.world, c.machines...)), 100*time.Millisecond)
		}
		y.awaitPurged()
		y.end()
	})
}

func TestErasureReachesBackupsThroughAStoreThatFailsAndStalls(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(3)
		y.pinAll()
		y.writeEach("wrong", 3)
		c.vault = new(vault)
		c.backUp()
		c.stopBackups()
		c.vault.failOdds = 1
		y.mustWait(y.tenants[0], backupURL)
		c.vault.failOdds, c.vault.latency = 0, 1000*time.Hour
		y.mustWait(y.tenants[0], backupURL)
		c.vault.failOdds, c.vault.stallOdds, c.vault.latency = 3, 10, 0
		y.eraseSoon(y.tenants[0])

		heir := c.heir(c.copyVault(), 4)
		heir.eventually("the restore", func() error {
			_, err := heir.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{})
			return err
		})
		restored := &tenancy{cluster: heir, tenants: y.tenants, times: y.times}
		restored.askEveryNode(heir.admin, y.tenants[0])
		restored.searchDisks(y.tenants[0])
		heir.eventually("a write", func() error { return restored.write(heir.admin, y.tenants[1], "right") })
		restored.awaitPurged()
		restored.repairAll(9)
		heir.shutDown()

		c.vault.failOdds = 1
		y.mustWait(y.tenants[1], backupURL)
		c.eventually("the backups to be forgotten", func() error { return c.admin.client.ForgetBackups(context.Background(), backupURL) })
		y.end()
	})
}

func TestRestoreRefusesBackupsThatHaveLostTheirErasures(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		c.vault = new(vault)
		c.backUp()
		y.eraseSoon(y.tenants[0])
		c.backUp()
		heir := c.heir(c.copyVault(), 3)
		if err := heir.vault.Through(nil).RemoveAll(context.Background(), "erasures"); err != nil {
			c.fail("scenario", "%v", err)
		}
		heir.eventually("the restore to name the list", func() error {
			_, err := heir.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{At: y.times[0]})
			if err == nil {
				c.fail(erasureRule, "the restore has gone ahead")
			} else if strings.Contains(err.Error(), "/list is missing") {
				return nil
			}
			return err
		})
		if found, _ := heir.admin.client.VerifyBackups(context.Background(), backupURL, client.VerifyOptions{}); len(found.Damage) == 0 {
			c.fail(erasureRule, "verify has found no damage")
		}
		heir.shutDown()
		y.end()
	})
}
