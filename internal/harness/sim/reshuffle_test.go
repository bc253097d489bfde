//go:build integration

package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

func isPromotion(ch *change) bool {
	return ch.kind == raftpb.ConfChangeAddNode && ch.desc.Id != pb.MetaRange
}

// promote has a new machine join, and catches its promotion in a user's range. The newcomer gets
// every entry but no word of the commit. The other followers get as far as their reach.
func promote(c *cluster, others reach) (ch *change, key string) {
	c.start(c.addMachine())
	ch = c.interrupt(time.Minute, 100*time.Millisecond, isPromotion, func(ch *change, m *machine) reach {
		if m.id == consensus.NodeOf(ch.member) {
			// If it refused an append that overtook the promotion, the next entry would be sent only with word of the commit.
			return func(ch *change, m *pb.RangeMessage) bool { return missesCommit(ch, m) && !m.Reject }
		}
		return others
	})
	if ch == nil {
		c.fail("scenario", "no promotion")
	}
	// A write waits for a late packet too, and must be sent before the promotion commits.
	divert := c.network.Divert
	c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		lag, lost := divert(from, to, message)
		if p, _ := message.(*pb.Packet); p != nil && ch.beyond(acksTogether, p) {
			lag *= 2
		}
		return lag, lost
	}
	return ch, ch.firstKey()
}

// The write is on the leader and the newcomer alone, which still takes itself for a learner. Then the leader forgets it.
func TestOldDiskAfterAPromotionToThreeVoters(t *testing.T) {
	play(t, calm(2), func(c *cluster) {
		copies := c.copyDisks()
		ch, key := promote(c, missesRestAndCommit)
		c.require("the write behind the promotion", &c.admin.putAtOnce(key).Call, check.OK)
		c.replaceDisk(ch.leader, copies[ch.leader])()
		c.network.Divert = nil
		c.succeed(5*time.Second, "a read", func() *check.Call { return &c.admin.get(0, key).Call })
	})
}

// The other two know of the promotion, so they need the newcomer's vote, and its log is longer than theirs.
// Nobody restarts, and the leader is only down.
func TestLeaderStopsBeforeTheNewVoterKnowsOfItsPromotion(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		ch, key := promote(c, missesRest)
		c.admin.timeout = 300 * time.Millisecond
		c.admin.putAtOnce(key)
		c.crash(ch.leader)
		c.network.Divert = nil
		c.write(key)
	})
}

// The voters restart with the promotion in their logs, so they count the learner's log, and it is the longest.
func TestEmptyDiskWhileALearnerIsAhead(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		ch, key := promote(c, missesRestAndCommit)
		c.admin.timeout = 50 * time.Millisecond
		c.admin.putAtOnce(key)
		c.wipe(ch.leader)()
		c.network.Divert = nil
		c.onAll(c.machines[:3], c.powerOff)()
	})
}

// The leader and one follower commit a write behind a promotion, as two of three voters. That follower forgets it,
// and reaches only the other two. They are half of the four voters that there are now, and neither has the write.
func TestOldDiskAfterAWriteThatTheOldMembersCommitted(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		var forgetful *machine
		copies := c.copyDisks()
		c.start(c.addMachine())
		ch := c.interrupt(time.Minute, 20*time.Millisecond, isPromotion, func(ch *change, m *machine) reach {
			if forgetful == nil && m != ch.leader && m.id != ch.desc.Swap.GetOut() {
				forgetful = m
				// It gets the write, but not the end of the swap.
				return func(ch *change, m *pb.RangeMessage) bool { return acksTogether(ch, m) && upTo(ch.index+1, m) }
			}
			if m.id == consensus.NodeOf(ch.member) {
				// Word of a later commit, which it could not act on, would hide that of the promotion.
				return func(ch *change, m *pb.RangeMessage) bool { return missesRest(ch, m) && m.Commit <= ch.index }
			}
			return missesChange
		})
		if ch == nil {
			c.fail("scenario", "no promotion")
		}
		c.require("the write behind the promotion", &c.admin.putAtOnce(ch.firstKey()).Call, check.OK)
		c.driver.Sleep(2 * lease.Interval)
		c.crash(ch.leader)
		c.network.Divert = nil
		c.replaceDisk(forgetful, copies[forgetful])()
		c.driver.Sleep(4 * time.Second)
		c.admin.get(0, ch.firstKey())
	})
}

