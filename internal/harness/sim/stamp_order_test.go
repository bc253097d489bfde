package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The last check of every run compares the timestamps. These scenarios only bring about the pairs.

// writers returns two clients that know the routes, and share nothing from here on.
func (c *cluster) writers() (first, second *actor) {
	first, second = c.newActor(), c.newActor()
	first.scan(0, 0)
	second.scan(0, 0)
	c.driver.Sleep(time.Second)
	return first, second
}

func (c *cluster) mustPut(a *actor, key string) *check.Txn {
	t := a.put("", key)
	c.require("a write", &t.Call, check.OK)
	return t
}

func TestLaterWriteIsStampedLater(t *testing.T) {
	for _, nodes := range []int{4, 5, 6, 12} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playSkewedOn(t, nodes, func(k *skew) {
				first, second := k.writers()
				k.dragAhead()
				k.mustPut(first, k.fastKey)
				k.mustPut(second, k.slowKey)
			})
		})
	}
}

// One side's clock is dragged ahead long after the two have lost touch.
func TestLaterWriteIsStampedLaterAcrossAPartition(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		first, second := k.writers()
		defer k.separate(k.deaf, k.others(k.at(k.deaf[0]), k.at(k.deaf[1])))()
		k.mustPut(first, k.fastKey)
		k.dragAhead()
		k.mustPut(first, k.fastKey)
		k.mustPut(second, k.slowKey)
	})
}

// liftOf is a way in which one side's time can leap. It is prepared before the two sides part, and may harm m, which is on that side.
type liftOf func(k *skew, m *machine) (leap func())

// rejoinWithAFastClock has a machine gain 300 ms while it is cut off.
func rejoinWithAFastClock(k *skew, m *machine) (leap func()) {
	rejoin := k.isolate(m)
	k.driver.Sleep(time.Second)
	k.ahead = time.Second
	k.admin.ask(m, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{Physical: k.witness.clock + 300_000}}})
	return rejoin
}

// restartWithAFastWallClock relies on a starting node counting all of its wait for the time, if its wall clock bears that out.
func restartWithAFastWallClock(k *skew, m *machine) (leap func()) {
	return func() {
		defer k.step(m, 300*time.Millisecond)()
		k.ahead = time.Second
		k.delay = func(message any) time.Duration {
			if req, _ := message.(*pb.Request); req.GetReadClock() != nil && req.GetReadClock().Physical == 0 {
				return 150 * time.Millisecond
			}
			return 0
		}
		k.powerOff(m)()
		k.driver.Sleep(300 * time.Millisecond)
	}
}

func TestLaterWriteIsStampedLaterBesideALift(t *testing.T) {
	for name, lift := range map[string]liftOf{"a node rejoins": rejoinWithAFastClock, "a node restarts": restartWithAFastWallClock} {
		for _, nodes := range []int{5, 7, 12} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				playSkewedOn(t, nodes, func(k *skew) {
					pair := []*machine{k.slow, k.at(k.deaf[1])}
					needed := slices.DeleteFunc(k.replicasOf(k.fastKey), func(m *machine) bool { return slices.Contains(pair, m) })[:2]
					leap := lift(k, k.at(k.others(slices.Concat(pair, needed)...)[0]))
					first, second := k.writers()
					defer k.separate(k.deaf, k.others(pair...))()
					k.mustPut(first, k.fastKey)
					k.mustPut(second, k.slowKey)
					leap()
					k.admin.ask(k.fast, &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{UntilAgreed: true}}}) // which spreads the time
					k.mustPut(first, k.fastKey)
					k.mustPut(second, k.slowKey)
				})
			})
		}
	}
}

// The machine's clock is lifted as it wakes, but only to the others'.
func TestPauseBesideDeadNodesSlowsNoLaterWrite(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		a, _ := k.writers()
		defer k.onAll([]*machine{k.slow, k.at(k.deaf[1])}, k.powerOff)()
		k.mustPut(a, k.fastKey)
		k.during(k.freezeMachine(k.fast), 400*time.Millisecond)
		k.driver.Sleep(time.Second)
		k.mustPut(a, k.fastKey)
		if w := k.mustPut(a, k.fastKey); w.Returned-w.Invoked > 60*time.Millisecond {
			k.fail("scenario", "a write took %v", w.Returned-w.Invoked)
		}
	})
}

