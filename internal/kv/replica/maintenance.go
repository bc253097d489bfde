package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// maintenance is a replica's progress with settling, rebuilding its index and collection. None changes an answer, so each
// replica does them in its own time, and starts again after a restart.
type maintenance struct {
	// epoch changes when the replica's data is split or replaced, which voids a step under way.
	epoch uint64

	marker     *pb.Marker
	settleFrom []byte
	// lackedRoom is the threshold under which a step last needed room that the disk did not have.
	lackedRoom int64

	rebuild *mvcc.Rebuild

	upTo        int64
	collectFrom []byte
}

// Settling says which markers may be settled, from most to fewest. Settling takes as much room as the data
// that a rewind brings back, and markers give right answers without it, so it can wait.
type Settling int

const (
	// SettleAll is for a disk with room.
	SettleAll Settling = iota
	// SettleOverdue allows a range's markers once the threshold has passed them all. They then keep
	// collection from giving back more than they take.
	SettleOverdue
	// SettleBegun allows only an overdue range that has begun, while the room of the one before comes back.
	SettleBegun
	// SettleNone is for a disk with no room to lend. Overdue markers then go only as far as they have nothing
	// to store, as when their keys have since been deleted.
	SettleNone
)

func (r *Replica) maySettle() bool {
	if len(r.markers) == 0 {
		return false
	}
	overdue := r.markers[len(r.markers)-1].At <= r.applied.Threshold
	switch r.env.Settling {
	case SettleAll:
		return true
	case SettleOverdue:
		return overdue
	case SettleBegun:
		return overdue && r.maintenance.marker != nil
	default:
		return overdue && r.maintenance.lackedRoom < r.applied.Threshold
	}
}

// collectUpTo returns how far history may be collected. A marker needs it from its To.
func (r *Replica) collectUpTo() int64 {
	upTo := r.applied.Threshold
	for _, m := range r.markers {
		upTo = min(upTo, m.To)
	}
	return upTo
}

// NeedsMaintenance reports whether the replica has markers that it may settle, a gap in its index, or history to collect.
func (r *Replica) NeedsMaintenance() bool {
	return !r.stopped && (r.maySettle() || r.mayRebuild() || r.applied.Collected < r.collectUpTo())
}

// Markers returns the number of unsettled markers.
func (r *Replica) Markers() int { return len(r.markers) }

func (r *Replica) checkMaintenance() {
	if r.NeedsMaintenance() {
		r.env.Host.QueueMaintenance(r)
	}
}

// MaintenanceStep is one bounded step of settling, rebuilding or collection. A replica may have one at a time.
type MaintenanceStep struct {
	r     *Replica
	at    maintenance
	since int64
	// threshold is the one that the step's reader has.
	threshold int64
	// rebuild is set if that is the step's work.
	rebuild *mvcc.Rebuild
	reader  *mvcc.Reader
	edits   *mvcc.Edits
	resume  []byte
}

// BeginMaintenance plans the next step of a replica that needs it. Markers come first if there is room: until one
// is settled, the history that it points into cannot be collected.
func (r *Replica) BeginMaintenance() (*MaintenanceStep, error) {
	t := &r.maintenance
	var oldest *pb.Marker
	var rebuild *mvcc.Rebuild
	if r.maySettle() {
		oldest = r.markers[0]
	} else if r.applied.Collected >= r.collectUpTo() {
		if t.rebuild == nil {
			t.rebuild = r.changes.NewRebuild()
		}
		rebuild = t.rebuild
	} else if t.collectFrom == nil {
		t.upTo = r.collectUpTo()
	}
	if t.marker != oldest {
		t.marker, t.settleFrom = oldest, nil
	}
	reader, err := r.Reader()
	return &MaintenanceStep{r: r, at: *t, since: r.applied.Collected, threshold: r.applied.Threshold, rebuild: rebuild, reader: reader}, err
}

// Run works out the step's edits, outside the loop.
func (c *MaintenanceStep) Run(budget int) (err error) {
	defer c.reader.Close()
	switch {
	case c.at.marker != nil:
		c.edits, c.resume, err = c.reader.Settle(c.at.settleFrom, budget)
	case c.rebuild != nil:
		c.edits, err = c.reader.Rebuild(c.rebuild, budget, c.r.env.ChunkBytes)
	default:
		if c.edits, c.resume, err = c.reader.Collect(c.at.collectFrom, c.since, c.at.upTo, budget); err == nil && c.resume == nil {
			err = c.reader.CollectIndex(c.edits, c.at.upTo)
		}
	}
	return err
}

// End applies the edits, unless the replica's data has been split or replaced meanwhile.
func (c *MaintenanceStep) End() {
	r, b := c.r, c.r.env.Batch
	t := &r.maintenance
	if t.epoch != c.at.epoch {
		return
	}
	if c.at.marker != nil && c.edits.Added > 0 && r.env.Settling == SettleNone {
		t.lackedRoom = c.threshold
		return
	}
	b.Apply(c.edits)
	r.applied.Bytes += c.edits.Added
	r.applied.Bytes -= min(r.applied.Bytes, c.edits.Freed)
	r.env.Collected += c.edits.Freed
	if c.at.marker != nil {
		r.env.Settled += c.edits.Added
		if t.settleFrom = c.resume; c.resume == nil {
			r.dropMarker(b, c.at.marker)
		}
	} else if c.rebuild != nil {
		if r.changes.Finish(b, c.rebuild) {
			t.rebuild = nil
		}
	} else if t.collectFrom = c.resume; c.resume == nil {
		r.applied.Collected = c.at.upTo
	}
	r.saveApplied(b)
}
