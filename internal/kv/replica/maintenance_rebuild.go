package replica

// rebuildTask fills a gap in the index of changes from the stored versions.
type rebuildTask struct{}

// LacksIndex reports whether the replica has a gap in its index to fill. Until then, repairs may have to scan it.
func (r *Replica) LacksIndex() bool { return r.mayRebuild() }

func (rebuildTask) due(r *Replica) bool { return r.mayRebuild() }

func (step rebuildTask) begin(r *Replica) taskStep {
	if r.maintenance.rebuild == nil {
		r.maintenance.rebuild = r.changes.NewRebuild()
	}
	return step
}

func (rebuildTask) run(c *MaintenanceStep, budget int) (err error) {
	c.edits, err = c.reader.Rebuild(c.at.rebuild, budget, c.r.env.ChunkBytes)
	return err
}

func (rebuildTask) end(c *MaintenanceStep) {
	r := c.r
	c.applyEdits()
	if r.changes.Finish(r.env.Batch, c.at.rebuild) {
		r.maintenance.rebuild = nil
	}
	r.saveApplied(r.env.Batch)
}
