package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// electionsOn returns how many the nodes have won. It fails the run if any of them stands aside.
func (c *cluster) electionsOn(machines []*machine) (won uint64) {
	for _, m := range machines {
		state := c.storeOf(m)
		if state == nil {
			c.fail("scenario", "%s stands aside", m.address)
		}
		won += state.Elections
	}
	return won
}

// requireCalm fails the run if, within 15 s, any of machines stands aside or wins an election.
func (c *cluster) requireCalm(machines []*machine) {
	before := c.electionsOn(machines)
	for range 60 {
		c.driver.Sleep(250 * time.Millisecond)
		if after := c.electionsOn(machines); after != before {
			c.fail("scenario", "there were %d elections", after-before)
		}
	}
}

func TestAWrongMTUIsNoWorseThanADeadNode(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := calm(nodes)
			s.settings.RepairAfter = 2 * time.Second
			play(t, s, func(c *cluster) {
				m := c.replicasOf("a")[0]
				undo := c.narrow(m, c.others(m), 1400)
				c.admin.timeout = time.Second
				c.succeed(8*time.Second, "a large put", func() *check.Call { return &c.admin.putBytes("a", 4<<10).Call })
				c.doWithout(m)
				for range 20 {
					c.driver.Sleep(500 * time.Millisecond)
					if c.storeOf(m) != nil {
						c.fail("scenario", "the node came back unmended")
					}
					c.electionsOn(slices.DeleteFunc(slices.Clone(c.machines), func(other *machine) bool { return other == m }))
				}
				undo()
				c.awaitStore(m, "it to come back", func(s *pb.StoreState) bool { return len(s.Problems) == 0 })
			})
		})
	}
}

func TestOneNarrowLinkPushesNobodyOut(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a", "e", "j")
		c.driver.Sleep(5 * time.Second)
		defer c.narrow(c.machines[0], []string{c.machines[1].address}, 1400)()
		c.requireCalm(c.machines)
	})
}

func TestNodesThatAllHaveAWrongMTUServeOn(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a", "e", "j")
		c.driver.Sleep(5 * time.Second)
		defer c.onAll(c.machines, func(m *machine) func() { return c.narrow(m, c.others(m), 1400) })()
		c.requireCalm(c.machines)
		c.write("a", "e", "j")
		for _, m := range c.machines {
			c.awaitStore(m, "it to name its trouble", func(s *pb.StoreState) bool {
				return slices.ContainsFunc(s.Problems, func(p *pb.Problem) bool { return p.Node == m.id && strings.Contains(p.Message, "MTU") })
			})
		}
	})
}

func TestASlowAndLossyNetworkPushesNobodyOut(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a", "e", "j")
		c.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
			if from == c.admin.address || to == c.admin.address {
				return 0, false
			}
			return c.world.Spread(time.Millisecond, 400*time.Millisecond), c.world.OneIn(20)
		}
		for range 240 {
			c.driver.Sleep(250 * time.Millisecond)
			c.electionsOn(c.machines)
		}
	})
}

// Each large message passes, but only once it has been sent again, and holds up the packets behind it.
func TestANodeWhoseLargeMessagesStallLeadsNothingUntilItIsMended(t *testing.T) {
	play(t, evenlyLed(3), func(c *cluster) {
		c.network.Sturdy = true
		c.driver.Sleep(6 * time.Second)
		m, stalledUntil := c.machines[1], map[string]time.Duration{}
		c.network.Divert = func(from, to string, message any) (delay time.Duration, lose bool) {
			if from != m.address || !slices.Contains(c.others(m), to) {
				return 0, false
			}
			if message.(interface{ SizeVT() int }).SizeVT() > 1400 {
				delay = 400 * time.Millisecond
			}
			if _, streams := message.(*pb.Packet); streams {
				if now := c.world.Now(); now >= stalledUntil[to] {
					stalledUntil[to] = now + delay
				}
				delay = stalledUntil[to] - c.world.Now()
			}
			return delay, false
		}
		isSlow := func(s *pb.StoreState) bool {
			return slices.ContainsFunc(s.GetProblems(), func(p *pb.Problem) bool { return p.Kind == pb.Problem_NODE_SLOW })
		}
		for i := 0; !isSlow(c.storeOf(m)); i++ {
			if c.admin.putBytes(keySpace[i%len(keySpace)], 2<<10); i == 1000 {
				c.fail("scenario", "the node was never found slow")
			}
		}
		for second := range 60 {
			if c.driver.Sleep(time.Second); !isSlow(c.storeOf(m)) {
				c.fail("scenario", "the node came back unmended after %d s", second)
			}
		}
		c.network.Divert = nil
		if c.driver.Sleep(15 * time.Second); isSlow(c.storeOf(m)) {
			c.fail("scenario", "the node did not come back")
		}
	})
}

// Behind a queue, a long message misses its time as it does on a narrow link.
func TestAFullNetworkIsNotFilledWithTestsOfLinks(t *testing.T) {
	play(t, evenlyLed(5), func(c *cluster) {
		c.network.Sturdy = true
		c.driver.Sleep(6 * time.Second)
		padded := 0
		c.network.Divert = func(_, _ string, message any) (delay time.Duration, lose bool) {
			if req, ok := message.(*pb.Request); ok && len(req.GetControl().GetTestLink().GetPadding()) > 0 {
				padded++
				return 2 * time.Second, false
			}
			return 120 * time.Millisecond, false
		}
		c.driver.Sleep(20 * time.Second)
		if c.network.Divert = nil; padded > 2*len(c.machines) {
			c.fail("scenario", "%d long tests were sent in 20 s", padded)
		}
	})
}
