package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A node is dead, and the only spare is cut off from a range's leader once it has become a learner.
func TestRepairGoesRoundALinkThatIsCutInTheCopy(t *testing.T) {
	s := calm(4)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		c.write("f")
		c.driver.Sleep(10 * time.Second) // for placement to come to rest
		replicas, id := c.replicasOf("f"), c.routeOf("f").Range.Id
		spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(replicas, m) })]
		defer c.powerOff(replicas[2])()
		sender, _ := c.await(20*time.Second, func(r *pb.Request) bool { return r.GetSnapshotChunk().GetRange().GetId() == id })
		defer c.separate([]string{sender.address}, []string{spare.address})()
		c.within(40*time.Second, "the range to be repaired", func() error {
			c.write("f")
			if route := c.routeOf("f"); route.Range.Member(spare.id) == nil || route.Range.Member(spare.id).Learner {
				return fmt.Errorf("%v", route)
			}
			return nil
		})
	})
}

// Each snapshot takes longer over its link than the writes take to turn the log over many times.
func TestWritesOutrunASnapshot(t *testing.T) {
	t.Parallel()
	t.Run("with room for backlogs", func(t *testing.T) { outrunASnapshot(t, func(*cluster) {}) })
	t.Run("without", func(t *testing.T) { outrunASnapshot(t, (*cluster).withoutBacklogs) })
}

func outrunASnapshot(t *testing.T, prepare func(*cluster)) {
	s := calm(3)
	s.splitKeys, s.settings.Retention, s.settings.RangeBytes = nil, time.Second, 64<<20
	play(t, s, func(c *cluster) {
		prepare(c)
		follower := c.replicasOf("a")[1]
		c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes("b", 900<<10).Call })
		defer c.meanwhile(15*time.Millisecond, func(a *actor) { a.putLarge("a") })()
		// Only a snapshot's offer names its range, and that may be sent the instant that the link is back.
		copies := &copies{streams: map[uint64]uint64{}}
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			copies.see(req)
			return 0, false
		}
		c.during(c.isolate(follower), 4*time.Second)
		c.network.Sturdy = true
		copies.of = c.routeOf("a").Range.Id
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			copies.see(req)
			return time.Duration(len(req.GetSnapshotChunk().GetData())) * time.Second / (128 << 10), false
		}
		c.within(time.Minute, "the follower to catch up", func() error { return c.caughtUp(follower, "a") })
		if c.network.Divert = nil; copies.whole != 1 {
			c.fail("scenario", "it took %d whole snapshots", copies.whole)
		}
	})
}

// The entries logged during the copy take twelve seconds to follow, in which the log turns over many times.
func TestLogIsKeptUntilAReceiverHasCaughtUp(t *testing.T) {
	s := calm(3)
	s.splitKeys, s.settings.Retention, s.settings.RangeBytes = []string{"e"}, time.Second, 64<<20
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		follower, copies := c.replicasOf("a")[1], c.countCopies("a")
		defer c.meanwhile(30*time.Millisecond, func(a *actor) { a.putLarge("a") })()
		c.during(c.isolate(follower), 4*time.Second)
		c.network.Sturdy = true
		copying, free := true, time.Duration(0)
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if copies.see(req); copying && copies.has(req) {
				return time.Second, false
			}
			if p, ok := message.(*pb.Packet); ok && to == follower.address && slices.ContainsFunc(p.Messages, func(m *pb.RangeMessage) bool { return m.Range == copies.of && len(m.Entries) > 0 }) {
				if c.world.Now() < free { // the link carries 2 MiB of them a second, and loses the rest
					return 0, true
				}
				free = c.world.Now() + time.Duration(p.SizeVT())*time.Second/(2<<20)
			}
			return 0, false
		}
		c.await(5*time.Second, func(req *pb.Request) bool { return copies.has(req) })
		for range 48 {
			c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes("b", 512<<10).Call })
		}
		copying = false
		c.within(time.Minute, "the follower to catch up", func() error { return c.caughtUp(follower, "a") })
		if c.network.Divert = nil; copies.whole != 1 {
			c.fail("scenario", "it took %d whole snapshots", copies.whole)
		}
	})
}

// copies counts the snapshots of one range.
type copies struct {
	of      uint64
	streams map[uint64]uint64 // the range of each
	whole   int
}

func (c *cluster) countCopies(key string) *copies {
	return &copies{of: c.routeOf(key).Range.Id, streams: map[uint64]uint64{}}
}

func (n *copies) has(req *pb.Request) bool {
	id, known := n.streams[req.GetSnapshotChunk().GetStream()]
	return known && id == n.of
}

func (n *copies) see(req *pb.Request) {
	if chunk := req.GetSnapshotChunk(); chunk.GetRange() != nil && chunk.Backfill == nil {
		n.streams[chunk.Stream] = chunk.Range.Id
	} else if chunk.GetLast() && n.has(req) {
		n.whole++
	}
}
