//go:build integration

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

// The last time that such a client has heard is seconds old. Were that its age, it would pass every waiter.
func TestIdleClientWaitsForAnEarlierTurn(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		key, idle := inRange(0, "k"), []*client.Client{c.client(), c.client()}
		for _, db := range idle {
			c.must(c.add(db, key, inRange(1, "k")))
		}
		for i, keys := range [][][]byte{{key}, {key, inRange(1, "k")}} {
			c.driver.Sleep(3 * time.Second)
			now, err := c.client().Now(c.ctx)
			c.must(err)
			claim := &pb.Get{Keys: [][]byte{key}, Claim: &pb.Claim{Owner: 1, Age: int64(now)}}
			c.newActor().ask(c.replicasOf(string(key))[0], &pb.Request{Op: &pb.Request_Get{Get: claim}})
			began := c.world.Now()
			if c.must(c.add(idle[i], keys...)); c.world.Now()-began < 200*time.Millisecond {
				t.Errorf("a write of %d keys passed the turn", len(keys))
			}
		}
	})
}
