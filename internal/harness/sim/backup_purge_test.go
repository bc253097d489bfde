package sim

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// backupsWith returns the files of the backups that hold a tenant's secret.
func (y *tenancy) backupsWith(t *erasable) []string {
	return slices.DeleteFunc(y.vault.Names(), func(name string) bool { return !t.IsIn(y.vault.Get(name)) })
}

// awaitErasures returns them once the last is as wanted. Whenever one is said to have left the backups, it searches those.
func (y *tenancy) awaitErasures(what string, wanted func(client.Erasure) bool) (erasures []client.Erasure) {
	y.within(5*patience, what, func() (err error) {
		if erasures, err = y.searchBackups(y.admin); err == nil && !wanted(erasures[len(erasures)-1]) {
			err = fmt.Errorf("%+v", erasures[len(erasures)-1])
		}
		return err
	})
	return erasures
}

func (y *tenancy) searchBackups(a *actor) ([]client.Erasure, error) {
	erasures, err := a.client.Erasures(context.Background())
	for _, t := range y.tenants {
		said := func(e client.Erasure) bool { return e.BackupsPurged && e.UnpurgedBackups == nil && t.isAmong(e.Spans) }
		if slices.ContainsFunc(erasures, said) && len(y.backupsWith(t)) > 0 {
			y.fail(erasureRule, "tenant %s is said to have left the backups, and its secret is in %v", t.name, y.backupsWith(t))
		}
	}
	return erasures, err
}

func (y *tenancy) awaitBackupsPurged() []client.Erasure {
	return y.awaitErasures("the backups to be purged", func(e client.Erasure) bool { return e.BackupsPurged })
}

// compareRestored restores some backups as of a moment, and holds the tenants' rows against those of the cluster, which has pinned them.
func (y *tenancy) compareRestored(backups *vault, at client.Timestamp) {
	heir := y.heir(backups, 3)
	heir.eventually("the restore", func() error {
		restored, err := heir.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{At: at})
		if restored.At != 0 {
			at, err = restored.At, nil
		}
		return err
	})
	var rows [2][]client.Row
	for i, c := range []*cluster{y.cluster, heir} {
		c.eventually("a scan", func() (err error) {
			rows[i], err = c.admin.client.Scan(context.Background(), tenantKeys, client.ScanOptions{At: at}).Collect()
			return err
		})
	}
	if heir.shutDown(); len(rows[0]) == 0 || !reflect.DeepEqual(rows[0], rows[1]) {
		y.fail("backup", "as of %d the cluster has %v, and the restored one %v", at, rows[0], rows[1])
	}
}

func TestPurgeReachesEarlierBackups(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(3)
		y.pinAll()
		gone := y.tenants[0]
		c.vault = new(vault)
		c.backUp()
		y.writeEach("wrong", 3)
		c.backUp()
		// Another key's condition and a rewind's record quote the secret, each in a backup with none of the tenant's keys.
		c.eventually("a write", func() error {
			_, err := c.admin.client.Txn(context.Background(), client.Txn{
				If:   []client.Condition{client.CompareValue(gone.key("sum"), client.NotEqual, gone.Value)},
				Then: []client.Write{client.Put([]byte("u/statement"), nil)},
			})
			return err
		})
		c.backUp()
		plan, _, err := c.admin.client.Narrow(context.Background(), client.RewindPlan{Spans: tenantKeys, To: y.times[0], NotCounters: tenantKeys},
			client.NarrowOptions{Where: fmt.Sprintf(`key != "%d"`, gone.Number)})
		if err == nil {
			_, err = y.rewind(c.admin, plan)
		}
		if err != nil {
			c.fail("scenario", "the rewind: %v", err)
		}
		c.backUp()
		if err := c.backUpInFull(0); err != nil || len(y.backupsWith(gone)) < 5 {
			c.fail("scenario", "the secret is in %v, and the full backup ended in %v", y.backupsWith(gone), err)
		}
		for _, t := range y.tenants[:2] { // the second purges purged files
			y.eraseSoon(t)
			y.awaitBackupsPurged()
			if len(y.backupsWith(y.tenants[2])) == 0 {
				c.fail("backup", "another tenant's secret has gone too")
			}
			y.compareRestored(c.copyVault(), pick(c.world, y.times...))
		}
		if increments := c.backUp().Chain.Increments; increments != 1 {
			c.fail("backup", "the purged chain has %d increments", increments)
		}
		y.compareRestored(c.copyVault(), 0)
		y.end()
	})
}

