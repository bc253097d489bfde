package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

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

// Only the meta leader's side could follow the wall clocks.
func TestTimeIsNotSlewedAwayFromASilentPair(t *testing.T) {
	t.Skip("awaiting dated epochs")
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
	t.Skip("awaiting dated epochs")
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

// reversal returns an error if the second of two writes was not stamped later.
func reversal(a, b *check.Txn) error {
	if b.At <= a.At {
		return fmt.Errorf("the second write is stamped %d µs before the first", a.At-b.At)
	}
	return nil
}
