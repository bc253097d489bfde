package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

const (
	// sweepEvery spaces the entries that drop decisions. A hot anchor makes thousands in that time, and its
	// writes would wait behind one entry for them all. So of manyDecisions, the oldest go at every tick.
	sweepEvery    = 500 * time.Millisecond
	manyDecisions = 1000
	// pushEvery spaces the attempts to learn one lock's outcome.
	pushEvery = 100 * time.Millisecond
	// pushAfter is how long, in microseconds, a transaction's lock stands before its anchor is asked.
	pushAfter = 500_000
	// repairPatience is how long a lock may stand in the way of a repair. Only a large transaction asks for more.
	repairPatience = 5 * time.Second
)

// sweep finishes what dead coordinators have left, and reports whether anything is left to watch.
func (r *Replica) sweep() (awake bool) {
	lead := r.lead
	for _, l := range r.lockTable().All() {
		if intentOf(l).pushing || r.now()-intentOf(l).pushed < pushEvery {
			continue
		}
		if overdue, patient := r.overdue(l); overdue {
			intentOf(l).pushing, intentOf(l).pushed = true, r.now()
			r.env.Coordinator.Push(l.Lock, patient, r.onLoop(func() {
				if intentOf(l).pushing = false; l.Fence != nil {
					r.WatchLocks()
				}
			}))
		}
	}
	if r.now() >= lead.nextSweep && r.mayLog() {
		lead.nextSweep = r.now() + sweepEvery
		r.sweepDecisions(r.decisions.all())
		lead.expireForgotten(r.env.Clock.Now())
		r.forgetRetries()
		r.forgetReservations()
	} else if r.decisions.len() >= manyDecisions && r.mayLog() {
		now, all := r.env.Clock.Now(), r.decisions.all()
		if kept := slices.IndexFunc(all, func(d *decision) bool { return now <= d.KeepUntil }); kept > 0 {
			r.sweepDecisions(all[:kept])
		}
	}
	return r.decisions.len()+r.conflicts.Holds()+len(lead.retries)+len(lead.reservations)+len(lead.forgotten) > 0 || r.watchesLocks()
}

// watchesLocks reports whether a lock may soon be overdue. Ticking the tens of thousands of fences of a wide rewind would leave
// a small node no time to fence the rest. So such a range sleeps until its fence is overdue, and while it is chased, unless a request waits in it.
func (r *Replica) watchesLocks() bool {
	return slices.ContainsFunc(r.lockTable().All(), func(l *lock) bool {
		return l.Fence == nil || !intentOf(l).pushing && r.env.Clock.Now() >= r.env.Coordinator.FenceDeadline(l.Lock)
	})
}

// WatchLocks wakes a leader whose fence is overdue. It is to be called about every second.
func (r *Replica) WatchLocks() {
	if r.lead != nil && r.locks.len() > 0 && r.watchesLocks() {
		r.env.Host.Wake(r)
	}
}

// onLoop returns a function that any task may call to have f run on the loop.
func (r *Replica) onLoop(f func()) func() {
	host := r.env.Host
	return func() { host.Later(f) }
}

// mayLog reports whether the leader may log a command of its own accord.
func (r *Replica) mayLog() bool {
	_, leased := r.safeTime()
	return leased && !r.lead.changing && !r.lead.move.handingOver()
}

// overdue reports whether to stop waiting for a lock's coordinator. Asking early is always safe:
// at worst it aborts an attempt that would have committed. A waiting fence leaves no room for patience, and a repair little.
func (r *Replica) overdue(l *lock) (overdue, patient bool) {
	now := r.env.Clock.Now()
	if l.Fence != nil {
		return now >= r.env.Coordinator.FenceDeadline(l.Lock), false
	}
	fenced := r.conflicts.FenceAwaits(l)
	due := min(l.Stamp+pushAfter, l.Deadline)
	if len(l.Members) > 0 {
		// A group's coordinator need not be at its home, to be asked. It asks for time by its deadline.
		due = max(due, l.Stamp+(l.Deadline-l.Stamp)/4)
	}
	urgent := fenced || r.conflicts.AgeOf(l) >= repairPatience && r.conflicts.AnyWaiter(func(w *concurrency.Guard) bool { return requestOf(w).repairAwaits(l) })
	return urgent || now >= due, !urgent
}

// repairAwaits reports whether a request is a freeze, or the arming of a rewind, that must see a lock end.
func (q *Request) repairAwaits(l *lock) bool {
	if f := q.GetFreeze(); f != nil {
		return !f.Released && choosesLock(f, l.Lock)
	}
	return q.GetProbe().GetArm() != 0 && keys.Meet(q.Keys(), l.Spans)
}

// sweepDecisions drops the decisions that no commit can contradict and no lock can need.
func (r *Replica) sweepDecisions(decisions []*decision) {
	now := r.env.Clock.Now()
	var spent []*pb.LockID
	for _, d := range decisions {
		switch {
		case now <= d.KeepUntil:
		case d.sweptBy == r.lead:
		case d.resolved:
			spent, d.sweptBy = append(spent, d.Id), r.lead
		case !d.finishing:
			d.finishing = true
			r.env.Coordinator.Finish(d.Decision, r.onLoop(func() { d.finishing = false }))
		}
	}
	if len(spent) > 0 {
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Forget: spent}, nil, nil)
	}
}
