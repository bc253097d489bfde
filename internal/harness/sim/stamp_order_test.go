package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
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
	t.Parallel()
	for _, nodes := range []int{4, 5, 6, 12, 36} {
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

// partButForRounds cuts the deaf off from all but the replies to their own rounds, so that both sides can write
// and only those replies tell the deaf the time. Where the others need the deaf as keepers, their offers pass too.
func (k *skew) partButForRounds(offersToo bool) (mend func()) {
	return k.loseWhile(func(from, to string, message any) bool {
		m, toDeaf := roundOf(message), slices.Contains(k.deaf, to)
		unasked := m.GetKind() == pb.RoundMessage_OFFER || m.GetKind() == pb.RoundMessage_ASK
		return k.at(from) != nil && k.at(to) != nil && slices.Contains(k.deaf, from) != toDeaf && (m == nil || toDeaf && unasked && !offersToo)
	})
}

// One side's clock is dragged ahead long after the two have lost touch.
func TestLaterWriteIsStampedLaterAcrossAPartition(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		first, second := k.writers()
		defer k.partButForRounds(false)()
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
	t.Parallel()
	for name, lift := range map[string]liftOf{"a node rejoins": rejoinWithAFastClock, "a node restarts": restartWithAFastWallClock} {
		for _, nodes := range []int{5, 7, 12} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				playSkewedOn(t, nodes, func(k *skew) {
					pair := k.pair()
					needed := slices.DeleteFunc(k.replicasOf(k.fastKey), func(m *machine) bool { return slices.Contains(pair, m) })[:2]
					leap := lift(k, k.at(k.others(slices.Concat(pair, needed)...)[0]))
					first, second := k.writers()
					defer k.partButForRounds(true)()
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
		defer k.onAll(k.pair(), k.powerOff)()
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
		pair := k.pair()
		k.delay = func(message any) time.Duration { // as if it lay in the socket of a stalled process
			if p, _ := message.(*pb.Packet); p.GetRound() != nil && (p.To == pair[0].id || p.To == pair[1].id) {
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

// wakeToAWrite pauses machines with their clocks for less than a lease. Meanwhile a write is acknowledged elsewhere. As they wake,
// the first of them gets a write of its own before any news.
func (k *skew) wakeToAWrite(paused ...*machine) {
	first, second := k.writers()
	var addresses []string
	for _, m := range paused {
		addresses = append(addresses, m.address)
	}
	thaw, mend := k.onAll(paused, k.freezeMachine), k.separate(addresses, k.others(paused...))
	k.driver.Sleep(100 * time.Millisecond)
	k.mustPut(first, k.fastKey)
	thaw()
	k.driver.After(20*time.Millisecond, mend)
	k.mustPut(second, k.slowKey)
}

func TestPausedLeaderStampsAboveWhatItMissed(t *testing.T) {
	playSkewed(t, func(k *skew) { k.wakeToAWrite(k.slow) })
}

// Among three nodes it is the echo that brings the time.
func TestPausedLeaderOfThreeStampsAboveWhatItMissed(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(time.Second)
		k := &skew{cluster: c, slowKey: "a", fastKey: c.ledElsewhere("a", "f", "k")}
		k.wakeToAWrite(c.replicasOf("a")[0])
	})
}

// Two of a range's three machines wake together, and nothing that they can see says that time has passed.
func TestPausedMajorityStampsAboveWhatItMissed(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 6, 36} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playSkewedOn(t, nodes, func(k *skew) { k.wakeToAWrite(k.pair()...) })
		})
	}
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

// To the faster side this looks just like two dead nodes beside sound clocks. The pair's first news is its own round.
func TestSlowPairStampsAboveWhatItMissed(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(-24_000, 24_000)
		first, second := k.writers()
		mend := k.separate(k.deaf, k.others(k.pair()...))
		k.driver.Sleep(15 * time.Second)
		k.mustPut(first, k.fastKey)
		k.requireNoKeepers("the pair's write", &second.put("", k.slowKey).Call)
		k.mustPut(first, k.fastKey)
		defer k.partButForRounds(false)()
		mend()
		k.mustPut(second, k.slowKey)
		k.mustPut(first, k.fastKey)
		k.mustPut(second, k.slowKey)
	})
}

func TestCheckOfStampsExcusesNothing(t *testing.T) {
	t.Parallel()
	type adder func(c *cluster, call check.Call, at int64)
	kinds := map[string]adder{
		"a write": func(c *cluster, call check.Call, at int64) {
			c.record.Txns = append(c.record.Txns, &check.Txn{Call: call, Logged: []int64{at}})
		},
		"a rewind": func(c *cluster, call check.Call, at int64) {
			r := &check.Rewind{Call: call}
			r.At, c.record.Rewinds = at, append(c.record.Rewinds, r)
		},
		"a freeze": func(c *cluster, call check.Call, at int64) {
			c.record.Freezes = append(c.record.Freezes, &check.Freeze{Call: call, At: at})
		},
		"now": func(c *cluster, call check.Call, at int64) {
			c.nows = append(c.nows, &check.Instant{Call: call, At: at})
		},
	}
	for first, addFirst := range kinds {
		for second, addSecond := range kinds {
			for at, passes := range map[int64]bool{99: false, 100: second == "now", 101: true} {
				c := new(cluster)
				addFirst(c, check.Call{Invoked: 1, Returned: 2, Outcome: check.OK}, 100)
				if addSecond(c, check.Call{Invoked: 3, Returned: 4}, at); (c.checkStampOrder() == nil) != passes {
					t.Errorf("%s at 100, and then %s at %d: %v", first, second, at, c.checkStampOrder())
				}
			}
		}
	}
}
