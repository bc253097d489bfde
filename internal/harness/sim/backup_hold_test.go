package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// withOneGoodChain plays a scenario in which only the older of two chains has the keys from before some damage.
func withOneGoodChain(t *testing.T, scenario func(r *restorers, job *liveRestore)) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job := r.newRestore(tenantKeys, true)
		c.eventually("the schedule to stop", func() error { return c.admin.client.StopBackups(context.Background(), backupURL) })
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

func TestInterruptedRestoreHoldsItsBackupsUntilItHasFinished(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		r.interruptAfter(job, 2)
		if hold := r.backupHold(); hold == nil || hold.Reader != "restore "+job.result.ID || hold.From != job.plan.At {
			r.fail(liveRestoreRule, "restore %s of %d has the hold %+v", job.result.ID, job.plan.At, hold)
		}
		r.expireBackups()
		if r.try(context.Background(), r.admin, job); job.err != nil {
			r.fail(liveRestoreRule, "resuming ended in %v", job.err)
		}
		if hold := r.backupHold(); hold != nil && hold.Reader != "a recent read" {
			r.fail(liveRestoreRule, "a finished restore has left the hold %+v", hold)
		}
	})
}

func TestPreviewHoldsItsBackupsUntilTheyAreReleased(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		r.eventually("a preview", func() error {
			_, err := r.admin.client.PreviewRestore(context.Background(), job.plan)
			return err
		})
		r.expireBackups()
		if _, err := r.admin.client.PreviewRestore(context.Background(), job.plan); err != nil {
			r.fail(liveRestoreRule, "the same preview now gives %v", err)
		}
		r.releaseBackups()
		r.requireChainsAfter(time.Second, 1)
		if r.try(context.Background(), r.admin, job); job.mayHaveWritten {
			r.fail(liveRestoreRule, "restoring an expired moment ended in %v", job.err)
		}
	})
}

func TestRestoreThatRacesAnExpiryIsWholeOrWritesNothing(t *testing.T) {
	for delay := time.Millisecond; delay < 500*time.Millisecond; delay *= 2 {
		t.Run(delay.String(), func(t *testing.T) {
			withOneGoodChain(t, func(r *restorers, job *liveRestore) {
				expiry := sched.NewGroup(r.driver)
				job.racesExpiry = true
				expiry.Go(r.expireBackups)
				r.driver.Sleep(delay)
				job.plan.Progress = func(client.RestoredSpans) { r.driver.Sleep(time.Second) }
				if r.try(context.Background(), r.admin, job); job.err != nil && job.mayHaveWritten {
					r.fail(liveRestoreRule, "it ended in %v", job.err)
				}
				expiry.Wait()
			})
		})
	}
}

func TestRestoreThatLostItsHoldDoesNotStart(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		meanwhile, once, expired := sched.NewGroup(r.driver), false, false
		r.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetRecordRestore() == nil || expired {
				return 0, false
			}
			if !once {
				once = true
				meanwhile.Go(func() {
					r.releaseBackups()
					r.requireChainsAfter(time.Second, 1)
					expired = true
				})
			}
			return 0, true
		}
		if r.try(context.Background(), r.admin, job); job.mayHaveWritten || !strings.Contains(job.err.Error(), "has expired") {
			r.fail(liveRestoreRule, "it ended in %v after %d parts", job.err, job.result.Parts)
		}
		meanwhile.Wait()
		r.network.Divert = nil
	})
}
