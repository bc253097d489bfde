package replica

import (
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Maintenance is a replica's background work: settling, collection, rebuilding its index and finding dead spans. None changes an answer, so each
// replica does them in its own time, and starts again after a restart.
type Maintenance struct {
	r *Replica
	progress
}

// restart voids the step that is under way, as the replica's data is split or replaced.
func (mt *Maintenance) restart() { mt.progress = progress{epoch: mt.epoch + 1} }

type progress struct {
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

	settlePass *mvcc.SettlePass
	rebuild    *mvcc.Rebuild
	surveyor   mvcc.Surveyor

	// A pass of collection takes the keys written in (since, upTo]. Once it has ended, Applied.Collected will be reached.
	since, upTo, reached int64
	collectFrom          []byte
}

// task is one kind of a replica's background work. To add a kind, implement it in a file of its own and list it in tasks.
type task interface {
	// due reports whether the replica has such work, and may do it now.
	due(r *Replica) bool
	// begin plans one step, on the loop.
	begin(r *Replica) taskStep
}

// taskStep is a bounded piece of a task.
type taskStep interface {
	// run does the work with the step's reader, outside the loop. It must not touch the replica's state.
	run(c *MaintenanceStep, budget int) error
	// end applies the result, on the loop. It is skipped if the replica's data was split or replaced meanwhile.
	end(c *MaintenanceStep)
}

// tasks are in order of priority.
var tasks = []task{settleFixTask{}, settleTask{}, surveyTask{}, collectTask{}, rebuildTask{}}

// nextTask returns the index of the first task that is due, or -1.
func (mt *Maintenance) nextTask() int {
	return slices.IndexFunc(tasks, func(t task) bool { return t.due(mt.r) })
}

// Due reports whether the replica has background work that it may do now.
func (mt *Maintenance) Due() bool {
	return !mt.r.stopped && mt.nextTask() >= 0 && !mt.r.env.Dividing(mt.r.desc.Id)
}

func (mt *Maintenance) check() {
	if mt.Due() {
		mt.r.env.Host.QueueMaintenance(mt.r)
	}
}

// MaintenanceStep is one bounded step of a replica's background work. A node may have one at a time for any key.
type MaintenanceStep struct {
	r    *Replica
	work taskStep
	// at is the replica's progress when the step began.
	at     progress
	reader *mvcc.Reader
	// strides is how many budgets' worth of settling or collection the step may do.
	strides int

	// stored is what Run has committed itself, up to the place from. edits, which lead to resume, are left for End.
	stored       mvcc.Change
	edits        *mvcc.Edits
	from, resume []byte
}

// A busy loop takes milliseconds to begin a step, which is longer than a stride takes.
const stridesPerStep = 16

// Begin plans the next step of a replica that needs it.
func (mt *Maintenance) Begin() (step *MaintenanceStep, err error) {
	step = &MaintenanceStep{r: mt.r, work: tasks[mt.nextTask()].begin(mt.r), strides: stridesPerStep}
	if mt.r.env.Settling.short() { // the loop must see that there is room for each
		step.strides = 1
	}
	step.at = mt.progress
	if step.reader, err = mt.r.Reader(); err == nil {
		step.reader.ShareSpans(mvcc.SharedSpans)
		step.reader.StoreBackTo()
	}
	return step, err
}

// Run does the step's work, outside the loop.
func (c *MaintenanceStep) Run(budget int) error {
	defer c.reader.Close()
	return c.work.run(c, budget)
}

// End applies the step's result, unless the replica's data has been split or replaced meanwhile.
func (c *MaintenanceStep) End() {
	if c.r.Maintenance.epoch == c.at.epoch {
		c.r.Maintenance.count(c.stored)
		c.work.end(c)
	}
}

func (c *MaintenanceStep) applyEdits() {
	c.r.env.Batch.Apply(c.edits)
	c.r.Maintenance.count(c.edits.Change)
}

// stride goes on with a pass, and commits the edits of all but its last stride. A small budget, as the simulator has, gets few.
func (c *MaintenanceStep) stride(from []byte, budget int, pass func(from []byte, budget int) (*mvcc.Edits, []byte, error)) (err error) {
	for left := min(c.strides, 1+budget/stridesPerStep); ; left, from = left-1, c.resume {
		if c.edits, c.resume, err = pass(from, budget); err != nil || left == 1 || !c.edits.Standalone() || c.reader.Congested() {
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
func (mt *Maintenance) count(c mvcc.Change) {
	mt.r.applied.Bytes += c.Added
	mt.r.applied.Bytes -= min(mt.r.applied.Bytes, c.Freed)
	mt.r.env.Settled, mt.r.env.Collected = mt.r.env.Settled+c.Added, mt.r.env.Collected+c.Freed
	if c.Added > 0 { // the next step that finds no room will have this collected
		mt.stored, mt.lackedRoom = true, 0
	}
	mt.surveyor.Add(c.Deletions)
	mt.r.applied.Unsurveyed = mt.r.applied.Unsurveyed || mt.surveyDue()
}
