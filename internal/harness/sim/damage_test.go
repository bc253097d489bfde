package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// The power fails as soon as a write is acknowledged, and the write's bytes go bad in its leader's log.
func TestOnlyVoterNoticesDamageAfterPowerLoss(t *testing.T) { damageAfterPowerLoss(t, 1) }

func TestOneOfThreeVotersNoticesDamageAfterPowerLoss(t *testing.T) { damageAfterPowerLoss(t, 3) }

func damageAfterPowerLoss(t *testing.T, nodes int) {
	play(t, calm(nodes), func(c *cluster) {
		const tag, dir = "a tag that is used once", dataDir + "/store/raft"
		c.write("a")
		id, leader := c.routeOf("a").Range.Id, c.machines[0]
		if nodes > 1 {
			leader = c.replicasOf("a")[0]
		}
		c.require("the write", &c.admin.put(tag, "a").Call, check.OK)
		left := leader.disk.Synced()
		names, _ := left.List(dir)
		for _, name := range names {
			data, _ := left.UnsafeGetFileDataBuffer(left.PathJoin(dir, name))
			if at := bytes.LastIndex(data, []byte(tag)); at >= 0 && strings.HasSuffix(name, ".log") {
				data[at] ^= 1
			}
		}
		log, err := raftlog.Open(raftlog.Options{FS: left, Dir: dir})
		if errors.Is(err, raftlog.ErrCorrupt) {
			return
		} else if err != nil {
			c.fail("scenario", "opening the damaged log gave %v", err)
		}
		g := log.Find(id)
		first, _ := g.FirstIndex()
		last, _ := g.LastIndex()
		entries, err := g.Entries(first, last+1, math.MaxUint64)
		if !slices.ContainsFunc(entries, func(e *pb.LogEntry) bool { return bytes.Contains(e.Data, []byte(tag)) }) {
			c.fail("scenario", "the damaged log opened without the write (%v)", err)
		}
	})
}
