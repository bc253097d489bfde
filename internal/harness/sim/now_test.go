package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Two of five nodes hold a range's majority behind a partition. They can acknowledge no write there,
// so the other three can name a time that covers every write. The two cannot.
func TestNowNeedsTheKeepersAndNoRange(t *testing.T) {
	play(t, calm(5), func(c *cluster) {
		away := c.replicasOf("a")[:2]
		c.admin.timeout = 4 * time.Second
		last := c.write("a")
		mend := c.separate([]string{away[0].address, away[1].address}, c.others(away...))
		c.driver.Sleep(2 * time.Second)
		c.requireNoKeepers("a write", &c.admin.put("", "a").Call)
		for _, m := range c.machines {
			resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}})
			if refused := resp.Error != nil; refused != slices.Contains(away, m) || !refused && resp.At < last {
				c.fail("scenario", "%s answers %v, and the last write is at %d", m.address, resp, last)
			}
		}
		mend()
		c.write("a")
		if c.admin.now() == 0 {
			c.fail("scenario", "now is still refused once every range is back")
		}
	})
}

func TestNowTakesOneRound(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		for _, req := range []*pb.Request{
			{Op: &pb.Request_Now{Now: &pb.Now{}}},
			{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.All()}}}},
		} {
			last, m := c.write(keySpace...), pick(c.world, c.machines...)
			c.driver.Sleep(time.Second)
			rounds, probes := map[uint64]bool{}, 0
			c.ambush = func(_, _ string, message any) {
				if sent, _ := message.(*pb.Request); sent.GetProbe() != nil || sent.GetGetNodeStatus() != nil {
					probes++
				} else if offer := roundOf(message); offer.GetKind() == pb.RoundMessage_OFFER {
					rounds[offer.Id] = true
				}
			}
			if resp := c.admin.ask(m, req); resp.At < last || len(rounds) != 1 || probes > 0 {
				c.fail("scenario", "%v is answered with %v, after %d rounds and %d other requests", req, resp, len(rounds), probes)
			}
		}
	})
}

// Among three nodes the keepers are not told of writes, so a round alone would miss the one that the node has slept through.
func TestNowAmongThreeIncludesAWriteThatTheNodeMissed(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		for _, req := range []*pb.Request{
			{Op: &pb.Request_Now{Now: &pb.Now{}}},
			{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.All()}}}},
		} {
			c.driver.Sleep(2 * time.Second)
			writer, asker := c.writers()
			m := c.replicasOf("a")[2]
			asker.ask(m, req) // a keeper's first answer gives its clock, and later ones only the highest offer
			c.driver.Sleep(10 * time.Millisecond)
			hear := c.loseWhile(func(_, to string, message any) bool {
				p, _ := message.(*pb.Packet)
				return to == m.address && p != nil && p.Round == nil
			})
			thaw := c.freezeMachine(m)
			c.driver.Sleep(100 * time.Millisecond)
			last := c.mustPut(writer, "a").At
			thaw()
			if resp := asker.ask(m, req); resp.At < last {
				c.fail("stale now", "%v is answered with %v, and a write at %d has been acknowledged", req, resp, last)
			}
			hear()
		}
	})
}

// Other nodes offer the keepers later times while the round is on its way. It is direct among 12 nodes, and relayed among 36.
func TestNowTakesNoLongerWhileOthersWrite(t *testing.T) {
	for _, nodes := range []int{12, 36} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			inFleet(t, nodes, 2, 0, func(f *fleet) {
				mean := func() time.Duration {
					const calls = 100
					began := f.world.Now()
					for range calls {
						if resp := f.admin.ask(f.machines[nodes-1], &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}}); resp.Error != nil {
							f.fail("scenario", "%v", resp.Error)
						}
					}
					return (f.world.Now() - began) / calls
				}
				idle, traffic := mean(), f.offer(4, 20_000, even)
				f.driver.Sleep(50 * time.Millisecond)
				busy := mean()
				traffic.stop()
				if t.Logf("%v when idle, and %v when busy", idle, busy); busy > idle*115/100 {
					f.fail("scenario", "it takes a second round")
				}
			})
		})
	}
}
