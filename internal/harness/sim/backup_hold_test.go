package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// withOneGoodChain plays a scenario in which only the older of two chains has the keys from before some damage.
func withOneGoodChain(t *testing.T, scenario func(r *restorers, job *liveRestore)) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job := r.newRestore(tenantKeys)
		c.eventually("the schedule to stop", func() error { return c.admin.client.StopBackups(context.Background(), backupURL) })
		job.racesExpiry = true
		r.damageAll()
		c.backUp()
		c.driver.Sleep(3 * time.Second)
		scenario(r, job)
		r.seen = []scanned{r.mustScan(client.AsOfNow)} // the others may have expired
		r.end()
	})
}

// expireBackups takes a backup that wants every earlier chain gone, and waits for their files to go.
func (c *cluster) expireBackups() {
	if err := c.backUpInFull(time.Second); err != nil {
		c.fail("scenario", "expiring backups: %v", err)
	}
	c.driver.Sleep(2 * time.Second)
}

func (c *cluster) backupHold() (hold *client.BackupHold) {
	c.eventually("the jobs", func() error {
		jobs, err := c.admin.client.BackupJobs(context.Background())
		if err == nil {
			hold = jobs[0].Hold
		}
		return err
	})
	return hold
}

func (c *cluster) releaseBackups() {
	c.eventually("a release", func() error { return c.admin.client.ReleaseBackups(context.Background()) })
}

func TestRunningRestoreHoldsItsBackups(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		expiry, expired := sched.NewGroup(r.driver), false
		r.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetFixWork().GetStage() != nil && !expired
		}
		expiry.Go(func() {
			r.await(10*time.Second, func(req *pb.Request) bool { return req.GetStartRewind() != nil })
			r.releaseBackups() // the client's own hold, which finding the backup has taken
			r.await(10*time.Second, func(req *pb.Request) bool { return req.GetFixWork().GetStage() != nil })
			if hold := r.backupHold(); hold == nil || hold.From != job.of.at {
				r.fail(liveRestoreRule, "a running restore of %d has the hold %+v", job.of.at, hold)
			}
			r.expireBackups()
			expired = true
		})
		if r.try(context.Background(), r.admin, job); job.err != nil {
			r.fail(liveRestoreRule, "it ended in %v", job.err)
		}
		expiry.Wait()
		r.network.Divert = nil
		if hold := r.backupHold(); hold != nil && hold.Reader != "a recent read" {
			r.fail(liveRestoreRule, "a finished restore has left the hold %+v", hold)
		}
	})
}

func TestPreviewHoldsItsBackupsUntilTheyAreReleased(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		r.eventually("a preview", func() error { return r.preview(job) })
		r.expireBackups()
		if err := r.preview(job); err != nil {
			r.fail(liveRestoreRule, "the same preview now gives %v", err)
		}
		r.releaseBackups()
		r.requireChainsAfter(time.Second, 1)
		if r.try(context.Background(), r.admin, job); job.err == nil {
			r.fail(liveRestoreRule, "restoring an expired moment ended in %v", job.err)
		}
	})
}

func TestRestoreThatRacesAnExpiryIsWholeOrWritesNothing(t *testing.T) {
	for delay := time.Millisecond; delay < 500*time.Millisecond; delay *= 2 {
		t.Run(delay.String(), func(t *testing.T) {
			withOneGoodChain(t, func(r *restorers, job *liveRestore) {
				expiry := sched.NewGroup(r.driver)
				expiry.Go(r.expireBackups)
				r.driver.Sleep(delay)
				r.try(context.Background(), r.admin, job)
				expiry.Wait()
			})
		})
	}
}

// The storage is slow, and the new cluster stands still while the old one takes its next backup.
func TestAnotherClustersRestoreLosesItsChainToExpiry(t *testing.T) {
	playDisaster(t, 10*time.Second, func(c *cluster) {
		c.write(keySpace...)
		opts := client.RestoreOptions{At: c.backUp().Chain.To}
		heir := c.heir(c.vault, 3)
		c.vault.latency = 5 * time.Second
		opts.Progress = func(r client.Restored) {
			if r.At != 0 && c.vault.latency != 0 {
				defer heir.onAll(heir.machines, heir.pause)()
				c.vault.latency = 0
				c.driver.Sleep(3 * time.Second)
				c.expireBackups()
			}
		}
		ctx, cancel := heir.admin.process.WithTimeout(context.Background(), patience)
		defer cancel()
		_, err := heir.admin.client.Restore(ctx, backupURL, opts)
		knownbug.Shows(t, "is missing", err)
		heir.shutDown()
		c.stopBackups()
	})
}
