package sim

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/disk"
)

// What a hypervisor does to a machine behind its kernel's back.

func init() {
	faults = append(faults, []fault{
		{5, "pause with frozen clocks", (*cluster).freezeAndAsk},
		{1, "pause of several with frozen clocks", func(c *cluster, _ *machine) func() {
			running := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.incarnation == nil })
			return c.onAll(some(c.world, running, 2+c.world.Rand.IntN(len(c.machines))), c.freezeMachine)
		}},
		{2, "pause of a busy leader with the timekeepers", (*cluster).freezeWithKeepers},
		{2, "revert with memory", (*cluster).revertLater},
	}...)
}

// freezeMachine pauses a machine with its clocks. Its wall clock is put right soon after it resumes.
func (c *cluster) freezeMachine(m *machine) (undo func()) {
	if m.incarnation == nil {
		return nil
	}
	p, began := m.incarnation.process, c.world.Now()
	p.Freeze()
	c.freezes++
	return func() {
		p.Resume()
		c.setWallClockSoon(m, began)
	}
}

// freezeAndAsk is freezeMachine, and asks the machine for every key as it wakes. Half the time the other nodes
// have given up their connections, so that the questions come before any news.
func (c *cluster) freezeAndAsk(m *machine) (undo func()) {
	thaw, reconnect := c.freezeMachine(m), func() {}
	if thaw == nil {
		return nil
	}
	if c.world.OneIn(2) {
		reconnect = c.isolate(m)
	}
	return func() {
		thaw()
		c.driver.After(c.world.Spread(time.Millisecond, 300*time.Millisecond), reconnect)
		sched.Parallel(c.driver, len(keySpace), len(keySpace), func(i int) { c.admin.probe(m, keySpace[i], 0) })
	}
}

// freezeWithKeepers reads from a machine at every beat, and then pauses it with some of the timekeepers.
// They wake cut off from the rest, so that no clock in reach shows the pause.
func (c *cluster) freezeWithKeepers(m *machine) (undo func()) {
	if m.incarnation == nil || len(c.machines) <= 3 {
		return nil
	}
	paused, asking := []*machine{m}, sched.NewGroup(c.driver)
	askForAll := func() {
		for _, key := range keySpace {
			asking.Go(func() { c.admin.probe(m, key, 0) })
		}
	}
	m.incarnation.loop.stretches = ^uint64(0)
	for range 8 {
		askForAll()
		c.driver.Sleep(10 * time.Millisecond)
	}
	for _, keeper := range c.keepers {
		if keeper != m && len(paused) <= 4 && !c.world.OneIn(4) {
			paused = append(paused, keeper)
		}
	}
	outside := slices.DeleteFunc(slices.Clone(c.machines), func(other *machine) bool { return slices.Contains(paused, other) })
	reconnect := c.separate(c.others(paused...), c.others(outside...))
	thaw := c.onAll(slices.DeleteFunc(paused, func(p *machine) bool { return p.incarnation == nil }), c.freezeMachine)
	return func() {
		thaw()
		askForAll()
		c.during(reconnect, c.world.Spread(time.Millisecond, 300*time.Millisecond))
		asking.Wait()
	}
}

// setWallClockSoon is the time service of a machine whose clocks have stood still since began.
func (c *cluster) setWallClockSoon(m *machine, began time.Duration) {
	c.behind += c.world.Now() - began
	c.driver.After(c.world.Spread(time.Millisecond, 2*time.Second), func() { m.clock.Missed = 0 })
}

// snapshot is a machine as it was, with its memory. A running process cannot be copied, so the original is
// set aside, frozen, and the machine goes on by restarting from a copy of its disk. The revert then takes back
// a restart too. What this cannot show is one process sending two different futures under one boot id.
type snapshot struct {
	incarnation *incarnation
	disk        *disk.Disk
	address     string
	taken       time.Duration
}

func (c *cluster) takeSnapshot(m *machine) snapshot {
	c.logf("sim", "a snapshot is taken of %s", m.address)
	s := snapshot{m.incarnation, m.disk, m.address, c.world.Now()}
	s.incarnation.process.Freeze()
	s.incarnation.endpoint.Close()
	c.forgot, c.restored = true, m
	m.incarnation, m.disk = nil, m.disk.AfterPowerLoss(c.world.Rand)
	c.start(m)
	return s
}

// revert takes a machine back to a snapshot. With newGeneration, the hypervisor lets it know.
func (c *cluster) revert(m *machine, s snapshot, newGeneration bool) {
	if m.address != s.address { // the old process would listen at another's address
		c.end(&machine{incarnation: s.incarnation, address: s.address}, nil)
		m.clock.Missed = 0
		return
	}
	c.crash(m)
	c.logf("sim", "%s is reverted; new generation: %v", m.address, newGeneration)
	m.incarnation, m.disk = s.incarnation, s.disk
	if c.counts["reverts"]++; newGeneration {
		s.incarnation.node.Reverted("a new generation")
	} else {
		c.counts["reverts that only neighbours can show"]++
	}
	s.incarnation.endpoint.Reopen()
	s.incarnation.process.Resume()
	c.setWallClockSoon(m, s.taken)
}

// revertLater takes a snapshot, and lets the machine do more work. Its undo reverts the machine.
// The generation id always changes unless every neighbour's clock has run on, in a process that the snapshot knows.
func (c *cluster) revertLater(m *machine) (undo func()) {
	if l := m.incarnation; c.forgot || m.id == 0 || l == nil || l.node == nil || l.stopping || l.process.Paused() || l.disk.Failing.Load() {
		return nil
	}
	incarnations := func() (others []*incarnation) {
		for _, other := range c.machines {
			if other != m {
				others = append(others, other.incarnation)
			}
		}
		return others
	}
	before, freezes, acquainted := incarnations(), c.freezes, c.acquainted(m)
	s := c.takeSnapshot(m)
	c.driver.Sleep(c.world.Between(2500*time.Millisecond, 4*time.Second))
	return func() {
		witnessed := acquainted && freezes == c.freezes && slices.Equal(before, incarnations())
		c.revert(m, s, !witnessed || c.world.OneIn(4) || c.announcesReverts)
	}
}

// acquainted reports whether every other machine's process has just been promising this one's, and none is paused.
func (c *cluster) acquainted(m *machine) bool {
	return !slices.ContainsFunc(c.machines, func(other *machine) bool {
		return other != m && (other.incarnation == nil || other.incarnation.process.Paused() || c.world.Now()-c.promised[[2]*incarnation{m.incarnation, other.incarnation}] > time.Second/4)
	})
}
