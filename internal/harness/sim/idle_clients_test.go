package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// lossyNetwork loses the next transaction that is sent, as a connection does that a firewall has forgotten.
type lossyNetwork struct {
	route.Network
	loses bool
}

func (n *lossyNetwork) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if n.loses && req.GetTxn() != nil {
		n.loses = false
		done(pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "no answer")))
		return
	}
	n.Network.Send(address, req, done)
}

func TestIdleClientRetriesATransactionThatNeedsAReceipt(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		network, key := &lossyNetwork{Network: c.network.Attach("idle", c.driver)}, inRange(0, "k")
		db := client.Over(c.driver, network, client.Options{Endpoints: c.others()})
		for _, txn := range []client.Txn{
			{If: []client.Condition{client.Exists(key)}, Then: []client.Write{client.Put(key, nil)}, Else: []client.Write{client.Delete(key)}},
			{Then: []client.Write{client.DeleteSpan(client.Prefix(key))}},
		} {
			_, err := db.Put(c.ctx, key, nil)
			c.must(err)
			c.driver.Sleep(35 * time.Second)
			network.loses = true
			_, err = db.Txn(c.ctx, txn)
			c.must(err)
		}
	})
}