// Backups, their expiry and their purge go on through the faults of the nodes and of the store, while someone slowly copies the folder.
func TestBackupsArePurgedInAStorm(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		y, w := c.newTenancy(6), c.world
		y.pinAll()
		keep := pick(w, 0, 0, 8*time.Second)
		c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: pick(w, 3*time.Second, time.Hour), Keep: keep})
		y.writeEach("right", 2)
		early, copied, beside := c.backUp().Chain.To, new(vault), sched.NewGroup(c.driver)
		names := c.vault.Names()
		w.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		y.eraseSoon(y.tenants[0])
		beside.Go(func() {
			for _, name := range names {
				copied.Swap(name, c.vault.Get(name))
				c.driver.Sleep(w.Between(0, 20*time.Second/time.Duration(len(names))))
			}
		})
		y.repeat(beside, w.Now()+12*time.Second, 200*time.Millisecond, func(a *actor) { _, _ = y.searchBackups(a) })
		c.shakeVault()
		c.announcesReverts = true
		c.stormOver(y.traffic, faultsBesideErasures(), 12*time.Second, 1500*time.Millisecond)
		beside.Wait()
		y.settle()
		y.awaitBackupsPurged()
		c.calmVault()
		c.backUp()
		c.stopBackups()
		y.awaitBackupsPurged()
		heir := c.heir(c.copyVault(), 3)
		at := heir.anyRestorableMoment(int64sOf(y.times))
		heir.shutDown()
		if y.compareRestored(c.copyVault(), max(at, early)); keep == 0 {
			for _, name := range c.vault.Names() {
				if strings.HasPrefix(name, "erasures/") {
					copied.Swap(name, c.vault.Get(name))
				}
			}
			y.compareRestored(copied, early)
		}
		y.end()
	})
}

func int64sOf(times []client.Timestamp) (all []int64) {
	for _, at := range times {
		all = append(all, int64(at))
	}
	return all
}

// The file has been read before the erasure, and is stored long after. Its backup has been stopped, so no manifest names it.
func TestPurgeWaitsForAFileThatIsStillBeingWritten(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		c.vault = new(vault)
		c.backUp()
		y.writeEach("right", 1)
		stalled, stalling := 0, true
		c.vault.Refuse = func(name string, _ int) error {
			if stalling && strings.HasPrefix(name, "data/") {
				stalled++
				c.driver.Sleep(40 * time.Second)
				stalled--
			}
			return nil
		}
		c.schedule(client.BackupSchedule{Every: time.Second})
		for stalled == 0 {
			c.driver.Sleep(time.Second)
		}
		c.driver.Sleep(time.Second)
		c.stopBackups()
		stalling = false
		y.eraseSoon(y.tenants[0])
		for y.awaitBackupsPurged(); stalled > 0; {
			c.driver.Sleep(time.Second)
		}
		y.awaitBackupsPurged()
		y.end()
	})
}

func TestPurgeNamesWhatItCannotReach(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(4)
		c.vault = new(vault)
		c.backUp()
		damaged := y.backupsWith(y.tenants[0])[0]
		sound := c.vault.Swap(damaged, c.vault.Get(damaged)[1:])
		y.writeEach("right", 1)
		c.backUp()
		names := func(what string) func(client.Erasure) bool {
			return func(e client.Erasure) bool { return e.State == client.Purged && strings.Contains(e.WaitingFor, what) }
		}
		for _, t := range y.tenants[:2] { // the damage holds up neither the other files nor a later erasure
			y.eraseSoon(t)
			y.awaitErasures("the damaged file to be named", func(e client.Erasure) bool {
				return names(damaged)(e) && !slices.ContainsFunc(y.backupsWith(t), func(name string) bool { return name != damaged })
			})
		}
		c.vault.Swap(damaged, sound)
		y.awaitBackupsPurged()

		y.eraseSoon(y.tenants[2])
		c.vault.failOdds = 1
		y.awaitErasures("the outage to be named", names(errVault.Error()))
		c.eventually("the backups to be forgotten", func() error { return c.admin.client.ForgetBackups(context.Background(), backupURL) })
		if all := y.awaitBackupsPurged(); all[1].UnpurgedBackups != nil || !slices.Equal(all[2].UnpurgedBackups, []string{backupURL}) {
			c.fail(erasureRule, "the erasures are %+v", all)
		}
		c.calmVault()
		c.backUp()
		y.awaitErasures("the same backups to be purged", func(e client.Erasure) bool { return e.BackupsPurged && e.UnpurgedBackups == nil })
		y.end()
	})
}
