package replica

// rebuildTask fills a gap in the index of changes from the stored versions.
type rebuildTask struct{}

// LacksChangeIndex reports whether the replica has a gap in its index to fill. Until then, repairs may have to scan it.
func (mt *Maintenance) LacksChangeIndex() bool { return mt.r.Changes.mayRebuild() }

func (rebuildTask) due(r *Replica) bool { return r.Changes.mayRebuild() }

func (step rebuildTask) begin(r *Replica) taskStep {
	if r.Maintenance.rebuild == nil {
		r.Maintenance.rebuild = r.Changes.NewRebuild()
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
	if r.Changes.Finish(r.env.Batch, c.at.rebuild) {
		r.Maintenance.rebuild = nil
	}
	r.saveApplied(r.env.Batch)
}
