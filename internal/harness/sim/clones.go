package sim

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/cluster/node"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

// A machine's disk is cloned, and the clone is booted under the same address while the original runs on.

func init() {
	faults = append(faults, fault{4, "clone at the same address", (*cluster).cloneAtRandom})
}

// clone boots a copy of a running machine's disk. From then on the machine is the clone, and the original is set beside it.
func (c *cluster) clone(m *machine, sharing *simnet.Sharing) {
	c.logf("sim", "%s is cloned", m.address)
	m.original, m.incarnation, m.disk = m.incarnation, nil, m.disk.AfterPowerLoss(c.world.Rand)
	m.original.endpoint.Share(sharing)
	c.forgot, c.restored = true, m
	c.start(m)
	m.original.cloned, m.incarnation.cloned = true, true
}

func (c *cluster) endOriginal(m *machine) {
	if l := m.original; l != nil {
		m.original = nil
		c.end(&machine{incarnation: l, address: m.address}, nil)
	}
}

// endClone leaves the machine to the original, if that still runs.
func (c *cluster) endClone(m *machine) {
	if l := m.original; l != nil {
		c.logf("sim", "the clone of %s is thrown away", m.address)
		m.original = nil
		c.end(m, l.disk)
		m.incarnation = l
		l.endpoint.Unshare()
	}
}

// stopsAsSuperseded ends a process that has found a later copy of itself running, and reports whether that is the error.
func (c *cluster) stopsAsSuperseded(m *machine, l *incarnation, err error) bool {
	if !l.cloned || !errors.Is(err, node.ErrSuperseded) {
		return false
	}
	c.counts["copies stopped as superseded"]++
	c.driver.Go(func() {
		switch {
		case m.original == l:
			c.endOriginal(m)
		case m.incarnation != l:
		case m.original != nil:
			c.endClone(m)
		default: // the other has been thrown away since
			c.powerOff(m)()
		}
	})
	return true
}

// cloneAtRandom lets each sender reach either copy, and draws again from time to time. Its undo throws one away.
func (c *cluster) cloneAtRandom(m *machine) (undo func()) {
	w := c.world
	if l := m.incarnation; c.forgot || m.id == 0 || l == nil || l.node == nil || l.stopping || l.disk.Failing.Load() {
		return nil
	}
	reaches := map[string]bool{}
	c.clone(m, &simnet.Sharing{Apart: w.OneIn(2), Reaches: func(from string) bool {
		if _, drawn := reaches[from]; !drawn {
			reaches[from] = w.OneIn(2)
		}
		return reaches[from]
	}})
	c.driver.Sleep(2 * time.Second) // the clone waits out its clock bound
	for end := w.Now() + w.Between(time.Second, 4*time.Second); w.Now() < end; {
		clear(reaches)
		for _, other := range c.others(m) { // the clone is admitted only if all reach it for a while
			reaches[other] = !w.OneIn(3) && w.OneIn(2)
		}
		c.driver.Sleep(w.Spread(100*time.Millisecond, 2*time.Second))
	}
	return func() { pick(w, c.endOriginal, c.endClone)(m) }
}
