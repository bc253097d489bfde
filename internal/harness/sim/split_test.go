package sim

import (
	"slices"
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

// The record that keeps "k" erased is the last of many, so it is still with the left half when something else befalls the ranges.
func TestSplitOfManySpanDeletes(t *testing.T) {
	for name, befall := range map[string]func(c *cluster){
		"nothing": func(*cluster) {},
		"another split": func(c *cluster) {
			// One replica hears of both at once.
			defer c.isolate(c.replicasOf("k")[2])()
			c.eventually("a split", func() error { return c.admin.split("j") })
		},
		"a snapshot": func(c *cluster) {
			c.wipe(c.replicasOf("k")[2])()
		},
		"a restart": func(c *cluster) {
			for _, m := range c.machines {
				c.restartCleanly(m)
			}
		},
		"a power cut": func(c *cluster) {
			for _, m := range c.machines {
				defer c.powerOff(m)()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm(3)
			s.splitKeys, s.settings.Retention = nil, 20*time.Second
			play(t, s, func(c *cluster) {
				before := c.write("k")
				c.require("a delete", &c.admin.txn(&check.Txn{Tag: "bad", Then: check.Branch{Writes: []check.Write{{Key: "k", Delete: true}}}}).Call, check.OK)
				for _, span := range append(slices.Repeat([]check.Span{{Start: "l", End: "m"}}, 150), check.Span{}) {
					c.require("an erasure", &c.admin.txn(&check.Txn{Tag: "good", Then: check.Branch{Clear: []check.Span{span}}}).Call, check.OK)
				}
				c.eventually("a split", func() error { return c.admin.split("f") })
				befall(c)
				c.write("a", "i")
				c.require("a rewind", &c.admin.rewind(rewindOf(everything, before, "bad")).Call, check.OK)
				c.driver.Sleep(5 * time.Second)
				for range c.machines {
					c.restartCleanly(c.replicasOf("k")[0])
					c.admin.get(0, "k")
				}
			})
		})
	}
}
