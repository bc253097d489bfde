package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// tenantsUnchanged returns the first verdict that the cluster gives on that condition.
func (y *tenancy) tenantsUnchanged(since client.Timestamp) (holds bool) {
	y.eventually("a verdict", func() error {
		_, err := y.admin.client.Txn(context.Background(), client.Txn{If: []client.Condition{client.Unchanged(tenantKeys[0], since)}})
		if holds = err == nil; errors.Is(err, client.ErrConditionFailed) {
			return nil
		}
		return err
	})
	return holds
}

func TestUnchangedDatesAnErasureAtEveryStage(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		c.driver.Sleep(time.Second)
		expect := func(stage string, since client.Timestamp, holds bool) {
			if y.tenantsUnchanged(since) != holds {
				y.fail(erasureRule, "%s, whether the tenants are unchanged since %d should be %v", stage, since, holds)
			}
		}
		now := func() (at client.Timestamp) {
			y.eventually("a write", func() error { return y.write(y.admin, y.tenants[1], "right") })
			return y.times[len(y.times)-1]
		}
		before := now()
		expect("before the erasure", before, true)

		m := c.replicasOf("t")[1]
		mend := c.separate([]string{m.address}, c.others(m))
		y.mustWait(y.tenants[0], "does not answer")
		c.driver.Sleep(5 * time.Second)
		expect("while the erasure waits for a node", before, false)
		expect("while the erasure waits for a node", now(), true)
		mend()
		y.eraseSoon(y.tenants[0])

		before = now()
		third := &erasable{Secret: y.tenants[0].Secret, name: "never written"}
		y.eraseSoon(third)
		var after client.Timestamp
		y.eventually("a read", func() error {
			result, err := y.admin.client.Txn(context.Background(), client.Txn{If: []client.Condition{client.Absent([]byte("none"))}})
			after = result.At
			return err
		})
		for _, m := range c.machines {
			c.during(c.kill(m), 2*time.Second)
			expect("after a restart", before, false)
			expect("after a restart", after, true)
		}
		y.awaitPurged()
		expect("after the purge", before, false)
		expect("after the purge", after, true)
		y.end()
	})
}
