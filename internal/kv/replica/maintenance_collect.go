package replica

import "github.com/ebbkv/ebb/internal/storage/mvcc"

func (mt *Maintenance) mayCollect() bool { return mt.r.applied.Collected < mt.r.applied.Threshold }

// hasExpiredHistory reports whether the replica has history that a round of collection would have taken by now,
// but for a pin, or that is being collected.
func (mt *Maintenance) hasExpiredHistory() bool {
	first, w := mt.r.applied.FirstWrite, &mt.r.env.Window
	return len(mt.r.pinned) > 0 || mt.mayCollect() || first != 0 && first < w.Policy.GetHorizon()-w.CollectEvery().Microseconds()
}

// collectAgain has collection look again at the keys written after a time, since something has let go of their history.
func (mt *Maintenance) collectAgain(after int64) {
	mt.r.applied.Collected = min(mt.r.applied.Collected, after)
	mt.reached = min(mt.reached, after)
}

// collectTask removes the history that has left the window.
type collectTask struct{}

func (collectTask) due(r *Replica) bool { return r.Maintenance.mayCollect() }

func (step collectTask) begin(r *Replica) taskStep {
	if t := &r.Maintenance; t.collectFrom == nil {
		t.since, t.upTo, t.reached = r.applied.Collected, r.applied.Threshold, r.applied.Threshold
	}
	return step
}

func (collectTask) run(c *MaintenanceStep, budget int) error {
	err := c.stride(c.at.collectFrom, budget, func(from []byte, budget int) (*mvcc.Edits, []byte, error) {
		return c.reader.Collect(from, c.at.since, c.at.upTo, budget)
	})
	if err != nil || c.resume != nil {
		return err
	}
	return c.reader.CollectChangeIndex(c.edits, c.at.upTo)
}

func (collectTask) end(c *MaintenanceStep) {
	r, t := c.r, &c.r.Maintenance
	c.applyEdits()
	if t.collectFrom = c.resume; c.resume == nil {
		r.applied.Collected = t.reached
		r.Changes.Dropped(c.at.upTo)
	}
	r.saveApplied(r.env.Batch)
}
