package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// requireOrderAcross fails unless a side without timekeepers takes no write, and stamps above the other side's once it is back.
func (c *cluster) requireOrderAcross(first, second *actor, key, cutOffKey string, mend func()) {
	earlier := c.mustPut(first, key)
	if second.put("", cutOffKey).Err == nil {
		c.fail("stamps reversed", "a side without timekeepers acknowledges a write")
	}
	mend()
	c.eventually("a write once the sides have met", func() error {
		later := second.put("", cutOffKey)
		if later.Err == nil && later.At <= earlier.At {
			c.fail("stamps reversed", "the second write is stamped %d µs before the first", earlier.At-later.At)
		}
		return later.Err
	})
}

// The two would stamp their writes a day early.
func TestStepBesideTwoSilentNodesReversesNothing(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		first, second := k.writers()
		mend := k.separate(k.deaf, k.others(k.slow, k.at(k.deaf[1])))
		k.driver.Sleep(2 * time.Second)
		k.mislead()
		k.stepEach(k.machines, day)
		if resp := k.admin.ask(k.fast, &pb.Request{Op: &pb.Request_StepClock{StepClock: &pb.StepClock{By: day.Microseconds()}}}); resp.Error != nil {
			k.fail("scenario", "the step is answered with %v", resp)
		}
		k.requireOrderAcross(first, second, k.fastKey, k.slowKey, mend)
	})
}

// Only the meta leader's side could follow the wall clocks.
func TestSlewAwayFromASilentPairReversesNothing(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(0, 0)
		first, second := k.writers()
		mend := k.separate(k.deaf, k.others(k.slow, k.at(k.deaf[1])))
		k.driver.Sleep(3 * time.Second)
		defer k.stepWalls(k.machines, 3*time.Second)()
		k.driver.Sleep(15 * time.Second)
		k.requireOrderAcross(first, second, k.fastKey, k.slowKey, mend)
	})
}

// The two die while time is being slewed back, and the meta leader lives.
func TestSlewingGoesOnBesideASilentPair(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.setDrift(0, 0)
		defer k.stepWalls(k.machines, -3*time.Second)()
		k.driver.Sleep(8 * time.Second)
		meta := k.admin.ask(k.fast, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta
		pair := slices.DeleteFunc(k.replicasOf(k.slowKey), func(m *machine) bool { return m.id == meta.Leader })[:2]
		defer k.onAll(pair, k.powerOff)()
		k.driver.Sleep(70 * time.Second)
		lead := func() time.Duration {
			now := k.admin.ask(k.at(k.others(pair...)[0]), &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{}}}).GetClockReading().GetPhysical()
			return time.Duration(now-k.dateNow()) * time.Microsecond
		}
		if off := lead() + 3*time.Second; off.Abs() > stampError {
			k.fail("wrong time", "cluster time is %v from the wall clocks", off)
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
// just as that is cut off too. That side then has a lead.
func TestSlewBackFromSeveralSilentNodesReversesNothing(t *testing.T) {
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
		mend := c.separate(c.others(c.except(side)...), c.others(side...))
		rejoin()
		c.driver.Sleep(5 * time.Second)
		c.requireOrderAcross(second, first, keySpace[1], keySpace[0], mend)
		c.mustPut(second, keySpace[1])
	})
}
