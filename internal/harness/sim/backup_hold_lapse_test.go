//go:build integration

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestHoldOfAReadEndsByItselfAfterAnHour(t *testing.T) {
	withOneGoodChain(t, func(r *restorers, job *liveRestore) {
		r.eventually("a preview", func() error { return r.preview(job) })
		r.driver.Sleep(59 * time.Minute)
		r.expireBackups()
		if found, err := r.admin.client.ListBackups(context.Background(), backupURL); err != nil || found.Chains[0].From > job.of.at {
			r.fail(liveRestoreRule, "the held chain has gone early: %+v, %v", found, err)
		}
		r.driver.Sleep(12 * time.Minute)
		r.times[0] = r.mustScan(client.AsOfNow).at // the pin has ended too
		r.pinAll()
		if hold := r.backupHold(); hold != nil {
			r.fail(liveRestoreRule, "the hold %+v has stayed", hold)
		}
		r.requireChainsAfter(time.Second, 1)
		if r.try(context.Background(), r.admin, job); job.err == nil {
			r.fail(liveRestoreRule, "restoring an expired moment ended in %v", job.err)
		}
	})
}