func TestStallBeforeTwoNodesDieSlowsNoLaterWrite(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		a, _ := k.writers()
		k.driver.Sleep(6 * time.Second) // until the relays of the start are given up
		k.mustPut(a, k.fastKey)
		pair := []*machine{k.slow, k.at(k.deaf[1])}
		k.delay = func(message any) time.Duration { // as if it lay in the socket of a stalled process
			if req, _ := message.(*pb.Request); req.GetAnnounce() != nil && (req.Node == pair[0].id || req.Node == pair[1].id) {
				return 200 * time.Millisecond
			}
			return 0
		}
		k.mustPut(a, k.fastKey)
		k.driver.Sleep(50 * time.Millisecond)
		defer k.onAll(pair, k.powerOff)()
		k.mustPut(a, k.fastKey)
		if w := k.mustPut(a, k.fastKey); w.Returned-w.Invoked > 60*time.Millisecond {
			k.fail("scenario", "a write took %v", w.Returned-w.Invoked)
		}
	})
}

// Every node has followed the step long before two die, though none has written since.
func TestStepInAnIdleClusterSlowsNoLaterWrite(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		c.write(keySpace...)
		c.mislead()
		c.stepEach(c.machines, day)
		c.eventually("the operator's step", func() error { return c.stepClock(day) })
		c.driver.Sleep(3 * time.Second)
		dead := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.id > 2 })
		key := keySpace[slices.IndexFunc(keySpace, func(key string) bool {
			return !slices.ContainsFunc(c.replicasOf(key), func(m *machine) bool { return slices.Contains(dead, m) })
		})]
		defer c.onAll(dead, c.powerOff)()
		c.write(key)
		if w := c.mustPut(c.admin, key); w.Returned-w.Invoked > 150*time.Millisecond {
			c.fail("scenario", "a write took %v", w.Returned-w.Invoked)
		}
	})
}

// The two could be taking writes out of earshot, and would stamp them a day early.
func TestStepIsRefusedBesideTwoSilentNodes(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		mend := k.separate(k.deaf, k.others(k.slow, k.at(k.deaf[1])))
		defer mend()
		k.driver.Sleep(2 * time.Second)
		defer k.stepWalls(k.machines, day)()
		resp := k.admin.ask(k.fast, &pb.Request{Op: &pb.Request_StepClock{StepClock: &pb.StepClock{By: day.Microseconds()}}})
		if resp.Error.GetCode() != pb.Code_UNAVAILABLE {
			k.fail("scenario", "the step is answered with %v", resp)
		}
	})
}

// wakeToAWrite pauses machines with their clocks for less than a lease. Meanwhile a write is acknowledged elsewhere. As they wake,
// the first of them gets a write of its own before any news.
func (k *skew) wakeToAWrite(paused ...*machine) (a, b *check.Txn) {
	first, second := k.writers()
	var addresses []string
	for _, m := range paused {
		addresses = append(addresses, m.address)
	}
	thaw, mend := k.onAll(paused, k.freezeMachine), k.separate(addresses, k.others(paused...))
	k.driver.Sleep(100 * time.Millisecond)
	a = k.mustPut(first, k.fastKey)
	thaw()
	k.driver.After(20*time.Millisecond, mend)
	return a, k.mustPut(second, k.slowKey)
}

func TestPausedLeaderStampsAboveWhatItMissed(t *testing.T) {
	playSkewed(t, func(k *skew) { k.wakeToAWrite(k.slow) })
}

// Two of a range's three machines wake together, and nothing that they can see says that time has passed.
func TestPausedMajorityStampsBelowWhatItMissed(t *testing.T) {
	playSkewed(t, func(k *skew) {
		knownbug.Shows(t, "before the first", reversal(k.wakeToAWrite(k.slow, k.at(k.deaf[1]))))
	})
}

// reversal returns an error if the second of two writes was not stamped later.
func reversal(a, b *check.Txn) error {
	if b.At <= a.At {
		return fmt.Errorf("the second write is stamped %d µs before the first", a.At-b.At)
	}
	return nil
}

// Only the meta leader's side could follow the wall clocks.
func TestTimeIsNotSlewedAwayFromASilentPair(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(0, 0)
		first, second := k.writers()
		defer k.separate(k.deaf, k.others(k.slow, k.at(k.deaf[1])))()
		k.driver.Sleep(3 * time.Second)
		defer k.stepWalls(k.machines, 3*time.Second)()
		k.driver.Sleep(15 * time.Second)
		k.mustPut(first, k.fastKey)
		k.mustPut(second, k.slowKey)
		if err := reversal(k.mustPut(first, k.fastKey), k.mustPut(second, k.slowKey)); err != nil {
			k.fail("stamps reversed", "%v", err)
		}
	})
}

