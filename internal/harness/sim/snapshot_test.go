package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// caughtUp succeeds if a machine's own replicas can answer for keys as of a moment ago.
func (c *cluster) caughtUp(m *machine, keys ...string) error {
	for _, key := range keys {
		if err := c.admin.probe(m, key, c.witness.clock-250_000).Err; err != nil {
			return fmt.Errorf("%q: %w", key, err)
		}
	}
	return nil
}

// The snapshot is large enough to arrive as tables. The versions fit, and the table of its records does not.
func TestSnapshotWhoseLastTableFindsNoRoom(t *testing.T) {
	s := calm(3)
	s.settings.RangeBytes = 64 << 20
	play(t, s, func(c *cluster) {
		follower, tables := c.replicasOf("a")[1], 0
		c.crash(follower)
		follower.disk.NoRoom = func(name string) bool {
			if !strings.Contains(name, "incoming") {
				return false
			}
			tables++
			return tables == 2
		}
		for _, key := range []string{"a", "b", "c"} {
			c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putBytes(key, 900<<10).Call })
		}
		c.driver.Sleep(2 * time.Second)
		c.start(follower)
		c.within(10*time.Second, "the follower to catch up", func() error { return c.caughtUp(follower, "a") })
		if tables < 4 {
			c.fail("scenario", "only %d tables were tried", tables)
		}
	})
}

func TestManySnapshotsOverASlowLinkThatBreaks(t *testing.T) { manySnapshots(t, 20<<10, false) }

// Each arrives before the sender's log has turned over, but not all together. The log is kept for them in either case,
// so it also counts the copies, and times them: the sender's disk holds all that it logs during one.
func TestManySnapshotsSlowerThanTheLog(t *testing.T) { manySnapshots(t, 48<<10, true) }

// manySnapshots has one node owe another eight snapshots, over a link of 64 KiB a second, while writes go on.
func manySnapshots(t *testing.T, bytes int, sturdy bool) {
	var large, busy []string
	for i := 0; i < len(keySpace); i += 2 {
		large, busy = append(large, keySpace[i]), append(busy, keySpace[i+1])
	}
	s := calm(3)
	s.splitKeys, s.settings.Retention = large[1:], time.Second
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		sender, receiver := c.machines[0], c.machines[2]
		for _, m := range c.machines[1:] {
			c.eventually("a drain", func() error { return c.setState(m.id, client.Draining) })
		}
		for _, key := range large {
			c.within(10*time.Second, "one node to lead every range", func() error {
				if leader := c.routeOf(key).Leader; leader != sender.id {
					return fmt.Errorf("node %d leads %q", leader, key)
				}
				return nil
			})
		}
		turn := 0
		defer c.meanwhile(15*time.Millisecond, func(a *actor) { turn++; a.putLarge(busy[turn%len(busy)]) })()
		mend := c.isolate(receiver)
		for _, key := range large {
			c.require("a write", &c.admin.putBytes(key, bytes).Call, check.OK)
		}
		c.during(mend, 4*time.Second)

		var free time.Duration
		began, copies, longest := map[uint64]time.Duration{}, 0, time.Duration(0)
		rangeOf, copied, askedAgain := map[uint64]uint64{}, map[uint64]bool{}, 0
		c.network.Sturdy = sturdy
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			chunk := req.GetSnapshotChunk()
			if chunk.GetBackfill() != nil && copied[chunk.Range.Id] {
				askedAgain++
			}
			if chunk.GetBytes() >= uint64(bytes) {
				rangeOf[chunk.Stream] = chunk.Range.Id
				began[chunk.Stream] = c.world.Now()
			} else if at, ok := began[chunk.GetStream()]; ok && chunk.GetLast() {
				copies, longest = copies+1, max(longest, c.world.Now()-at)
				copied[rangeOf[chunk.Stream]] = true
			}
			if size := len(chunk.GetData()); size > 0 {
				free = max(free, c.world.Now()) + time.Duration(size)*time.Second/(64<<10)
				return free - c.world.Now(), false
			}
			return 0, false
		}
		c.within(30*time.Second, "the receiver to catch up", func() error { return c.caughtUp(receiver, busy...) })
		if sturdy && (copies != len(large) || longest > 3*time.Second) {
			c.fail("scenario", "%d ranges were copied %d times, which took up to %v each", len(large), copies, longest)
		}
		// A leader that forgot how far a snapshot went would find its log too short, and ask the receiver.
		if sturdy && askedAgain > 0 {
			c.fail("scenario", "the sender began %d transfers of ranges that it had just copied", askedAgain)
		}
	})
}

// Every third piece is lost, or arrives after its sender has given up on it. The snapshot has more than three.
func TestSnapshotOverConnectionsThatKeepBreaking(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 20 * time.Second
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		follower, pieces := c.replicasOf("a")[1], 0
		mend := c.isolate(follower)
		for range 40 {
			c.succeed(5*time.Second, "a write", func() *check.Call { return &c.admin.putLarge("a").Call })
		}
		c.during(mend, 2*time.Second)
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetSnapshotChunk().GetSequence() == 0 {
				return 0, false
			}
			if pieces++; pieces%3 == 0 {
				return 300 * time.Millisecond, pieces%2 == 0
			}
			return 0, false
		}
		c.within(12*time.Second, "the follower to catch up", func() error { return c.caughtUp(follower, "a") })
		if pieces < 20 {
			c.fail("scenario", "only %d pieces were sent", pieces)
		}
	})
}

// A replica is stopped while its snapshot is installed, and this node needs one for every range at once.
// It must not take itself for a neighbourhood of one then, and follow its own wall clock.
func TestWallClockADayAheadWhileEveryReplicaIsReplaced(t *testing.T) {
	s := calm(3)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		before, follower := c.write("a"), c.replicasOf("a")[1]
		c.step(follower, 24*time.Hour)
		for range 8 {
			start := c.powerOff(follower)
			c.during(together(
				c.meanwhile(10*time.Millisecond, func(a *actor) { a.putLarge("a") }),
				c.meanwhile(100*time.Millisecond, func(a *actor) { a.pin(everything, a.now(), time.Second) }),
			), 2*time.Second)
			start()
			c.driver.Sleep(2 * time.Second)
		}
		if after := c.write("a"); after-before > time.Hour.Microseconds() {
			c.fail("scenario", "cluster time went from %d to %d", before, after)
		}
	})
}
