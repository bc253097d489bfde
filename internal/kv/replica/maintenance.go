package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// maintenance is a replica's progress with settling and collection. Neither changes an answer, so each
// replica does them in its own time, and starts again after a restart.
type maintenance struct {
	// epoch changes when the replica's data is split or replaced, which voids a step under way.
	epoch uint64

	marker     *pb.Marker
	settleFrom []byte

	upTo        int64
	collectFrom []byte
}

// NeedsMaintenance reports whether the replica has markers to settle or history to collect.
func (r *Replica) NeedsMaintenance() bool {
	return !r.stopped && (len(r.markers) > 0 || r.applied.Collected < r.applied.Threshold)
}

// Markers returns the number of unsettled markers.
func (r *Replica) Markers() int { return len(r.markers) }

func (r *Replica) checkMaintenance() {
	if r.NeedsMaintenance() {
		r.env.Host.QueueMaintenance(r)
	}
}

// MaintenanceStep is one bounded step of settling or collection. A replica may have one at a time.
type MaintenanceStep struct {
	r      *Replica
	at     maintenance
	since  int64
	reader *mvcc.Reader
	edits  *mvcc.Edits
	resume []byte
}

// BeginMaintenance plans the next step of a replica that needs it. Markers come first: until one is settled,
// the history that it points into cannot be collected.
func (r *Replica) BeginMaintenance() (*MaintenanceStep, error) {
	t := &r.maintenance
	var oldest *pb.Marker
	if len(r.markers) > 0 {
		oldest = r.markers[0]
	} else if t.collectFrom == nil {
		t.upTo = r.applied.Threshold
	}
	if t.marker != oldest {
		t.marker, t.settleFrom = oldest, nil
	}
	reader, err := r.Reader()
	return &MaintenanceStep{r: r, at: *t, since: r.applied.Collected, reader: reader}, err
}

// Run works out the step's edits, outside the loop.
func (c *MaintenanceStep) Run(budget int) (err error) {
	defer c.reader.Close()
	if c.at.marker != nil {
		c.edits, c.resume, err = c.reader.Settle(c.at.settleFrom, budget)
	} else {
		c.edits, c.resume, err = c.reader.Collect(c.at.collectFrom, c.since, c.at.upTo, budget)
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
	b.Apply(c.edits)
	r.applied.Bytes += c.edits.Added
	r.applied.Bytes -= min(r.applied.Bytes, c.edits.Freed)
	r.env.Collected += c.edits.Freed
	if c.at.marker != nil {
		if t.settleFrom = c.resume; c.resume == nil {
			r.dropMarker(b, c.at.marker)
		}
	} else if t.collectFrom = c.resume; c.resume == nil {
		r.applied.Collected = c.at.upTo
	}
	r.saveApplied(b)
}
