package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// What needs the timekeepers, what goes on without them, and what their deaths cost.

func roundOf(message any) *pb.RoundMessage {
	p, _ := message.(*pb.Packet)
	return p.GetRound()
}

// loseWhile loses some messages, on top of whatever is being lost already, until it is mended.
func (c *cluster) loseWhile(lose func(from, to string, message any) bool) (mend func()) {
	before, mended := c.network.Divert, false
	c.network.Divert = func(from, to string, message any) (delay time.Duration, lost bool) {
		if before != nil {
			delay, lost = before(from, to, message)
		}
		return delay, lost || !mended && lose(from, to, message)
	}
	return func() { mended = true }
}

// loseRoundsFrom loses every message of the rounds, from the first message that it is told to.
func (c *cluster) loseRoundsFrom(begins func(message any) bool) (mend func()) {
	begun := false
	return c.loseWhile(func(_, _ string, message any) bool {
		begun = begun || begins(message)
		return begun && roundOf(message) != nil
	})
}

// addressees returns the machines that are sent one kind of message while every range is written.
func (c *cluster) addressees(kind pb.RoundMessage_Kind) (machines []*machine) {
	c.ambush = func(_, to string, message any) {
		if roundOf(message).GetKind() == kind && !slices.Contains(machines, c.at(to)) {
			machines = append(machines, c.at(to))
		}
	}
	for _, key := range keySpace {
		c.write(key)
	}
	c.ambush = nil
	return machines
}

// requireNoKeepers fails the run unless a call was refused for want of the timekeepers.
func (c *cluster) requireNoKeepers(what string, call *check.Call) {
	if c.require(what, call, check.Failed); !strings.Contains(call.Err.Error(), "timekeepers") {
		c.fail("scenario", "%s is refused with: %v", what, call.Err)
	}
}

func TestSideWithoutKeepersReadsAndDoesNotWrite(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 7, 12} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playSkewedOn(t, nodes, func(k *skew) {
				a, _ := k.writers()
				k.mustPut(a, k.slowKey)
				mend := k.separate(k.deaf, k.others(k.pair()...))
				defer k.separate([]string{a.address}, k.others(k.pair()...))()
				for range 2 { // at first a write waits, and later it is refused at once
					k.requireNoKeepers("a write", &a.put("", k.slowKey).Call)
					current := a.get(0, k.slowKey)
					k.require("a current read", &current.Call, check.OK)
					k.require("a read of the past", &a.get(current.At-100_000, k.slowKey).Call, check.OK)
					asOfNow := &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.Point([]byte(k.slowKey))}}}}
					if resp := a.ask(k.slow, asOfNow); resp.At < current.At {
						k.fail("scenario", "a read as of now is answered with %v", resp)
					}
					if resp := a.ask(k.slow, &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}}); !strings.Contains(resp.Error.GetMessage(), "timekeepers") {
						k.fail("scenario", "now is answered with %v", resp)
					}
				}
				mend()
				k.requireWithin(300*time.Millisecond, k.mustPut(a, k.slowKey))
			})
		})
	}
}

func (c *cluster) requireWithin(limit time.Duration, w *check.Txn) {
	if took := w.Returned - w.Invoked; took > limit {
		c.fail("scenario", "%v took %v, and the limit is %v", &w.Call, took, limit)
	}
}

// keysServedWithout returns the keys whose ranges keep their leaders and their majorities if some machines die.
func (c *cluster) keysServedWithout(dead []*machine) []string {
	served := slices.DeleteFunc(slices.Clone(keySpace), func(key string) bool {
		r := c.replicasOf(key)
		return slices.Contains(dead, r[0]) || slices.Contains(dead, r[1]) && slices.Contains(dead, r[2])
	})
	if len(served) == 0 {
		c.fail("scenario", "no range would be left")
	}
	return served
}

