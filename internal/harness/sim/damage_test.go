package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// The power fails as soon as a write is acknowledged, and the write's bytes go bad.
func TestOnlyVoterNoticesDamageAfterPowerLoss(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		const tag, dir = "a tag that is used once", dataDir + "/store/raft"
		c.write("a")
		c.require("the write", &c.admin.put(tag, "a").Call, check.OK)
		left := c.machines[0].disk.Synced()
		names, _ := left.List(dir)
		for _, name := range names {
			data, _ := left.UnsafeGetFileDataBuffer(left.PathJoin(dir, name))
			if at := bytes.LastIndex(data, []byte(tag)); at >= 0 && strings.HasSuffix(name, ".log") {
				data[at] ^= 1
			}
		}
		if _, err := raftlog.Open(raftlog.Options{FS: left, Dir: dir}); !errors.Is(err, raftlog.ErrCorrupt) {
			c.fail("scenario", "opening the damaged log gave %v", err)
		}
	})
}
