package replica

import (
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// maintenance is a replica's progress with settling, collection, rebuilding its index and finding dead spans. None changes an answer, so each
// replica does them in its own time, and starts again after a restart.
type maintenance struct {
	// epoch changes when the replica's data is split or replaced, which voids a step under way.
	epoch uint64

	marker     *pb.Marker
	settleFrom []byte
	// settledAhead are the markers whose versions have been stored before their turn.
	settledAhead []*pb.Marker
	// lackedRoom is the threshold under which a step last needed room that the disk did not have.
	lackedRoom int64
	// stored says that versions have been settled since collection last looked beneath the marker.
	stored bool

	rebuild  *mvcc.Rebuild
	surveyor mvcc.Surveyor

	// A pass of collection takes the keys written in (since, upTo]. Once it has ended, Applied.Collected will be reached.
	since, upTo, reached int64
	collectFrom          []byte
}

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

func (r *Replica) maySettle() bool {
	if len(r.markers) == 0 {
		return false
	}
	// A rewind that the markers hold up has a pin, which may keep the threshold from ever passing them.
	overdue := r.markers[len(r.markers)-1].At <= r.applied.Threshold || len(r.markers) >= maxStacked
	switch r.env.Settling {
	case SettleAll:
		return true
	case SettleNeeded:
		return overdue || len(r.markers) >= LongChain
	case SettleOverdue:
		return overdue
	case SettleBegun:
		return overdue && r.maintenance.marker != nil
	default:
		return overdue && r.maintenance.lackedRoom < r.applied.Threshold
	}
}

// nextToSettle returns the index of a marker. A disk that is short first stores the versions of the later ones that are overdue,
// from the newest down. Otherwise they would hold all that lies beneath them, and settling could take room and give none back.
func (r *Replica) nextToSettle() int {
	if s := r.env.Settling; s.short() && s != SettleNone {
		for i := len(r.markers) - 1; i > 0; i-- {
			if m := r.markers[i]; m.At <= r.applied.Threshold && !slices.Contains(r.maintenance.settledAhead, m) {
				return i
			}
		}
	}
	return 0
}

func (r *Replica) mayCollect() bool { return r.applied.Collected < r.applied.Threshold }

// collectAgain has collection look again at the keys written after a time, since something has let go of their history.
func (r *Replica) collectAgain(after int64) {
	r.applied.Collected = min(r.applied.Collected, after)
	r.maintenance.reached = min(r.maintenance.reached, after)
}

func (r *Replica) maySurvey() bool { return r.applied.Unsurveyed }

// surveyDue waits for deletions that would take a sixteenth of a page's work. The first reader after a change of leader
// may have to step over that many.
func (r *Replica) surveyDue() bool {
	return r.indexed() && r.maintenance.surveyor.Due(max(r.env.PageLimits.Work/16, 1))
}

// noteDeletion has the dead spans found that a user's deletions leave.
func (r *Replica) noteDeletion(key []byte) {
	if r.maintenance.surveyor.Note(key); !r.applied.Unsurveyed && r.surveyDue() {
		r.applied.Unsurveyed = true
		r.checkMaintenance()
	}
}

// NeedsMaintenance reports whether the replica has markers that it may settle, history to collect, a gap in its index, or deletions to survey.
func (r *Replica) NeedsMaintenance() bool {
	return !r.stopped && (r.maySettle() || r.mayRebuild() || r.mayCollect() || r.maySurvey()) && !r.env.Dividing(r.desc.Id)
}

// Markers returns the number of unsettled markers.
func (r *Replica) Markers() int { return len(r.markers) }

func (r *Replica) checkMaintenance() {
	if r.NeedsMaintenance() {
		r.env.Host.QueueMaintenance(r)
	}
}

// MaintenanceStep is one bounded step of settling, collection, rebuilding or a survey. A node may have one at a time.
type MaintenanceStep struct {
	r  *Replica
	at maintenance
	// threshold is the one that the step's reader has.
	threshold int64
	// The step's work is to settle, or the survey or the rebuild if one is set, or else to collect.
	settles bool
	// ahead is the index of the marker, if that is not the oldest.
	ahead   int
	survey  *mvcc.Survey
	rebuild *mvcc.Rebuild
	reader  *mvcc.Reader
	// strides is how many budgets' worth of settling or collection the step may do.
	strides int

	// stored is what Run has committed itself, up to the place from. edits, which lead to resume, are left for End.
	stored       mvcc.Change
	edits        *mvcc.Edits
	from, resume []byte
}

// A busy loop takes milliseconds to begin a step, which is longer than a stride takes.
const stridesPerStep = 16

// BeginMaintenance plans the next step of a replica that needs it. Markers come first if there is room, since they slow
// reads. Otherwise collection does, which makes some.
func (r *Replica) BeginMaintenance() (step *MaintenanceStep, err error) {
	t := &r.maintenance
	step = &MaintenanceStep{r: r, threshold: r.applied.Threshold, strides: stridesPerStep}
	switch {
	case r.maySettle() && (!r.env.Settling.short() || !r.mayCollect()):
		if step.settles, step.ahead = true, r.nextToSettle(); t.marker != r.markers[step.ahead] {
			t.marker, t.settleFrom = r.markers[step.ahead], nil
		}
	case r.maySurvey():
		if !r.surveyDue() { // a crash or a split has lost the surveyor
			t.surveyor.Everything()
		}
		step.survey = new(t.surveyor.Begin())
	case !r.mayCollect():
		if t.rebuild == nil {
			t.rebuild = r.changes.NewRebuild()
		}
		step.rebuild = t.rebuild
	case t.collectFrom == nil:
		t.since, t.upTo, t.reached = r.applied.Collected, r.applied.Threshold, r.applied.Threshold
	}
	if r.env.Settling.short() { // the loop must see that there is room for each
		step.strides = 1
	}
	step.at = *t
	if step.reader, err = r.Reader(); err == nil {
		step.reader.ShareSpans(mvcc.SharedSpans)
		step.reader.StoreBackTo()
	}
	return step, err
}

// Run does the step's work, outside the loop.
func (c *MaintenanceStep) Run(budget int) (err error) {
	defer c.reader.Close()
	switch {
	case c.ahead > 0:
		err = c.stride(c.at.settleFrom, budget, func(from []byte, budget int) (*mvcc.Edits, []byte, error) {
			return c.reader.SettleAhead(c.ahead, from, budget)
		})
	case c.settles:
		err = c.stride(c.at.settleFrom, budget, c.reader.Settle)
	case c.survey != nil:
		err = c.reader.Survey(c.survey, budget)
	case c.rebuild != nil:
		c.edits, err = c.reader.Rebuild(c.rebuild, budget, c.r.env.ChunkBytes)
	default:
		collect := func(from []byte, budget int) (*mvcc.Edits, []byte, error) {
			return c.reader.Collect(from, c.at.since, c.at.upTo, budget)
		}
		if err = c.stride(c.at.collectFrom, budget, collect); err == nil && c.resume == nil {
			err = c.reader.CollectIndex(c.edits, c.at.upTo)
		}
	}
	return err
}

// stride goes on with a pass, and commits the edits of all but its last stride. A small budget, as the simulator has, gets few.
func (c *MaintenanceStep) stride(from []byte, budget int, pass func(from []byte, budget int) (*mvcc.Edits, []byte, error)) (err error) {
	for left := min(c.strides, 1+budget/stridesPerStep); ; left, from = left-1, c.resume {
		if c.edits, c.resume, err = pass(from, budget); err != nil || left == 1 || !c.edits.Standalone() {
			c.from = from
			return err
		}
		if err = c.reader.Store(c.edits); errors.Is(err, mvcc.ErrReplaced) {
			c.edits, c.from, c.resume = &mvcc.Edits{}, from, append([]byte{}, from...)
			return nil
		} else if err != nil {
			return err
		}
		c.stored.Add(c.edits.Change)
	}
}

// count notes what a step has changed.
func (r *Replica) count(c mvcc.Change) {
	r.applied.Bytes += c.Added
	r.applied.Bytes -= min(r.applied.Bytes, c.Freed)
	r.env.Settled, r.env.Collected = r.env.Settled+c.Added, r.env.Collected+c.Freed
	if c.Added > 0 { // the next step that finds no room will have this collected
		r.maintenance.stored, r.maintenance.lackedRoom = true, 0
	}
	r.maintenance.surveyor.Add(c.Deletions)
	r.applied.Unsurveyed = r.applied.Unsurveyed || r.surveyDue()
}

// End applies the edits, unless the replica's data has been split or replaced meanwhile.
func (c *MaintenanceStep) End() {
	r, b := c.r, c.r.env.Batch
	t := &r.maintenance
	if t.epoch != c.at.epoch {
		return
	}
	r.count(c.stored)
	if c.survey != nil {
		t.surveyor.End(*c.survey)
		r.applied.Unsurveyed = r.surveyDue()
		r.saveApplied(b)
		return
	}
	if c.settles && c.edits.Added > 0 && r.env.Settling == SettleNone {
		if t.settleFrom, t.lackedRoom = c.from, c.threshold; t.stored { // what those versions hide makes room for the next
			t.stored = false
			r.collectAgain(c.at.marker.To)
		}
		return
	}
	b.Apply(c.edits)
	r.count(c.edits.Change)
	if c.settles {
		if t.settleFrom = c.resume; c.resume == nil {
			if c.ahead > 0 {
				t.settledAhead = append(t.settledAhead, c.at.marker)
			} else {
				r.dropMarker(b, c.at.marker)
				t.settledAhead = slices.DeleteFunc(t.settledAhead, func(m *pb.Marker) bool { return m == c.at.marker })
			}
			if r.collectAgain(c.at.marker.To); len(r.markers) == 0 {
				t.marker = nil
			}
		}
	} else if c.rebuild != nil {
		if r.changes.Finish(b, c.rebuild) {
			t.rebuild = nil
		}
	} else if t.collectFrom = c.resume; c.resume == nil {
		r.applied.Collected = t.reached
	}
	r.saveApplied(b)
}