// The two die while time is being slewed back, and the meta leader lives.
func TestSlewingEndsBesideASilentPair(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(0, 0)
		defer k.stepWalls(k.machines, -3*time.Second)()
		k.driver.Sleep(8 * time.Second)
		meta := k.admin.ask(k.fast, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta
		pair := slices.DeleteFunc(k.replicasOf(k.slowKey), func(m *machine) bool { return m.id == meta.Leader })[:2]
		defer k.onAll(pair, k.powerOff)()
		k.driver.Sleep(10 * time.Second)
		lead := func() time.Duration {
			now := k.admin.ask(k.at(k.others(pair...)[0]), &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{}}}).GetClockReading().GetPhysical()
			return time.Duration(now-k.dateNow()) * time.Microsecond
		}
		for first, n := lead(), 0; n < 10; n++ {
			if k.driver.Sleep(time.Second); (lead() - first).Abs() > 10*time.Millisecond {
				k.fail("wrong time", "cluster time has moved by %v", lead()-first)
			}
		}
	})
}

func TestTimeIsSlewedBesideDeadNodesThatShareNoRange(t *testing.T) {
	s := steady(12)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		meta := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta.Range
		holders := c.replicasOf("a")
		idle := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return meta.Member(m.id) != nil || slices.Contains(holders, m) })
		defer c.onAll(idle[:2], c.powerOff)()
		defer c.stepWalls(c.machines, time.Second)()
		c.driver.Sleep(30 * time.Second)
		if ahead := time.Duration(c.write("a")-c.dateNow()) * time.Microsecond; ahead < time.Second/2 {
			c.fail("wrong time", "cluster time has gained only %v", ahead)
		}
	})
}

// Two nodes that share no range are cut off while the wall clocks call for a slew back. They then meet each other and a third,
// just as that is cut off too. Most of that side would have a lead, and have made no leap.
func TestTimeIsNotSlewedBackFromSeveralSilentNodes(t *testing.T) {
	s := steady(12)
	s.splitKeys = keySpace[1:2]
	play(t, s, func(c *cluster) {
		first, second := c.writers()
		c.driver.Sleep(30 * time.Second) // until the replicas have been spread
		fast, slow := c.replicasOf(keySpace[0]), c.replicasOf(keySpace[1])
		own := slices.DeleteFunc(slices.Clone(fast), func(m *machine) bool { return slices.Contains(slow, m) })
		if len(own) < 2 {
			c.fail("scenario", "the ranges share two nodes")
		}
		ahead := []*machine{own[0], c.except(slices.Concat(fast, slow))[0]}
		rejoin := c.onAll(ahead, c.isolate)
		c.driver.Sleep(4 * time.Second)
		defer c.stepWalls(c.machines, -900*time.Millisecond)()
		c.driver.Sleep(25 * time.Second)
		side := slices.Concat(ahead, own[1:2])
		defer c.separate(c.others(c.except(side)...), c.others(side...))()
		rejoin()
		c.driver.Sleep(5 * time.Second)
		for range 5 {
			if err := reversal(c.mustPut(first, keySpace[0]), c.mustPut(second, keySpace[1])); err != nil {
				c.fail("stamps reversed", "%v", err)
			}
		}
	})
}

// setDrift restarts every machine with another rate, one for the deaf and one for the rest.
func (k *skew) setDrift(deaf, rest int64) {
	start := k.onAll(k.machines, k.powerOff)
	for _, m := range k.machines {
		if m.clock.Drift = rest; slices.Contains(k.deaf, m.address) {
			m.clock.Drift = deaf
		}
	}
	k.maxDrift = max(k.maxDrift, -deaf, rest)
	start()
	k.driver.Sleep(10 * time.Second)
	k.write(keySpace...)
}

// To the faster side this looks just like two dead nodes beside sound clocks.
func TestSlowPairStampsBelowWhatItMissed(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(-24_000, 24_000)
		first, second := k.writers()
		defer k.separate(k.deaf, k.others(k.slow, k.at(k.deaf[1])))()
		k.driver.Sleep(15 * time.Second)
		k.mustPut(first, k.fastKey)
		k.mustPut(second, k.slowKey)
		knownbug.Shows(t, "before the first", reversal(k.mustPut(first, k.fastKey), k.mustPut(second, k.slowKey)))
	})
}

