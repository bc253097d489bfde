package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func playDisaster(t *testing.T, retention time.Duration, script func(c *cluster)) {
	s := calm(3)
	s.settings.Retention = retention
	play(t, s, func(c *cluster) {
		c.vault = new(vault)
		script(c)
	})
}

// inRestored stops the backups, and plays a script in a cluster that is restored from them.
func (c *cluster) inRestored(at int64, script func(heir *cluster)) {
	c.settle()
	c.stopBackups()
	heir := c.heir(c.copyVault(), 4)
	heir.restore(c, client.Timestamp(at), false)
	script(heir)
	heir.lookBack()
	heir.finishAsHeir(c)
}

func (c *cluster) mustRewind(r *rewind) *rewind {
	c.require("a rewind", &c.admin.rewind(r).Call, check.OK)
	return r
}

func (c *cluster) backupJob() (job client.BackupJob) {
	c.eventually("the backup's job", func() error {
		jobs, err := c.admin.client.BackupJobs(context.Background())
		if err == nil {
			job = jobs[0]
		}
		return err
	})
	return job
}

func (c *cluster) awaitBackups(what string, reached func(client.BackupJob) bool) {
	c.within(5*patience, what, func() error {
		if job := c.backupJob(); !reached(job) {
			return fmt.Errorf("%+v %+v", job, job.Running)
		}
		return nil
	})
}

// The span delete finds no key, so only its record keeps a repair of the earlier deletion from bringing "c" back.
// A rewind in a later increment switches that record off.
func TestRestoredSpanDeleteHasItsStateOfTheMoment(t *testing.T) {
	t.Parallel()
	for _, before := range []bool{true, false} {
		t.Run(fmt.Sprint("before the rewind ", before), func(t *testing.T) {
			playDisaster(t, 10*time.Second, func(c *cluster) {
				a := c.admin
				good := a.put("good", "c", "d", "k").At
				a.txn(&check.Txn{Tag: "bad", Then: check.Branch{Writes: []check.Write{{Key: "c", Delete: true}}}})
				a.txn(&check.Txn{Tag: "bad/2", Then: check.Branch{Clear: []check.Span{{Start: "b", End: "l"}}}})
				c.backUp()
				at := c.mustRewind(rewindOf(everything, good, "bad/2")).Told
				if c.backUp(); before {
					at--
				}
				c.inRestored(at, func(heir *cluster) {
					heir.admin.preview(rewindOf(everything, good, "bad/2"))
					heir.admin.rewind(rewindOf(everything, good, "bad"))
					heir.admin.scan(0, 0)
				})
			})
		})
	}
}

// The second rewind's increment begins the key with the first one's version, and lacks what that switched.
func TestRestoredRepairKeepsWhatItSwitched(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		a := c.admin
		add := func(tag string, amount int64) {
			a.txn(&check.Txn{Tag: tag, Then: check.Branch{Writes: []check.Write{{Key: "a", Add: true, Amount: amount}}}})
		}
		good := a.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: "a", Value: "0"}}}}).At
		add("bad", 100)
		add("good", 1)
		repair := c.mustRewind(rewindOf(everything, good, "bad"))
		c.backUp()
		add("bad/2", 10)
		c.mustRewind(rewindOf(everything, repair.Told, "bad/2"))
		c.backUp()
		c.inRestored(0, func(heir *cluster) {
			heir.mustRewind(rewindOf(everything, good, "good"))
			heir.mustRewind(undoOf(repair))
			heir.admin.get(0, "a")
		})
	})
}

func TestRestoredReceiptsAnswerResentWrites(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		a := c.newActor()
		a.becomeResender()
		for i := range 40 { // more than a page has, under one anchor
			if a.put("", "a", "k"); i%20 == 19 {
				c.backUp()
			}
		}
		c.inRestored(0, func(heir *cluster) {
			b := heir.newActor()
			b.user = a.user
			for _, sent := range heir.keyed {
				c.require("a resent write", &b.sendCopy(sent).Call, check.OK)
			}
		})
	})
}

