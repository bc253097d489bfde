package commit

import (
	"slices"
	"time"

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
	// RepairPatience is how long a lock may stand in the way of a repair. Only a large transaction asks for more.
	RepairPatience = 5 * time.Second
)

// Sweep finishes what dead coordinators have left, and reports whether anything is left to watch.
// swept says that it has looked at all the decisions, as it does about twice a second.
func (p *Participant) Sweep() (awake, swept bool) {
	lead := p.term
	for _, l := range p.replica.Locks().All() {
		if l.Pushing || p.replica.Now()-l.Pushed < pushEvery {
			continue
		}
		if overdue, patient := p.Overdue(l); overdue {
			l.Pushing, l.Pushed = true, p.replica.Now()
			p.stripe.Recoverer.Push(l.Lock, patient, p.onLoop(func() {
				if l.Pushing = false; l.Fence != nil {
					p.replica.WatchLocks()
				}
			}))
		}
	}
	if p.replica.Now() >= lead.nextSweep && p.replica.MayLog() {
		lead.nextSweep = p.replica.Now() + sweepEvery
		p.sweepDecisions(p.replica.Decisions().All())
		swept = true
	} else if p.replica.Decisions().Len() >= manyDecisions && p.replica.MayLog() {
		now, all := p.stripe.Clock.Now(), p.replica.Decisions().All()
		if kept := slices.IndexFunc(all, func(d *Decision) bool { return now <= d.KeepUntil }); kept > 0 {
			p.sweepDecisions(all[:kept])
		}
	}
	return p.replica.Decisions().Len()+p.conflicts.Holds() > 0 || p.WatchesLocks(), swept
}

// WatchesLocks reports whether a lock may soon be overdue. Ticking the tens of thousands of fences of a wide rewind would leave
// a small node no time to fence the rest. So such a range sleeps until its fence is overdue, and while it is pushed, unless a request waits in it.
func (p *Participant) WatchesLocks() bool {
	return slices.ContainsFunc(p.replica.Locks().All(), func(l *concurrency.Lock) bool {
		return l.Fence == nil || !l.Pushing && p.stripe.Clock.Now() >= p.stripe.Recoverer.FenceDeadline(l.Lock)
	})
}

// Overdue reports whether to stop waiting for a lock's coordinator. Asking early is always safe:
// at worst it aborts an attempt that would have committed. A waiting fence leaves no room for patience, and a repair little.
func (p *Participant) Overdue(l *concurrency.Lock) (overdue, patient bool) {
	now := p.stripe.Clock.Now()
	if l.Fence != nil {
		return now >= p.stripe.Recoverer.FenceDeadline(l.Lock), false
	}
	fenced := p.conflicts.FenceAwaits(l)
	due := min(l.Stamp+pushAfter, l.Deadline)
	if len(l.Members) > 0 {
		// A group's coordinator need not be at its home, to be asked. It asks for time by its deadline.
		due = max(due, l.Stamp+(l.Deadline-l.Stamp)/4)
	}
	urgent := fenced || p.conflicts.AgeOf(l) >= RepairPatience && p.replica.RepairAwaits(l)
	return urgent || now >= due, !urgent
}

// sweepDecisions drops the decisions that no commit can contradict and no lock can need.
func (p *Participant) sweepDecisions(decisions []*Decision) {
	now := p.stripe.Clock.Now()
	var spent []*pb.LockID
	for _, d := range decisions {
		switch {
		case now <= d.KeepUntil:
		case d.sweptBy == p.term:
		case d.resolved:
			spent, d.sweptBy = append(spent, d.Id), p.term
		case !d.finishing:
			d.finishing = true
			p.stripe.Recoverer.Finish(d.Decision, p.onLoop(func() { d.finishing = false }))
		}
	}
	if len(spent) > 0 {
		p.replica.Log(&pb.Command{Stamp: p.stripe.Clock.Stamp(), Forget: spent}, nil, nil)
	}
}

// onLoop returns a function that any task may call to have f run on the loop.
func (p *Participant) onLoop(f func()) func() { return func() { p.replica.Later(f) } }
