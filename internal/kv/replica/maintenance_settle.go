package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Settling says which markers may be settled, from most to fewest. Settling takes as much room as the data
// that a rewind brings back, and markers give right answers without it, so it can wait.
type Settling int

const (
	// SettleAll is for a disk with room.
	SettleAll Settling = iota
	// SettleNeeded keeps the rest of a disk for traffic. It allows what SettleOverdue does, and ranges with a long chain.
	SettleNeeded
	// SettleOverdue allows a range's markers once the threshold has passed them all. They then keep
	// collection from giving back more than they take. It also allows those that could hold up another rewind.
	SettleOverdue
	// SettleBegun allows only an overdue range that has begun, while the room of the one before comes back.
	SettleBegun
	// SettleNone is for a disk with no room to lend. Overdue markers then go only as far as they have nothing
	// to store, as when their keys have since been deleted.
	SettleNone
)

// LongChain is the number of markers at which reads slow enough that settling cannot wait.
const LongChain = 4

// short reports whether the disk is down to its reserves.
func (s Settling) short() bool { return s >= SettleOverdue }

func (mt *Maintenance) maySettle() bool {
	if len(mt.r.markers) == 0 {
		return false
	}
	// A rewind that the markers hold up has a pin, which may keep the threshold from ever passing them.
	overdue := mt.r.markers[len(mt.r.markers)-1].At <= mt.r.applied.Threshold || len(mt.r.markers) >= maxStacked
	switch mt.r.env.Settling {
	case SettleAll:
		return true
	case SettleNeeded:
		return overdue || len(mt.r.markers) >= LongChain
	case SettleOverdue:
		return overdue
	case SettleBegun:
		return overdue && mt.marker != nil
	default:
		return overdue && mt.lackedRoom < mt.r.applied.Threshold
	}
}

// nextToSettle returns the index of a marker. A disk that is short first stores the versions of the later ones that are overdue,
// from the newest down. Otherwise they would hold all that lies beneath them, and settling could take room and give none back.
func (mt *Maintenance) nextToSettle() int {
	if s := mt.r.env.Settling; s.short() && s != SettleNone {
		for i := len(mt.r.markers) - 1; i > 0; i-- {
			if m := mt.r.markers[i]; m.At <= mt.r.applied.Threshold && !slices.Contains(mt.settledAhead, m) {
				return i
			}
		}
	}
	return 0
}

// Markers returns the number of unsettled markers and fixes.
func (r *Replica) Markers() int { return len(r.markers) + r.fixes.committed() }

// settleTask replaces a rewind's marker with the versions that it stands for.
type settleTask struct{}

// Markers come first if there is room, since they slow reads. Otherwise collection does, which makes some.
func (settleTask) due(r *Replica) bool {
	return r.Maintenance.maySettle() && (!r.env.Settling.short() || !r.Maintenance.mayCollect())
}

func (settleTask) begin(r *Replica) taskStep {
	step, t := settleStep{ahead: r.Maintenance.nextToSettle(), threshold: r.applied.Threshold}, &r.Maintenance
	if t.marker != r.markers[step.ahead] {
		t.marker, t.settleFrom = r.markers[step.ahead], nil
		t.settlePass = r.Changes.BeginSettling(t.marker)
	}
	return step
}

type settleStep struct {
	// ahead is the index of the marker, if that is not the oldest.
	ahead int
	// threshold is the one that the step's reader has.
	threshold int64
}

func (s settleStep) run(c *MaintenanceStep, budget int) error {
	if s.ahead == 0 {
		c.reader.Continue(c.at.settlePass)
		return c.stride(c.at.settleFrom, budget, c.reader.Settle)
	}
	return c.stride(c.at.settleFrom, budget, func(from []byte, budget int) (*mvcc.Edits, []byte, error) {
		return c.reader.SettleAhead(s.ahead, from, budget)
	})
}

func (s settleStep) end(c *MaintenanceStep) {
	r, t := c.r, &c.r.Maintenance
	if c.edits.Added > 0 && r.env.Settling == SettleNone {
		if t.settleFrom, t.lackedRoom = c.from, s.threshold; t.stored { // what those versions hide makes room for the next
			t.stored = false
			r.Maintenance.collectAgain(c.at.marker.To)
		}
		return
	}
	c.applyEdits()
	if t.settleFrom = c.resume; c.resume == nil {
		if s.ahead > 0 {
			t.settledAhead = append(t.settledAhead, c.at.marker)
		} else {
			r.dropMarker(r.env.Batch, c.at.marker)
			t.settledAhead = slices.DeleteFunc(t.settledAhead, func(m *pb.Marker) bool { return m == c.at.marker })
		}
		if r.Maintenance.collectAgain(c.at.marker.To); len(r.markers) == 0 {
			t.marker, t.settlePass = nil, nil
		}
	}
	r.saveApplied(r.env.Batch)
}