func TestFullBackupHasPinnedHistory(t *testing.T) {
	playDisaster(t, time.Second, func(c *cluster) {
		a, spans := c.admin, []check.Span{{Start: "c", End: "g"}}
		good := a.put("good", "a", "d", "f").At
		a.pin(spans, good, time.Hour)
		a.put("bad", "d", "f")
		a.put("", "a")
		c.driver.Sleep(10 * time.Second)
		c.backUp()
		c.inRestored(0, func(heir *cluster) {
			held, gone := &check.Read{Query: check.Scan, Spans: spans, AsOf: good}, &check.Read{Query: check.Scan, Spans: everything, AsOf: good}
			heir.admin.read(held, 0)
			heir.admin.read(gone, 0)
			c.require("a read under the pin", &held.Call, check.OK)
			c.require("a read beside it", &gone.Call, check.TooOld)
			heir.mustRewind(rewindOf(spans, good, "bad"))
		})
	})
}

func TestRestoredClockStartsAboveTheBackup(t *testing.T) {
	playDisaster(t, 3*time.Second, func(c *cluster) {
		c.admin.put("", "a")
		to := int64(c.backUp().Chain.To)
		c.settle()
		heir := c.heir(c.copyVault(), 3)
		for _, m := range heir.machines {
			m.clock.Offset -= time.Hour
		}
		heir.restore(c, 0, false)
		if heir.firstWrite <= to {
			c.fail("scenario", "the first write is at %d, and the backup ends at %d", heir.firstWrite, to)
		}
		heir.finishAsHeir(c)
	})
}

func isOfFullBackup(file string) bool {
	parts := strings.Split(file, "/")
	return len(parts) > 2 && parts[1] == parts[2]
}

func TestIncrementsGoOnDuringALongFullBackup(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		for _, key := range keySpace { // each makes a file
			c.admin.putBytes(key, 2<<10)
		}
		c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: 3 * time.Second})
		first, began := c.backupJob().Chain, c.world.Now()
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if resp, _ := message.(*pb.Response); isOfFullBackup(resp.GetBackupFile().GetName()) {
				return 3 * time.Second, false
			}
			return 0, false
		}
		var oldest time.Duration
		c.awaitBackups("a second chain", func(job client.BackupJob) bool {
			oldest = max(oldest, job.Age)
			return job.Chain.Full > first.Full && job.Chain.Increments > 0
		})
		if took := c.world.Now() - began; took < 15*time.Second || oldest > 8*time.Second {
			c.fail("scenario", "the full backup took %v, and the latest backup was up to %v old", took, oldest)
		}
		c.stopBackups()
		c.network.Divert = nil
		c.anyRestorableMoment(c.commits)
	})
}

func TestScheduleOutlastsAnOutageOfTheStore(t *testing.T) {
	playDisaster(t, 2*time.Second, func(c *cluster) {
		c.startBackups(client.BackupSchedule{Every: time.Second})
		full := c.backupJob().Chain.Full
		c.vault.failOdds = 1
		during := c.admin.put("bad", "a", "k").At
		c.admin.put("", "a", "k")
		c.awaitBackups("it to be late", func(job client.BackupJob) bool { return job.Late })
		c.eventually("status to say why", func() error {
			status, err := c.admin.client.Status(context.Background())
			if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
				return p.Kind == "backup_late" && strings.Contains(p.Message, errVault.Error())
			}) {
				return errors.Join(err, fmt.Errorf("%+v", status.Problems))
			}
			return nil
		})
		c.require("a read of what only the backup holds", &c.admin.scan(during, 0).Call, check.TooOld)
		c.calmVault()
		if job := c.backUp(); job.Chain.Full != full {
			c.fail("scenario", "the chain of %d did not go on: %+v", full, job)
		}
		c.inRestored(during, func(*cluster) {})
	})
}

