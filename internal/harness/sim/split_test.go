package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/ebbkv/ebb/internal/base/pb"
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
	t.Parallel()
	for name, befall := range map[string]func(c *cluster){
		"nothing": func(*cluster) {},
		"another split": func(c *cluster) {
			// One replica hears of both at once.
			defer c.isolate(c.replicasOf("k")[2])()
			c.eventually("a split", func() error { return c.admin.split("j") })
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
			play(t, oneRangeFor(20*time.Second), func(c *cluster) {
				before := c.eraseAfterManySpanDeletes()
				c.eventually("a split", func() error { return c.admin.split("f") })
				befall(c)
				c.repairBeneathTheErasure(before)
			})
		})
	}
}

// Moving the records at once would take no time here, and would stall a real node.
// A half has begun once it says anything but that it is missing. Its first entry can come much later, behind a snapshot.
func TestLaggingReplicaDividesInStepsBeforeItsNextSplit(t *testing.T) {
	play(t, oneRangeFor(20*time.Second), func(c *cluster) {
		for _, key := range []string{"a", "g"} { // or a snapshot would be smaller than the entries that the replica misses
			c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes(key, 100<<10).Call })
		}
		before := c.eraseAfterManySpanDeletes()
		lagging := c.replicasOf("k")[2]
		heal := c.isolate(lagging)
		c.driver.Sleep(time.Second / 2) // the simulated log is so short that it could turn over before the silence shows
		c.eventually("a split", func() error { return c.admin.split("f") })
		c.eventually("another", func() error { return c.admin.split("j") })
		firstHeard := map[uint64]time.Duration{}
		c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			p, _ := message.(*pb.Packet)
			for _, m := range p.GetMessages() {
				if from == lagging.address && firstHeard[m.Range] == 0 && m.Kind != pb.RangeMessage_MISSING {
					firstHeard[m.Range] = c.driver.Mono()
				}
			}
			return 0, false
		}
		heal()
		c.driver.Sleep(5 * time.Second)
		c.network.Divert = nil
		if first, second := firstHeard[c.routeOf("f").Range.Id], firstHeard[c.routeOf("k").Range.Id]; first == 0 || second-first < time.Second {
			c.fail("scenario", "the halves of the two splits began at %v and %v", first, second)
		}
		c.repairBeneathTheErasure(before)
	})
}

// A replica that has missed it all asks for snapshots just after the split.
func TestSnapshotJustAfterASplitOfManySpanDeletes(t *testing.T) {
	play(t, oneRangeFor(20*time.Second), func(c *cluster) {
		c.withoutBacklogs()
		c.write("k")
		heal := c.isolate(c.replicasOf("k")[2])
		before := c.eraseAfterManySpanDeletes()
		records := binary.BigEndian.AppendUint64([]byte{1}, c.routeOf("k").Range.Id)
		division := slices.Concat(records, []byte("v\x00"))
		var sent []byte
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			data := req.GetSnapshotChunk().GetData()
			if req.GetSnapshotChunk().GetCompressed() {
				var err error
				if data, err = s2.Decode(nil, data); err != nil {
					c.fail("scenario", "a piece of a snapshot: %v", err)
				}
			}
			sent = append(sent, data...)
			return 0, false
		}
		c.eventually("a split", func() error { return c.admin.split("f") })
		heal()
		c.driver.Sleep(5 * time.Second)
		if c.network.Divert = nil; !bytes.Contains(sent, records) || bytes.Contains(sent, division) {
			c.fail("scenario", "the snapshots' %d bytes show none of the range's records, or were taken before the records were divided", len(sent))
		}
		c.repairBeneathTheErasure(before)
	})
}

func oneRangeFor(retention time.Duration) shape {
	s := calm(3)
	s.splitKeys, s.settings.Retention = nil, retention
	return s
}

func (c *cluster) eraseAfterManySpanDeletes() (before int64) {
	before = c.write("k")
	c.require("a delete", &c.admin.txn(&check.Txn{Tag: "bad", Then: check.Branch{Writes: []check.Write{{Key: "k", Delete: true}}}}).Call, check.OK)
	for _, span := range append(slices.Repeat([]check.Span{{Start: "l", End: "m"}}, 400), check.Span{}) {
		c.require("an erasure", &c.admin.txn(&check.Txn{Tag: "good", Then: check.Branch{Clear: []check.Span{span}}}).Call, check.OK)
	}
	return before
}

func (c *cluster) repairBeneathTheErasure(before int64) {
	c.write("a", "i")
	c.require("a rewind", &c.admin.rewind(rewindOf(everything, before, "bad")).Call, check.OK)
	c.admin.get(0, "k")
}
