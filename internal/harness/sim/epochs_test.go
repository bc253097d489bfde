package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// having returns the machines of some nodes.
func (c *cluster) having(ids []uint32) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !slices.Contains(ids, m.id) })
}

func (c *cluster) metaRoute() *pb.Route {
	running := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.incarnation != nil })]
	return c.admin.ask(running, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta
}

func (c *cluster) metaMachines() []*machine { return c.having(c.metaRoute().Range.Voters()) }

// keyWithout returns a key whose range keeps its leader and a majority without some machines.
func (c *cluster) keyWithout(down []*machine) string {
	i := slices.IndexFunc(keySpace, func(key string) bool {
		r := c.replicasOf(key)
		return !slices.Contains(down, r[0]) && (!slices.Contains(down, r[1]) || !slices.Contains(down, r[2]))
	})
	if i < 0 {
		c.fail("scenario", "every range needs those machines")
	}
	return keySpace[i]
}

// epochOn returns the epoch that a machine has.
func (c *cluster) epochOn(m *machine) *pb.Epoch {
	share := &pb.Control{Op: &pb.Control_ShareEpoch{ShareEpoch: &pb.ShareEpoch{}}}
	return c.admin.ask(m, &pb.Request{Op: &pb.Request_Control{Control: share}}).GetControl().GetKeeper().GetLater()
}

// awaitEpoch waits until a machine has an open epoch that is as wanted.
func (c *cluster) awaitEpoch(m *machine, limit time.Duration, wanted func(*pb.Epoch) bool) (e *pb.Epoch) {
	c.within(limit, "another epoch", func() error {
		if e = c.epochOn(m); !e.Open() || !wanted(e) {
			return fmt.Errorf("it is %v", e)
		}
		return nil
	})
	return e
}

// keepersOutsideMeta returns so many timekeepers that the meta range can do without.
func (c *cluster) keepersOutsideMeta(count int) []*machine {
	meta := c.metaMachines()
	return slices.DeleteFunc(c.having(c.epochOn(meta[0]).KeeperIDs()), func(m *machine) bool { return slices.Contains(meta, m) })[:count]
}

// orderedWriters has two clients write all over the keys, so that the checker has many pairs of writes to compare.
func (c *cluster) orderedWriters() (stop func()) {
	write := func(a *actor) { a.put("", a.keys(1)...) }
	return together(c.meanwhile(20*time.Millisecond, write), c.meanwhile(20*time.Millisecond, write))
}

func (c *cluster) problemsOf(kind string) []client.Problem {
	ctx, cancel := c.admin.context()
	defer cancel()
	status, err := c.admin.client.Status(ctx)
	if err != nil {
		c.fail("scenario", "status: %v", err)
	}
	return slices.DeleteFunc(status.Problems, func(p client.Problem) bool { return p.Kind != kind })
}

func TestKeepersAreReplacedTwoAtATime(t *testing.T) {
	play(t, steady(14), func(c *cluster) {
		defer c.orderedWriters()()
		for _, fail := range []func(*machine) func(){c.powerOff, c.isolate, c.freezeMachine} {
			pair := c.keepersOutsideMeta(2)
			defer c.onAll(pair, fail)()
			e := c.awaitEpoch(c.metaMachines()[0], 4*time.Second, func(e *pb.Epoch) bool {
				return len(e.Keepers) == 6 && e.Keeper(pair[0].id) == nil && e.Keeper(pair[1].id) == nil
			})
			status := c.admin.ask(c.metaMachines()[0], &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}}).GetStatus()
			if status != nil && e.After(status.Epoch) {
				c.fail("scenario", "the status names epoch %d after %d has opened", status.Epoch.GetNumber(), e.Number)
			}
		}
	})
}

func TestKeeperWithAWrongClockIsReplacedAndLeavesNoDoubt(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		wrong := c.keepersOutsideMeta(3)
		defer c.stepEach(wrong, time.Minute)()
		date := c.write("a")
		c.awaitEpoch(wrong[0], time.Second, func(e *pb.Epoch) bool {
			return e.Dated && !slices.ContainsFunc(wrong, func(m *machine) bool { return e.Keeper(m.id) != nil })
		})
		c.awaitAccepted(fixed(date))
	})
}

