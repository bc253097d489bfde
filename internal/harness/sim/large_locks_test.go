package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// The small part is prepared at once, and the large one takes 20 s to reach its range.
func TestGetTimesOutBehindALargeTransactionOnASlowLink(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it copies 12 MiB on one thread")
	}
	runTimed(t, 9, func(c *timed) {
		db, small := c.client(), inRange(1, "small")
		before, err := db.Put(c.ctx, small, nil)
		c.must(err)
		txn := client.Txn{Then: []client.Write{client.Put(inRange(0, "anchor"), nil), client.Put(small, nil)}}
		for _, name := range []string{"a", "b", "c"} {
			txn.Then = append(txn.Then, client.Put(inRange(2, name), make([]byte, 4*route.LargeTxn)))
		}
		c.network.Sturdy = true
		defer c.hold(20*time.Second, func(r *pb.Request) bool { return r.GetPrepare().SizeVT() > route.LargeTxn })()
		writer := sched.NewGroup(c.driver)
		writer.Go(func() {
			ctx, cancel := c.driver.WithTimeout(c.ctx, time.Minute)
			defer cancel()
			_, err := c.client().Txn(ctx, txn)
			c.must(err)
		})
		c.driver.Sleep(time.Second)
		c.prompt("a put of another key", time.Second, func(db *client.Client) error {
			_, err := db.Put(c.ctx, inRange(1, "other"), nil)
			return err
		})
		c.prompt("a get from before the transaction", time.Second, func(db *client.Client) error {
			_, err := db.GetAt(c.ctx, small, before)
			return err
		})
		_, err = db.Get(c.ctx, small)
		knownbug.Shows(t, "waiting for the outcome of a transaction", err)
		writer.Wait()
		_, err = db.Get(c.ctx, small)
		c.must(err)
	})
}