// The member that is being removed has the longest log, and the other two need its vote.
func TestMemberWithItsOwnRemovalDoesNotStand(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		leaver := c.replicasOf("a")[1]
		c.driver.Go(func() { c.decommission(leaver) })
		isRemoval := func(ch *change) bool { return ch.desc.Swap.GetOut() == leaver.id && ch.desc.Id != pb.MetaRange }
		ch := c.interrupt(time.Minute, 0, isRemoval, func(_ *change, m *machine) reach {
			if m == leaver {
				return missesCommit
			}
			return missesChange
		})
		if ch == nil {
			c.fail("scenario", "no removal")
		}
		c.driver.Sleep(20 * time.Millisecond) // a new leader may still be probing the leaver's log
		c.crash(ch.leader)
		stood := false
		c.onRangeMessage(ch.desc.Id, func(m *pb.RangeMessage) bool {
			stood = stood || consensus.NodeOf(m.From) == leaver.id && raftpb.MessageType(m.Type) == raftpb.MsgPreVote
			return false
		})
		if c.write(ch.firstKey()); stood {
			c.fail("scenario", "it stood")
		}
	})
}

// As above, but what the other two lack has left the leaver's log. It committed behind the promotion, on two of the old three.
func TestMemberWithItsOwnRemovalSendsASnapshot(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		c.withoutBacklogs()
		leaver := c.replicasOf("a")[1]
		c.driver.Go(func() { c.decommission(leaver) })
		replacesLeaver := func(ch *change) bool {
			return isPromotion(ch) && ch.leader != leaver && ch.desc.Member(leaver.id) != nil
		}
		ch := c.interrupt(time.Minute, 20*time.Millisecond, replacesLeaver, func(_ *change, m *machine) reach {
			if m == leaver {
				return acksTogether
			}
			return func(ch *change, m *pb.RangeMessage) bool { return missesRest(ch, m) && acksTogether(ch, m) }
		})
		if ch == nil {
			c.fail("scenario", "no promotion")
		}
		divert, removing := c.network.Divert, false
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetSnapshotChunk().GetRange().GetId() == ch.desc.Id {
				return 0, true
			}
			removing = removing || c.changeIn(from, message, func(next *change) bool { return next.desc.Id == ch.desc.Id && next.member != ch.member }) != nil
			return divert(from, to, message)
		}
		c.require("the write behind the promotion", &c.admin.putAtOnce(ch.firstKey()).Call, check.OK)
		elsewhere := "a"
		if ch.firstKey() == elsewhere {
			elsewhere = "k"
		}
		c.during(c.meanwhile(10*time.Millisecond, func(a *actor) { a.putLarge(elsewhere) }), 4*time.Second) // to shorten the log
		if !removing {
			c.fail("scenario", "no removal")
		}
		c.crash(ch.leader)
		c.network.Divert = nil
		c.write(ch.firstKey())
	})
}

// Only the leader and the member that is leaving hear that its vote is gone, and then the leader's disk is lost.
// The other two still count four voters, so the cluster must not have let the leaver go.
func TestLeaderIsWipedAndOnlyTheLeaverKnows(t *testing.T) {
	s := calm(7)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		leaver := c.replicasOf("a")[1]
		id := c.routeOf("a").Range.Id
		c.driver.Go(func() { c.decommission(leaver) })
		takesItsVote := func(ch *change) bool {
			return ch.takesVote() && consensus.NodeOf(ch.member) == leaver.id && ch.desc.Id == id
		}
		ch := c.interrupt(time.Minute, 0, takesItsVote, func(_ *change, m *machine) reach {
			if m == leaver {
				return missesNothing
			}
			return missesCommit
		})
		if ch == nil {
			c.fail("scenario", "no removal")
		}
		c.driver.Sleep(300 * time.Millisecond) // for the leader to report it
		// The other two must not learn it from the leaver, nor elect a leader, until the cluster has had time to remove it.
		c.onRangeMessage(ch.desc.Id, func(*pb.RangeMessage) bool { return true })
		c.wipe(ch.leader)()
		c.driver.Sleep(10 * time.Second)
		c.network.Divert = nil
		c.write("a")
	})
}

// A replica moves within a zone, and that zone is cut off at either end of the swap. The two others carry on, however much they had heard of it.
func TestZoneLostInTheMiddleOfAMove(t *testing.T) {
	play(t, calm(9), func(c *cluster) {
		w, id := c.world, c.routeOf("a").Range.Id
		leaver, atEnd := c.replicasOf("a")[1], w.OneIn(2)
		c.driver.Go(func() { c.decommission(leaver) })
		var swap *pb.Swap
		ch := c.interrupt(time.Minute, 0, func(ch *change) bool {
			if ch.desc.Id != id {
				return false
			}
			swap = cmp.Or(ch.desc.Swap, swap)
			return swap != nil && atEnd == (ch.desc.Swap == nil)
		}, func(*change, *machine) reach {
			return pick[reach](w, missesChange, missesRest, missesCommit, missesNothing)
		})
		if ch == nil {
			c.fail("scenario", "no swap")
		}
		c.driver.Sleep(w.Between(0, 20*time.Millisecond))
		// Only this range loses the two, since the nodes have no zones and others may need them both.
		gone := func(member uint64) bool {
			return slices.Contains([]uint32{swap.In, swap.Out}, consensus.NodeOf(member))
		}
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return gone(m.From) || gone(m.To) })
		c.write("a")
		c.network.Divert = nil
	})
}
