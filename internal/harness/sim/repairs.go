package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// repairAfterRepair is a mild storm in which rewinds come so fast that each lands on several others. It outlasts the
// retention, so the lowest of them are settled and collected meanwhile.
func (c *cluster) repairAfterRepair() {
	w := c.world
	pause := pick(w, 40*time.Millisecond, 150*time.Millisecond)
	stop := together(c.meanwhile(pause, (*actor).repair), c.meanwhile(3*pause, (*actor).repairAtTheEdge))
	c.storm(8*time.Second, pick(w, 2*time.Second, 8*time.Second))
	stop()
}

// repairAtTheEdge undoes the oldest rewind that the window still has, or rewinds to the window's edge or to a pin beyond it.
func (a *actor) repairAtTheEdge() {
	w, r := a.world, a.anyRewind()
	edge := a.witness.clock - a.record.Retention + w.Spread(time.Millisecond, 500*time.Millisecond).Microseconds()
	switch {
	case r.undoes != nil:
		for _, old := range a.committed {
			if old.Told > edge {
				r = undoOf(old)
				break
			}
		}
	case len(a.pins) > 0 && w.OneIn(2):
		p := pick(w, a.pins...)
		r.To, r.Until = p.At, 0
	default:
		r.To, r.Until = edge, 0
	}
	if r.undoes == nil && !r.Given() {
		r = rewindOf(r.Spans, r.To, "")
	}
	if a.rewind(r).Outcome == check.OK {
		a.account(r)
	}
}
