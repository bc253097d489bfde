package budget

import (
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Work is one task's long job. A nil Work never waits.
type Work struct {
	budget *Budget
	class  Class
	// until is when the job stops pausing.
	until time.Duration
	// resumed is when the present step began.
	resumed time.Duration
	// A read is long from its first Step, and then needs a slot.
	read, hasSlot bool
}

// Begin starts a job. It does not wait.
func (b *Budget) Begin(c Class) *Work {
	if b == nil {
		return nil
	}
	return &Work{budget: b, class: c, until: sched.Forever, resumed: b.Runtime.Mono()}
}

// BeginRead starts a job that a caller waits for, and that will not pause past a moment of monotonic time.
// One that ends before its first Step costs nothing, and has waited for no other.
func (b *Budget) BeginRead(c Class, until time.Duration) *Work {
	w := b.Begin(c)
	if w != nil {
		w.read, w.until = true, until
	}
	return w
}

// shortestStep makes the cost of a Step, a few microseconds, small beside the work.
const shortestStep = 200 * time.Microsecond

// Step pays for the time since the last, and returns when the next may begin. It is to be called at least a few
// times a millisecond, with no mutex held.
func (w *Work) Step() {
	if w == nil || max(w.budget.Runtime.Mono()-w.resumed, w.budget.LeastStep[w.class]) < shortestStep {
		return
	}
	b := w.budget
	b.lock()
	b.spend(w.class, b.updated-w.resumed)
	if w.read && !w.hasSlot {
		w.takeSlot()
	}
	for b.ctx.Err() == nil && b.updated < w.until {
		pause := b.pause(w.class)
		if pause == 0 {
			break
		}
		b.mu.Unlock()
		sched.Sleep(b.ctx, b.Runtime, pause)
		b.lock()
	}
	own := &b.classes[w.class]
	pressed := own.debt >= 1 || w.class == Compaction && own.debt > 0 && own.floor.balance > 0
	b.mu.Unlock()
	if !pressed {
		b.Runtime.Yield()
	}
	w.Resume()
}

// Yield lets requests go first, for work that is not to pause.
func (b *Budget) Yield() {
	if b != nil {
		b.Runtime.Yield()
	}
}

// Resume leaves out the time since the last Step, which the job has spent waiting for something else.
func (w *Work) Resume() {
	if w != nil {
		w.resumed = w.budget.Runtime.Mono()
	}
}

// End pays for the last step. It does not wait.
func (w *Work) End() {
	if w == nil || w.read && !w.hasSlot {
		return
	}
	b := w.budget
	b.lock()
	defer b.mu.Unlock()
	if b.spend(w.class, b.updated-w.resumed); w.hasSlot {
		s := &b.classes[w.class].slots
		for s.taken--; len(s.line) > 0 && s.taken < b.slots(w.class); s.taken++ {
			s.line[0].Notify()
			s.line = slices.Delete(s.line, 0, 1)
		}
	}
}

// slots has a class's long reads go in order, and only as many at once as there are cores to spare. Two reads that
// each ran half of the time would now and then have both of two cores, and would both finish late.
type slots struct {
	taken int
	line  []sched.Signal
}

// slots returns how many a class has. Any lateness soon leaves one. Somebody is waiting for a repair, which is as slow as its slowest
// node. So that has all the cores for a sprint, and half of them for as long as its floor has savings. On a slow disk its reads
// mostly wait, so while no request is late it has more slots than there are cores.
func (b *Budget) slots(c Class) int {
	slots, saved := int(math.Ceil(min(b.level.cores, b.Cores))), b.classes[c].floor.balance
	switch {
	case c != Repair:
	case b.slowDisk.Load() && b.level.cores > b.Cores:
		return int(math.Ceil(b.level.cores))
	case saved > scale(readSavingTime, b.floor(c))-scale(sprint, b.Cores):
		return int(math.Ceil(b.Cores))
	case saved > scale(memory, b.Cores):
		return max(slots, int(b.Cores/2))
	}
	return slots
}

// takeSlot is called with mu held, and lets go of it while it waits. A read that is out of time takes one too many.
func (w *Work) takeSlot() {
	b := w.budget
	s := &b.classes[w.class].slots
	if w.hasSlot = true; len(s.line) == 0 && s.taken < b.slots(w.class) {
		s.taken++
		return
	}
	called, patience := b.Runtime.NewSignal(), max(w.until-b.updated, 0)
	s.line = append(s.line, called)
	b.mu.Unlock()
	called.Wait(b.ctx, patience)
	b.lock()
	if i := slices.Index(s.line, called); i >= 0 {
		s.line = slices.Delete(s.line, i, i+1)
		s.taken++
	}
}
