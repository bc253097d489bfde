package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

func isType(m *pb.RangeMessage, kind raftpb.MessageType) bool {
	return m.Kind == pb.RangeMessage_RAFT && raftpb.MessageType(m.Type) == kind
}

// An old leader's last write is relayed, and arrives late. By then the receiver has helped a new leader
// to commit its first entry in that place, without hearing so, and that leader has answered a read.
func TestRelayArrivesAfterANewerEntryCommitted(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		const late = 3 * time.Second
		old, id := c.replicasOf("a")[0], c.routeOf("a").Range.Id
		relayed := map[string]bool{}
		var transferee *machine
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			p, _ := message.(*pb.Packet)
			has := func(wanted func(*pb.RangeMessage) bool) bool {
				return slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == id && wanted(m) })
			}
			switch {
			case has(func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_RELAY }):
				again := relayed[to]
				relayed[to] = true
				return late, again
			case len(relayed) < 2:
				return 0, has(func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 || isType(m, raftpb.MsgPreVote) })
			case from == old.address || to == old.address:
				return 0, has(func(*pb.RangeMessage) bool { return true })
			case transferee == nil && has(func(m *pb.RangeMessage) bool { return isType(m, raftpb.MsgAppResp) && !m.Reject }):
				transferee = c.at(to)
			}
			// Only the bare ping that its read needs gets through, and that says nothing of commits.
			bare := p.GetPing() && p.Heartbeat == nil && p.Closed == nil && len(p.Messages) == 0
			return 0, p != nil && transferee != nil && from == transferee.address && !bare
		}
		c.admin.timeout = 100 * time.Millisecond
		c.require("the old leader's write", &c.admin.put("", "a").Call, check.Unknown)
		c.during(c.isolate(old), lease.Quiet) // so that it stands down
		for began := c.world.Now(); transferee == nil; c.driver.Sleep(5 * time.Millisecond) {
			if c.world.Now() > began+10*time.Second {
				c.fail("scenario", "no new leader")
			}
		}
		c.driver.Sleep(20 * time.Millisecond)
		before := c.admin.probe(transferee, "a", 0)
		c.require("a read at the new leader", &before.Call, check.OK)
		defer c.isolate(transferee)()
		c.driver.Sleep(late)
		c.network.Divert = nil
		c.admin.timeout = 3 * time.Second
		after := c.admin.get(0, "a")
		if c.require("a later read", &after.Call, check.OK); !slices.Equal(before.Rows, after.Rows) {
			c.fail("wrong answer", "it read %v as of %d, and later %v", before.Rows, before.At, after.Rows)
		}
	})
}