func TestWritesGoOnBesideDeadNodes(t *testing.T) {
	t.Parallel()
	keepers := func(n int) func(*cluster) []*machine {
		return func(c *cluster) []*machine { return c.addressees(pb.RoundMessage_OFFER)[:n] }
	}
	for name, test := range map[string]struct {
		nodes int
		dead  func(*cluster) []*machine
	}{
		"a keeper of 5 nodes":     {5, keepers(1)},
		"two keepers of 5 nodes":  {5, keepers(2)},
		"a keeper of 12 nodes":    {12, keepers(1)},
		"two keepers of 12 nodes": {12, keepers(2)},
		"two keepers of 36 nodes": {36, keepers(2)},
		"every relay of 36 nodes": {36, func(c *cluster) []*machine { return c.addressees(pb.RoundMessage_ASK) }},
		"the whole meta range of 12 nodes": {12, func(c *cluster) []*machine {
			meta := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta.Range
			return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return meta.Member(m.id) == nil })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm(test.nodes)
			s.splitKeys = keySpace[1:]
			play(t, s, func(c *cluster) {
				c.driver.Sleep(8 * time.Second) // for the balancer to come to rest, since a move holds up a write too
				a, _ := c.writers()
				dead := test.dead(c)
				if len(dead) == 0 {
					c.fail("scenario", "there is no such node")
				}
				served := c.keysServedWithout(dead)
				defer c.onAll(dead, c.powerOff)()
				// That is long enough for the dead keepers to be replaced.
				for n, end := 0, c.world.Now()+4*time.Second; c.world.Now() < end; n++ {
					c.requireWithin(40*time.Millisecond, c.mustPut(a, served[n%len(served)]))
				}
			})
		})
	}
}

// The nodes with the lowest ids die, except a third keeper. The balancer is still at work, so some limits allow for a move.
func TestWritesGoOnBesideNodesThatDieInANewCluster(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodes, dead  int
		first, later time.Duration
	}{
		{5, 1, 40 * time.Millisecond, 40 * time.Millisecond},
		{5, 2, 300 * time.Millisecond, 50 * time.Millisecond},
		{12, 1, 40 * time.Millisecond, 40 * time.Millisecond},
		{12, 2, 600 * time.Millisecond, 150 * time.Millisecond},
		{12, 5, 600 * time.Millisecond, 150 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.dead, " of ", test.nodes), func(t *testing.T) {
			s := calm(test.nodes)
			s.splitKeys = keySpace[1:]
			play(t, s, func(c *cluster) {
				a, _ := c.writers()
				needed := c.having(slices.Sorted(slices.Values(c.epochOn(c.replicasOf("a")[0]).KeeperIDs()))[2:])
				dead := slices.SortedFunc(slices.Values(c.except(needed)), func(a, b *machine) int { return int(a.id) - int(b.id) })[:test.dead]
				key := c.keysServedWithout(dead)[0]
				defer c.onAll(dead, c.powerOff)()
				for n, limit := 0, test.first; n < 40; n, limit = n+1, test.later {
					c.requireWithin(limit, c.mustPut(a, key))
				}
			})
		})
	}
}

// However many nodes write, the keepers hear only from the relays.
func TestRoundsGoThroughFewRelays(t *testing.T) {
	s := calm(36)
	s.splitKeys = keySpace[1:]
	play(t, s, func(c *cluster) {
		c.driver.Sleep(time.Second)
		c.addressees(pb.RoundMessage_ANSWER) // so that each node gives up any other way that it found at the start
		if relays := c.addressees(pb.RoundMessage_ANSWER); len(relays) > 6 {
			c.fail("scenario", "the keepers have answered %d nodes", len(relays))
		}
	})
}

func TestThreeNodesWriteWithoutRounds(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(time.Second)
		if keepers := c.addressees(pb.RoundMessage_OFFER); len(keepers) > 0 {
			c.fail("scenario", "%d nodes were sent offers", len(keepers))
		}
	})
}
