package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The purge removes the fix's put over the invoice, which used to be all that held the bad transaction.
func TestAddIsNotTakenBackAgainAfterItsInvoiceIsPurged(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.must("a pin", func(ctx context.Context, c *client.Client) error {
			_, err := c.Pin(ctx, "incident", []client.Span{client.All()}, o.start, 3*time.Hour)
			return err
		})
		repair := o.repairOfBad()
		o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 7))
		o.commit("bad", client.Add([]byte("h0"), 100))
		fix := o.awaitFix(o.startFix(o.revertOf("bad")).ID)
		o.erased = "c0"
		o.eventually("an erasure", o.erase)
		o.must("a short window", func(ctx context.Context, c *client.Client) error {
			_, err := c.Configure(ctx, client.Settings{Retention: 10 * time.Second})
			return err
		})
		o.within(time.Hour, "the purge", func() error {
			all, err := o.admin.client.Erasures(context.Background())
			if err == nil && !slices.ContainsFunc(all, func(e client.Erasure) bool { return e.State == client.Purged }) {
				err = errors.New("it has not ended")
			}
			return err
		})
		if job := o.rewindNow(repair); job.Account.Undone != 1 {
			o.fail("repairs", "the rewind's account is %+v", job.Account)
		}
		o.expect(fix, 1, client.OnlyAdds, map[string]string{"h0": "0"})
	})
}

// Each fix leaves the document that the other puts, so they meet only in the balance.
func TestTwoRevertsAtOnceReverseAnAddOnce(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}), client.Add([]byte("h0"), 7))
		first, second := o.revertOf("bad"), o.revertOf("bad")
		first.Leave, second.Leave = []client.Span{client.Key([]byte("c0"))}, []client.Span{client.Key([]byte("g0"))}
		// Both have staged the opposite add before either can fence.
		var other client.Rewind
		job := o.whileFixFences(first, time.Second, func() { other = o.awaitFix(o.startFix(second).ID) })
		if job.Fix.Account.Fixed == 0 {
			job = other
		}
		o.expect(job, 1, 0, map[string]string{"h0": "0"})
	})
}