func TestChangeOfKeepersRefusesNoRecentAge(t *testing.T) {
	play(t, steady(9), func(c *cluster) {
		keeper, asked := c.keepersOutsideMeta(1)[0], c.metaMachines()[0]
		a := c.askingFirst(asked)
		defer c.powerOff(keeper)()
		for began := c.world.Now(); c.world.Now()-began < 5*time.Second; c.driver.Sleep(20 * time.Millisecond) {
			if err := a.checkAge(time.Millisecond); err != nil {
				c.fail("scenario", "a sound age is refused: %v", err)
			}
		}
		c.awaitEpoch(asked, 0, func(e *pb.Epoch) bool { return e.Keeper(keeper.id) == nil })
	})
}

// killAKeeperJustAfterAnotherDies leaves too little time in between for the dead one to be replaced.
func (c *cluster) killAKeeperJustAfterAnotherDies() {
	c.driver.Sleep(5 * time.Second)
	keepers := c.having(c.epochOn(c.machines[0]).KeeperIDs())
	c.powerOff(keepers[0])
	c.driver.Sleep(time.Second)
	c.during(c.kill(keepers[1]), 100*time.Millisecond)
}

func TestFourNodesWriteAfterAKeeperIsKilledJustAfterAnotherDies(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		c.killAKeeperJustAfterAnotherDies()
		c.write(keySpace...)
	})
}

// Three keepers need all three once one may have an old disk. A token shows that it has not.
func TestThreeKeepersSurviveADeathAndARestartWithTheSameDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restart func(*cluster, *machine) (start func())
		writes  bool
	}{
		"a kill":       {(*cluster).kill, true},
		"a clean stop": {(*cluster).stopCleanly, true},
		"an old disk":  {(*cluster).rollBackWithoutRebootLater, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := steady(4)
			s.zones = 3
			play(t, s, func(c *cluster) {
				c.driver.Sleep(5 * time.Second)
				keepers := c.having(c.epochOn(c.machines[0]).KeeperIDs())
				c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetControl().GetShareEpoch().GetSeal() })
				c.powerOff(keepers[0])
				c.driver.Sleep(time.Second)
				c.during(test.restart(c, keepers[1]), 1200*time.Millisecond)
				c.network.Divert = nil
				c.driver.Sleep(15 * time.Second)
				if test.writes {
					c.write(keySpace...)
				} else if c.admin.put("", "a").Err == nil {
					c.fail("wrong answer", "a keeper with an old disk has counted")
				}
			})
		})
	}
}

// After two restarts, the keeper's run record no longer names the incarnation that the epoch knows.
func TestThreeKeepersAreReplacedAfterADeathAndTwoRestarts(t *testing.T) {
	s := steady(4)
	s.zones = 3
	play(t, s, func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		keepers := c.having(c.epochOn(c.machines[0]).KeeperIDs())
		c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetControl().GetShareEpoch().GetSeal() })
		c.powerOff(keepers[0])
		for range 2 {
			c.driver.Sleep(5 * time.Second)
			c.during(c.kill(keepers[1]), 1200*time.Millisecond)
		}
		c.network.Divert = nil
		c.driver.Sleep(15 * time.Second)
		if err := c.admin.put("", "a").Err; err == nil || !strings.Contains(err.Error(), "cannot put writes in order") {
			c.fail("scenario", "a write has ended with %v", err)
		}
		if !c.replaceKeepers(c.stopped) {
			c.fail("no progress", "the operator cannot replace the keepers")
		}
		c.write(keySpace...)
	})
}

// A check that passed sooner would let the operator restore a second keeper while the first could still count with what it has forgotten.
func TestCheckPassesOnlyOnceARestoredKeeperIsInALaterEpoch(t *testing.T) {
	play(t, calm(7), func(c *cluster) {
		keeper := c.keepersOutsideMeta(1)[0]
		restore := c.rollBackLater(keeper)
		c.write(keySpace...)
		before := c.epochOn(keeper)
		c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetControl().GetShareEpoch().GetSeal() })
		restore()
		for range 10 {
			if c.driver.Sleep(time.Second); len(c.problemsOf("under_replicated"))+len(c.problemsOf("node_down"))+len(c.problemsOf("range_unavailable")) == 0 {
				c.fail("scenario", "the check passes in epoch %v", c.epochOn(keeper))
			}
		}
		c.network.Divert = nil
		c.awaitEpoch(keeper, 15*time.Second, func(e *pb.Epoch) bool { return e.Number > before.Number })
	})
}

