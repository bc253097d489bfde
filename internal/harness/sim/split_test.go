package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The deletion of the span finds "p" gone already, so only its record keeps a rewind from bringing that back.
// The record is still on its way to the engine when the split divides them.
func TestSplitJustAfterASpanDelete(t *testing.T) {
	s := calm(3)
	s.splitKeys, s.settings.Retention = nil, 10*time.Second
	play(t, s, func(c *cluster) {
		for i := len(keySpace) - 1; i > 0; i-- {
			key := keySpace[i]
			before := c.write(key)
			c.require("a delete", &c.admin.txn(&check.Txn{Tag: "bad", Then: check.Branch{Writes: []check.Write{{Key: key, Delete: true}}}}).Call, check.OK)
			c.driver.Sleep(30 * time.Millisecond)
			c.require("an erasure", &c.admin.txn(&check.Txn{Tag: "good", Then: check.Branch{Clear: everything}}).Call, check.OK)
			c.eventually("a split", func() error { return c.admin.split(key) })
			c.require("a rewind", &c.admin.rewind(rewindOf(everything, before, "bad")).Call, check.OK)
			c.admin.get(0, key)
		}
	})
}
