package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

var (
	noZones    = []string{""}
	threeZones = []string{"a", "b", "c"}
)

func eachZoning(t *testing.T, test func(t *testing.T, zones []string)) {
	for _, zones := range [][]string{noZones, threeZones} {
		t.Run(fmt.Sprint(len(zones), "zones"), func(t *testing.T) {
			t.Parallel()
			test(t, zones)
		})
	}
}

func TestGrowToTwelveAndBackToFive(t *testing.T) {
	eachZoning(t, func(t *testing.T, zones []string) {
		c := newCluster(t, 3, zones, 1)
		c.lossPercent = 10
		for i := range 120 {
			c.split(1)
			if i%10 == 9 && len(c.nodes) < 12 {
				c.addNodes(1, zones)
			}
			if i%25 == 24 { // the meta range changes leader with moves in flight
				c.planner = NewPlanner()
			}
			c.step()
		}
		c.settle(time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(replicas, leaders)

		for _, n := range c.nodes[5:] {
			n.State = pb.Node_DECOMMISSIONING
		}
		c.settle(time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(leaders)
		if len(zones) == 1 { // five nodes in three zones cannot be even
			c.wantEven(replicas)
		}
	})
}

func TestZoneLostAndRegained(t *testing.T) {
	c := newCluster(t, 12, threeZones, 400)
	c.kill(func(n Node) bool { return n.Zone == "a" })
	c.settle(time.Minute)
	c.wantWhole(5, 2)
	c.wantEven(replicas, leaders)

	for i := range c.nodes {
		c.nodes[i].Live, c.nodes[i].Dead = true, false
	}
	c.settle(time.Minute)
	c.wantWhole(5, 3)
	c.wantEven(replicas, leaders)
}
func TestSilentNodeKeepsItsReplicasUntilItIsDead(t *testing.T) {
	c := newCluster(t, 6, threeZones, 60)
	c.settle(time.Minute)
	copies := c.copies
	c.kill(func(n Node) bool { return n.Id == 2 })
	c.node(2).Dead = false
	c.settle(time.Minute)
	if c.copies != copies {
		t.Fatalf("%d copies were made within the grace period", c.copies-copies)
	}
	c.node(2).State = pb.Node_LOST
	c.settle(time.Minute)
	c.wantWhole(5, 3)
}

func TestNowhereToGo(t *testing.T) {
	c := newCluster(t, 4, noZones, 8)
	c.node(4).Full = true
	c.kill(func(n Node) bool { return n.Id == 1 })
	c.settle(time.Minute)
	for _, r := range c.ranges {
		if desc := r.Route.Range; len(desc.Members) != 3 || desc.Member(4).GetSince() > 1 {
			t.Fatalf("a range shrank, or went to the full node: %v", desc)
		}
	}
}

func TestDrain(t *testing.T) {
	c := newCluster(t, 5, noZones, 1000)
	c.node(1).State = pb.Node_DRAINING
	c.settle(30 * time.Second)
	c.wantWhole(5, 1)
	c.wantEven(leaders)
	if c.copies > 0 {
		t.Errorf("draining made %d copies", c.copies)
	}
	c.node(1).State = pb.Node_ACTIVE
	c.settle(time.Minute)
	c.wantEven(replicas, leaders)
}

func TestRepairGoesRoundANodeThatTakesNoCopies(t *testing.T) {
	c := newCluster(t, 7, noZones, 70)
	c.unreachable = map[uint32]bool{3: true}
	c.kill(func(n Node) bool { return n.Id == 2 })
	for c.now < 2*time.Minute {
		c.step()
	}
	if i := slices.IndexFunc(c.ranges[1:], func(r *pb.RangeState) bool { return c.liveVoters(r.Route.Range) < 3 }); i >= 0 {
		t.Fatalf("%v was not repaired", c.ranges[i+1])
	}
	c.unreachable = nil
	c.settle(5 * time.Minute)
	c.wantWhole(5, 1)
}

func TestBigRangesMoveAFewAtATime(t *testing.T) {
	c := newCluster(t, 6, threeZones, 60)
	for i := 1; i < len(c.ranges); i++ {
		c.edit(i).Bytes = 512 << 20
	}
	for _, change := range []struct {
		do   func()
		most int
	}{
		{func() { c.addNodes(3, threeZones) }, 1},
		{func() { c.kill(func(n Node) bool { return n.Id == 1 }) }, 2},
	} {
		change.do()
		for range 400 {
			c.step()
			busy := map[uint32]int{}
			for _, r := range c.ranges[1:] {
				for _, m := range r.Route.Range.Members {
					if m.Since != r.Route.Range.Generation {
						continue // not the newcomer, though it may be a learner on its way out
					}
					if m.Learner {
						busy[m.Node]++
					}
					// A leader that took over after the copy has nothing to send.
					if w := c.work[r.Route.Range.Id]; m.Learner && w != nil && w.copied != 0 {
						busy[r.Route.Leader]++
					}
				}
			}
			for id, copies := range busy {
				if copies > change.most {
					t.Fatalf("node %d has %d copies in flight", id, copies)
				}
			}
		}
		c.wantWhole(5, 3)
	}
}

// skewed gives the ranges that node 1 leads several times the bytes and load of the rest.
func skewed(t *testing.T) *cluster {
	c := newCluster(t, 12, noZones, 600)
	for i := 1; i < len(c.ranges); i++ {
		r := c.edit(i)
		r.Bytes, r.Load = 8<<20+c.rng.Uint64N(8<<20), 100+c.rng.Uint32N(200)
		if r.Route.Leader == 1 {
			r.Bytes, r.Load = 4*r.Bytes, 10*r.Load
		}
	}
	return c
}

func TestBytesAndLoad(t *testing.T) {
	c := skewed(t)
	for c.now < 5*loadMemory {
		c.step()
	}
	c.settle(5 * time.Minute)
	c.wantEven(replicas, replicaBytes, replicaLoad, leaders, leaderLoad)
}

// One range is hotter than a whole node should be, so the load can never be even, and every report is off by up to a third.
func TestNoiseAndAHotRangeMoveNothingForEver(t *testing.T) {
	skipIfShort(t)
	c := skewed(t)
	c.edit(9).Load = 100_000
	base := slices.Clone(c.ranges)
	for minute := range 10 {
		moves := c.copies + c.handovers
		for range time.Minute / tick {
			for range 100 {
				i := c.rng.IntN(len(base))
				c.edit(i).Load = base[i].Load * (67 + c.rng.Uint32N(67)) / 100
			}
			c.step()
		}
		moves = c.copies + c.handovers - moves
		t.Logf("minute %d: %d moves: %v", minute, moves, c.survey())
		if minute >= 5 && moves > len(c.ranges)/100 {
			t.Errorf("%d moves in minute %d", moves, minute)
		}
	}
	c.wantEven(replicas, leaders)
}

// Whatever happens meanwhile, the model sees no unsafe order, the cluster ends whole, and a second run is the same.
func TestChaos(t *testing.T) {
	run := func(seed uint64) string {
		zones := [][]string{noZones, {"a", "b"}, threeZones, {"a", "a", "b", "c", "d"}}[seed%4]
		c := newCluster(t, 5+int(seed%7), zones, 30)
		c.rng, c.lossPercent = rand.New(rand.NewPCG(seed, 0)), 20
		for range 100 {
			victim := &c.nodes[c.rng.IntN(len(c.nodes))]
			switch c.rng.IntN(20) {
			case 0:
				c.kill(func(n Node) bool { return n.Node == victim.Node })
			case 1, 2, 3:
				victim.Live, victim.Dead, victim.State = true, false, pb.Node_ACTIVE
			case 4:
				victim.State = pb.Node_State(c.rng.IntN(3))
			case 5:
				c.addNodes(1, zones)
			case 6:
				c.planner = NewPlanner()
			default:
				c.split(1)
			}
			c.step()
		}
		for i := range c.nodes {
			c.nodes[i].Live, c.nodes[i].Dead, c.nodes[i].State = true, false, pb.Node_ACTIVE
		}
		c.settle(2 * time.Minute)
		c.wantWhole(5, min(len(zones), 3))
		return fmt.Sprint(c.ranges)
	}
	for seed := range uint64(24) {
		if first := run(seed); first != run(seed) {
			t.Fatalf("seed %d gave two results", seed)
		}
	}
}

func TestNoRangeComesToDependOnTwoStandIns(t *testing.T) {
	for _, zones := range [][]string{{""}, {"a"}, {"a", "a", "b"}, {"a", "b", "c"}} {
		c := newCluster(t, 3, zones, 20)
		for replaced := range uint32(2) {
			c.addNodes(1, []string{c.node(1 + replaced).Zone})
			c.node(4 + replaced).StandIn = true
			c.kill(func(n Node) bool { return n.Id == 1+replaced })
			for range 2000 {
				c.step()
			}
		}
		for _, r := range c.ranges {
			if voters := r.Route.Range.Voters(); !slices.Contains(voters, 4) || slices.Contains(voters, 5) {
				t.Fatalf("in the zones %q, range %d has the voters %v", zones, r.Route.Range.Id, voters)
			}
		}
	}
}