func TestCheckOfStampsExcusesOnlyWhatTwoNodesHaveLost(t *testing.T) {
	const ms = time.Millisecond
	pause := func(node uint32, from, to int) *outage {
		return &outage{node, time.Duration(from) * ms, time.Duration(to) * ms}
	}
	two := []*outage{pause(1, 900, 1200), pause(2, 1000, 1200)}
	for name, test := range map[string]struct {
		estrangement
		stamper uint32
		excused time.Duration
	}{
		"two pauses, by the shorter":     {estrangement{frozen: two}, 1, 200 * ms},
		"two pauses of other nodes":      {estrangement{frozen: two}, 3, 0},
		"two pauses of one node":         {estrangement{frozen: []*outage{pause(1, 900, 1010), pause(1, 1020, 1200)}}, 1, 0},
		"two pauses that are over":       {estrangement{frozen: []*outage{pause(1, 500, 700), pause(2, 500, 700)}}, 1, 0},
		"the same in a partition":        {estrangement{frozen: []*outage{pause(1, 500, 700), pause(2, 500, 700)}, parted: []*outage{{from: 400 * ms}}}, 1, 200 * ms},
		"one pause in a partition":       {estrangement{frozen: two[:1], parted: []*outage{{from: 400 * ms}}}, 1, 0},
		"a start beside the paused node": {estrangement{frozen: two[:1], starts: []*outage{pause(2, 1050, 1050)}}, 1, 300 * ms},
		"a slew in a partition":          {estrangement{slews: []slew{{1, 0, -20 * ms}, {2, 0, -time.Second}}, parted: []*outage{{from: 400 * ms}}}, 1, 20 * ms},
		"a long one":                     {estrangement{slews: []slew{{2, 0, time.Second}}, parted: []*outage{{from: 400 * ms}}}, 1, 35 * ms},
		"a slew without one":             {estrangement{slews: []slew{{1, 0, -time.Second}}}, 1, 0},
		"two starts":                     {estrangement{starts: []*outage{pause(1, 1050, 1050), pause(2, 1050, 1050)}}, 1, 0},
	} {
		for early, passes := range map[time.Duration]bool{test.excused - time.Microsecond: true, test.excused: false} {
			first := &check.Txn{Call: check.Call{Invoked: 1000 * ms, Returned: 1100 * ms, Outcome: check.OK}, Logged: []int64{1e9}}
			second := &check.Txn{Call: check.Call{Invoked: 1300 * ms, Returned: 1400 * ms}, Logged: []int64{1e9 - early.Microseconds()}}
			c := &cluster{record: check.Record{Txns: []*check.Txn{first, second}}, witness: witness{stampers: map[*check.Txn]uint32{second: test.stamper}}}
			if c.estrangement = test.estrangement; (c.checkStampOrder() == nil) != passes {
				t.Errorf("%s: a stamp that is %v early: %v", name, early, c.checkStampOrder())
			}
		}
	}
}

// The first nodes to die are the hubs, and the meta range goes with the third.
func TestWritesGoOnBesideDeadNodes(t *testing.T) {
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
				dead := slices.SortedFunc(slices.Values(c.machines), func(a, b *machine) int { return int(a.id) - int(b.id) })[:test.dead]
				i := slices.IndexFunc(keySpace, func(key string) bool {
					r := c.replicasOf(key)
					return !slices.Contains(dead, r[0]) && (!slices.Contains(dead, r[1]) || !slices.Contains(dead, r[2]))
				})
				defer c.onAll(dead, c.powerOff)()
				for n, limit := 0, test.first; n < 40; n, limit = n+1, test.later {
					if w := c.mustPut(a, keySpace[i]); w.Returned-w.Invoked > limit {
						c.fail("scenario", "write %d took %v", n, w.Returned-w.Invoked)
					}
				}
			})
		})
	}
}

// However many nodes write, each of the others hears only from the two hubs.
func TestAnnouncementsGoThroughTwoHubs(t *testing.T) {
	s := calm(12)
	s.splitKeys = keySpace[1:]
	play(t, s, func(c *cluster) {
		a, _ := c.writers()
		c.driver.Sleep(6 * time.Second) // until the relays of the start are given up
		c.mustPut(a, "a")
		tellers := map[string]bool{}
		c.ambush = func(from, _ string, message any) {
			if req, _ := message.(*pb.Request); req.GetAnnounce() != nil && !req.GetAnnounce().Onward {
				tellers[from] = true
			}
		}
		for _, key := range keySpace {
			c.mustPut(a, key)
		}
		if len(tellers) != 2 {
			c.fail("scenario", "these told every node: %v", tellers)
		}
	})
}
