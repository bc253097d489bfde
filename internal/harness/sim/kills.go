package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// A process is killed, and its machine runs on.

func init() {
	faults = append(faults, []fault{
		{4, "kill", (*cluster).kill},
		{3, "kills beside a dead node", (*cluster).killBesideTheDead},
		{2, "old disk beside a run record", (*cluster).rollBackWithoutRebootLater},
		{2, "run record left behind", (*cluster).runElsewhereForAWhile},
	}...)
}

// remains is what a machine's memory has of its last process.
type remains struct {
	record *runrecord.Memory
	// process has the monotonic clock.
	process *world.Process
}

// takeRemains returns the run record for a new process of the machine.
func (m *machine) takeRemains(p *world.Process) *runrecord.Memory {
	left := m.remains
	if m.remains = nil; left == nil {
		return new(runrecord.Memory)
	}
	p.Succeed(left.process)
	return left.record
}

func copyOf(original *runrecord.Memory) *runrecord.Memory {
	record := new(runrecord.Memory)
	from, to := original.Counters(), record.Counters()
	to.Incarnation.Store(from.Incarnation.Load())
	to.Synced.Store(from.Synced.Load())
	to.Turn.Store(from.Turn.Load())
	to.Epoch.Store(from.Epoch.Load())
	for _, part := range []runrecord.Part{runrecord.Clocks, runrecord.Replicas} {
		_ = record.Save(part, original.Load(part)) // which cannot fail
	}
	return record
}

// kill returns nil unless the machine was running.
func (c *cluster) kill(m *machine) (start func()) {
	l := m.incarnation
	if l == nil {
		return nil
	}
	record := copyOf(l.record) // since a simulated process goes on to close itself
	c.logf("sim", "the process of %s is killed", m.address)
	c.end(m, m.disk.AfterPowerLoss(c.world.Rand))
	m.remains = &remains{record, l.process}
	return func() { c.start(m) }
}

func (c *cluster) killBesideTheDead(dead *machine) (undo func()) {
	w, undo := c.world, c.powerOff(dead)
	for range 1 + w.Rand.IntN(2) {
		c.driver.Sleep(w.Spread(time.Millisecond, time.Second))
		if start := c.kill(pick(w, c.machines...)); start != nil {
			c.driver.Sleep(w.Spread(time.Millisecond, 500*time.Millisecond))
			start()
			c.driver.Sleep(w.Between(2*time.Second, 5*time.Second))
		}
	}
	return undo
}

// rollBackWithoutRebootLater is rollBackLater, but the old disk finds the run record of the latest.
func (c *cluster) rollBackWithoutRebootLater(m *machine) (undo func()) {
	if c.forgot {
		return nil
	}
	c.forgot = true
	old := m.disk.Synced()
	return func() {
		c.kill(m)
		left := m.remains
		start := c.replaceDisk(m, old)
		m.remains = left
		start()
	}
}

// runElsewhereForAWhile kills a process, and starts a copy of its disk as if on another machine. Its undo
// goes back to the first machine, whose disk and run record still fit each other.
func (c *cluster) runElsewhereForAWhile(m *machine) (undo func()) {
	if c.forgot || c.kill(m) == nil {
		return nil
	}
	old, left := m.disk.Synced(), m.remains
	c.forgot, m.remains = true, nil
	c.start(m)
	c.driver.Sleep(c.world.Between(2*time.Second, 4*time.Second))
	return func() {
		start := c.replaceDisk(m, old)
		m.remains = left
		start()
	}
}
