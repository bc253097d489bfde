package sim

import (
	"context"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// After the damage, a slip deletes the whole tenant. By the restore, only the backups have its record.
func TestLiveRestoreKeepsOnlyTheSpanDeletesThatStand(t *testing.T) {
	for name, test := range map[string]struct {
		undone bool
		want   string
	}{"rewound": {false, "good"}, "rewound and brought back": {true, ""}} {
		t.Run(name, func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				r, ctx, key := c.newRestorers(), context.Background(), []byte("t/0/1")
				backUp := func() { c.eventually("a full backup", func() error { return c.backUpInFull(0) }) }
				rewind := func(plan client.RewindPlan) (job client.Rewind) {
					plan.Token, plan.Reason = client.NewToken(), unrecorded
					c.eventually("a rewind", func() (err error) {
						job, err = c.admin.client.Rewind(ctx, plan)
						return err
					})
					return job
				}
				r.mustWrite(client.Put(key, []byte("good")))
				r.seen = []scanned{r.mustScan(client.AsOfNow)}
				job := r.newRestore([]client.Span{client.Key(key)})
				r.mustWrite(client.Delete(key))
				until := r.mustScan(client.AsOfNow).at
				job.plan.Restore.Until = until
				r.mustWrite(client.DeleteSpan(client.Prefix([]byte("t/0/"))))
				backUp()
				slip := rewind(client.RewindPlan{Spans: tenantKeys, To: until, Filter: client.Filter{Untagged: true}})
				if backUp(); test.undone {
					rewind(client.RewindPlan{Undo: slip.ID})
				}
				c.eventually("the pin to go", func() error { return c.admin.client.Unpin(ctx, "all") })
				c.driver.Sleep(8 * c.settings.Retention)
				backUp()
				if r.try(ctx, c.admin, job); job.err != nil || job.result.To == until {
					c.fail("scenario", "the restore ended in %v, as %+v", job.err, job.result)
				}
				if got := r.mustScan(client.AsOfNow).rows[string(key)]; got != test.want {
					c.fail(liveRestoreRule, "%s is %q", key, got)
				}
				r.stopBackups()
				r.tenancy.end()
			})
		})
	}
}