func TestEpochOpensThoughTheMetaRangeDiesWhileSealing(t *testing.T) {
	play(t, steady(14), func(c *cluster) {
		leader := c.having([]uint32{c.metaRoute().Leader})
		down := slices.Concat(slices.DeleteFunc(c.metaMachines(), func(m *machine) bool { return m == leader[0] })[:2], leader)
		silent := c.keepersOutsideMeta(1)
		key := c.keyWithout(slices.Concat(down, silent))
		c.powerOff(silent[0])
		c.await(10*time.Second, func(req *pb.Request) bool { return req.GetControl().GetShareEpoch().GetSeal() })
		c.network.Divert = func(_, to string, _ any) (time.Duration, bool) { return 0, to == leader[0].address }
		c.driver.Sleep(20 * time.Millisecond)
		c.onAll(down, c.powerOff)
		c.network.Divert = nil
		c.write(key)
	})
}

func TestOperatorReplacesThreeKeepers(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		off := c.keepersOutsideMeta(3)
		key, ids := c.keyWithout(off), []uint32{off[0].id, off[1].id, off[2].id}
		defer c.orderedWriters()()
		c.driver.Sleep(time.Second)
		start := c.onAll(off, c.powerOff)
		c.requireNoWrite("by three keepers of six", key)
		for _, wrong := range [][]uint32{nil, ids[:2], append(ids[:3:3], c.metaMachines()[0].id)} {
			if err := c.replaceWithout(wrong); !errors.Is(err, client.ErrConflict) {
				c.fail("scenario", "replacing the keepers with %v off gives %v", wrong, err)
			}
		}
		if !c.replaceKeepers(c.stopped) {
			c.fail("no progress", "the operator cannot replace the keepers")
		}
		c.write(key)
		start()
		c.driver.Sleep(5 * time.Second)
	})
}

func (c *cluster) replaceWithout(off []uint32) error {
	ctx, cancel := c.admin.context()
	defer cancel()
	return c.admin.client.ReplaceTimekeepers(ctx, off)
}

// If the four returned out of the others' reach, they could go on in the old epoch.
func TestFourKeepersAreReplacedOnlyOnceOneIsLost(t *testing.T) {
	s := calm(14)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		holders := c.replicasOf("a")
		off := slices.DeleteFunc(c.keepersOutsideMeta(6), func(m *machine) bool { return slices.Contains(holders[:2], m) })[:4]
		c.onAll(off, c.powerOff)
		c.driver.Sleep(4 * time.Second)
		if c.replaceKeepers(c.stopped) || len(c.problemsOf("timekeepers_unavailable")) == 0 {
			c.fail("stamps reversed", "a quorum of the old keepers is left unsealed")
		}
		lost := off[3].id
		c.wipe(off[3])
		c.eventually("the loss", func() error { return c.setState(lost, client.Lost) })
		if !c.replaceKeepers(c.stopped) {
			c.fail("no progress", "the operator cannot replace the keepers")
		}
		c.write("a")
	})
}

func TestThreeNodesGrowBesideADeadOne(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		defer c.orderedWriters()()
		start := c.powerOff(c.machines[2])
		for range 2 {
			c.start(c.addMachine())
		}
		c.awaitEpoch(c.machines[0], 10*time.Second, func(e *pb.Epoch) bool { return !e.Small && e.Keeper(c.machines[2].id) == nil })
		c.write(keySpace...)
		start()
		c.awaitEpoch(c.machines[0], 10*time.Second, func(e *pb.Epoch) bool { return len(e.Keepers) == 5 })
	})
}

// The third node leads ranges, and no request tells it of the new epoch. Only its neighbours' packets do.
func TestLeaderThatMissesTheEndOfASmallEpochStopsGoingByEchoes(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		meta := c.metaRoute().Leader
		key := keySpace[slices.IndexFunc(keySpace, func(key string) bool { return c.routeOf(key).Leader != meta })]
		unaware := c.replicasOf(key)[0]
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			p, _ := message.(*pb.Packet)
			return 0, (from == unaware.address || to == unaware.address && c.at(from) != nil) &&
				(req.GetControl() != nil || req.GetReport() != nil || p.GetRound() != nil)
		}
		c.start(c.addMachine())
		c.awaitEpoch(c.having([]uint32{meta})[0], 15*time.Second, func(e *pb.Epoch) bool { return !e.Small })
		if !c.epochOn(unaware).Small || c.storeOf(unaware).Leaders == 0 {
			c.fail("scenario", "the node has heard of the epoch, or leads nothing")
		}
		if c.admin.put("", key).Err == nil {
			c.fail("stamps reversed", "a write is acknowledged in an epoch that has ended")
		}
		c.network.Divert = nil
		c.write(key)
	})
}
