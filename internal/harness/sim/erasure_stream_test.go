package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Erasures come due faster than a node scrubs. With drafts, the meta range always has an old version that may quote the latest.
func TestPurgeKeepsUpWithSteadyErasures(t *testing.T) {
	for _, drafts := range []bool{false, true} {
		t.Run(fmt.Sprint("drafts: ", drafts), func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				length, longestWait := time.Minute, 30*time.Second
				if drafts { // each scrub waits for the minute of history that the meta range keeps
					length, longestWait = 4*time.Minute, 3*time.Minute
				}
				y := c.newTenancy(int(length / time.Second))
				for i, tenant := range y.tenants {
					if drafts && i%10 == 0 {
						y.previewDraft(tenant)
					}
					y.eraseSoon(tenant)
					c.driver.Sleep(time.Second)
					if i%10 == 9 {
						y.expectPurged(i + 1 - int(longestWait/time.Second))
					}
				}
				y.end()
			})
		})
	}
}

// previewDraft leaves a tenant's secret in the meta range.
func (y *tenancy) previewDraft(t *erasable) {
	y.eventually("the preview of a draft", func() error {
		draft := y.admin.client.Fixes().Draft()
		if err := y.write(y.admin, t, ""); err != nil {
			return err
		}
		if err := draft.Append(client.DraftTxn{ReadAt: y.times[len(y.times)-1], Writes: []client.Write{client.Put(t.key("drafted"), t.Value)}}); err != nil {
			return err
		}
		preview, err := y.admin.client.Fixes().Preview(context.Background(), client.FixPlan{Draft: draft})
		if err == nil {
			preview.Close()
		}
		return err
	})
}

// expectPurged demands that of at least so many tenants, which were erased in order. It searches the disks for the last that is said to be.
func (y *tenancy) expectPurged(least int) {
	y.eventually("the list of erasures", func() error {
		erasures, err := y.admin.client.Erasures(context.Background())
		if err != nil {
			return err
		}
		purged := slices.IndexFunc(erasures, func(e client.Erasure) bool { return e.State != client.Purged })
		if purged < 0 {
			purged = len(erasures)
		}
		if purged < least {
			y.fail(erasureRule, "only %d of %d erasures are purged, and the next waits for %s", purged, len(erasures), erasures[purged].WaitingFor)
		} else if purged > 0 {
			y.searchDisks(y.tenants[purged-1])
		}
		return nil
	})
}
