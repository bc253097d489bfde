package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (o *office) repairOfBad() client.RewindPlan {
	return client.RewindPlan{Spans: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}, To: o.timeNow()}
}

func (o *office) rewindNow(plan client.RewindPlan) (job client.Rewind) {
	o.must("a rewind", func(ctx context.Context, c *client.Client) (err error) {
		job, err = c.Rewind(ctx, plan)
		return err
	})
	return job
}

// The plan's own reading shows that the damage deleted nothing, and only drew numbers.
func TestGuardOfCountersReadsNothingMore(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.must("the declaration", func(ctx context.Context, c *client.Client) error {
			_, err := c.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{[]byte("h0")}})
			return err
		})
		o.driver.Sleep(3 * time.Second) // for every node to hear
		guarding := 0
		o.network.Lag = func(req *pb.Request) time.Duration {
			if q := req.GetPage().GetPlan(); q.GetRevival() || q.GetLoweredNumbers() {
				guarding++
			}
			return 0
		}
		for _, deletes := range []bool{false, true} {
			plan := o.repairOfBad()
			if o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 1)); deletes {
				o.commit("bad", client.Delete([]byte("c0")), client.Delete([]byte("g0")))
			}
			o.must("a preview", func(ctx context.Context, c *client.Client) error {
				preview, err := c.Preview(ctx, plan)
				if err == nil {
					preview.Close()
				}
				return err
			})
			if o.rewindNow(plan); (guarding > 0) != deletes {
				o.fail("guard", "it asked for %d pages, where deleting is %v", guarding, deletes)
			}
			o.commit("good", putSheet("g0", sheet{}))
		}
	})
}

// Listing a rewind's transactions leaves its node with a plan from before its commit.
func TestRepairDoesNotBeginFromAListingsPlan(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		plan := o.repairOfBad()
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}))
		first := o.rewindNow(plan)
		o.must("the listing", func(ctx context.Context, c *client.Client) (err error) {
			for _, err = range c.RewindTransactions(ctx, first.ID, client.TransactionOptions{}) {
			}
			return err
		})
		o.rewindNow(client.RewindPlan{Undo: first.ID})
		if again := o.rewindNow(plan); len(again.Setbacks) > 0 || again.Account.Undone != 1 {
			o.fail("repair", "it had the setbacks %+v, and the account %+v", again.Setbacks, again.Account)
		}
	})
}