func TestRestoreOutlastsAnOutageOfTheStoreWhileItPlans(t *testing.T) {
	playDisaster(t, 2*time.Second, func(c *cluster) {
		c.admin.put("", "a")
		c.backUp()
		c.settle()
		heir := c.heir(c.copyVault(), 3)
		restore := func(report func(client.Restored)) (client.Restored, error) {
			ctx, cancel := heir.admin.process.WithTimeout(context.Background(), patience)
			defer cancel()
			return heir.admin.client.Restore(ctx, backupURL, client.RestoreOptions{Progress: report})
		}
		heir.vault.failOdds = 1
		began := c.world.Now()
		if _, err := restore(nil); err == nil || c.world.Now()-began > 15*time.Second {
			c.fail("scenario", "a restore from a store that never answered ended in %v after %v", err, c.world.Now()-began)
		}

		// A plan takes dozens of calls, so the outage begins after the first few.
		heir.vault.failOdds, heir.vault.latency = 0, time.Second
		outage := sched.NewGroup(c.driver)
		outage.Go(func() {
			c.driver.Sleep(2 * time.Second)
			heir.vault.failOdds, heir.vault.latency = 1, 0
			c.driver.Sleep(30 * time.Second)
			heir.calmVault()
		})
		var told string
		_, err := restore(func(p client.Restored) { told = cmp.Or(told, p.Trouble) })
		if outage.Wait(); err != nil || !strings.Contains(told, errVault.Error()) {
			c.fail("scenario", "the restore ended in %v, and meanwhile said %q", err, told)
		}
		heir.restore(c, 0, false)
		heir.finishAsHeir(c)
	})
}

func TestBackupDoesNotBuildOnWhatIsGone(t *testing.T) {
	playDisaster(t, 2*time.Second, func(c *cluster) {
		expect := func(when string, increments int) client.BackupChain {
			chain := c.backUp().Chain
			if chain.Increments != increments {
				c.fail("scenario", "%s: %+v", when, chain)
			}
			return chain
		}
		expect("at first", 0)
		middle := expect("next", 1)
		expect("next", 2)
		c.vault.Swap(fmt.Sprintf("manifests/%d/%d", middle.Full, middle.To), nil)
		expect("without a manifest", 0)
		c.driver.Sleep(5 * time.Second)
		expect("without the history", 0)
	})
}

// A receipt outlives a short retention window, and so the rewind that took its write back.
func TestRestoredReceiptDoesNotVouchForForgottenHistory(t *testing.T) {
	playDisaster(t, time.Second, func(c *cluster) {
		a := c.newActor()
		a.becomeResender()
		c.mustRewind(rewindOf(everything, a.put("bad", "a", "k").At-1, "bad"))
		c.admin.put("", "a", "k")
		c.driver.Sleep(5 * time.Second)
		c.backUp()
		c.inRestored(0, func(*cluster) {}) // which resends it
	})
}

func TestBackupRefusesAStoreThatIsNotShared(t *testing.T) {
	playDisaster(t, time.Second, func(c *cluster) {
		c.ambush = func(_, _ string, message any) {
			if req, _ := message.(*pb.Request); req.GetWriteBackup() != nil {
				c.vault = new(vault)
			}
		}
		_, err := c.admin.client.StartBackups(context.Background(), backupURL, client.BackupSchedule{})
		if c.ambush = nil; err == nil || !strings.Contains(err.Error(), "must share") {
			c.fail("scenario", "starting backups ended in %v", err)
		}
	})
}

func TestBackupGoesOnFromItsCoordinatorsLastCheckpoint(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		for _, key := range keySpace { // each makes a file
			c.admin.putBytes(key, 2<<10)
		}
		c.vault.latency = 700 * time.Millisecond
		var first string
		var again []check.Span
		c.ambush = func(from, _ string, message any) {
			req, _ := message.(*pb.Request)
			if span := req.GetWriteBackup().GetSpan(); span != nil {
				if first = cmp.Or(first, from); from != first {
					again = append(again, check.Span{Start: string(span.Start), End: string(span.End)})
				}
			}
		}
		_, err := c.admin.client.StartBackups(context.Background(), backupURL, client.BackupSchedule{Every: time.Hour})
		c.awaitBackups("a checkpoint", func(job client.BackupJob) bool { return job.Running != nil && job.Running.RangesDone > 0 })
		c.crash(c.at(first))
		c.awaitBackups("the backup", func(job client.BackupJob) bool { return job.Chain.To != 0 })
		repeated := slices.DeleteFunc(slices.Clone(keySpace), func(key string) bool { return !eager.Covers(again, key) })
		if c.ambush = nil; err != nil || len(repeated) > len(keySpace)/2 {
			c.fail("scenario", "the next coordinator asked for %q: %v", repeated, err)
		}
		c.inRestored(0, func(*cluster) {})
	})
}
