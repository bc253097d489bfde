package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The repair revives a key in a cluster that has split, so it needs the mending. The last node is upgraded a second after it was sent.
func TestRepairWaitsForAnUpgradeThatIsAboutToEnd(t *testing.T) {
	repairAsTheUpgradeEnds(t, func(c *client.Client, plan client.RewindPlan) error {
		_, err := c.Rewind(ctx, plan)
		return err
	})
}

func TestPreviewWaitsForAnUpgradeThatIsAboutToEnd(t *testing.T) {
	repairAsTheUpgradeEnds(t, func(c *client.Client, plan client.RewindPlan) error {
		preview, err := c.Preview(ctx, plan)
		if err != nil {
			return err
		}
		defer preview.Close()
		if preview.Refusal != nil {
			return preview.Refusal
		}
		_, err = c.Rewind(ctx, preview.Confirmed())
		return err
	})
}

func repairAsTheUpgradeEnds(t *testing.T, run func(*client.Client, client.RewindPlan) error) {
	inLab(t, func(l *lab) {
		machines, c := l.clusterHeldAt(2)
		l.must(c.Split(ctx, []byte("f")))
		plan := client.RewindPlan{Spans: []client.Span{client.All()}, To: l.put(c, "k", "good"), Filter: client.Filter{Tags: []string{"bad"}}, AcceptOldHistory: true}
		_, err := c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete([]byte("k"))}})
		l.must(err)

		l.stop(machines[2])
		l.driver.Sleep(5 * time.Second)
		preview, err := c.Preview(ctx, plan)
		l.must(err)
		l.check(preview.Refusal != nil && preview.AwaitsUpgrade, "the preview's refusal is %v, and does not await the upgrade", preview.Refusal)
		_, err = c.Rewind(ctx, plan)
		l.refused(err, client.ErrRefused)

		repair := sched.NewGroup(l.driver)
		repair.Go(func() { err = run(c, plan) })
		l.driver.Sleep(time.Second)
		l.upgrade(machines[2], nil)
		repair.Wait()
		l.must(err)
		l.expect(c, "k", "good")
	})
}
