package sched

import (
	"context"
	"time"
)

// BeatEvery is the time between two beats of a loop. A read waits half of it on average.
const BeatEvery = 1300 * time.Microsecond

// Turn is one step of a loop. It is told how long the loop has been wanted, and returns how long the next may wait.
type Turn func(late time.Duration) (wait time.Duration)

// Loop runs a state machine's turns one at a time, but not always on the same task. In a node, whichever thread
// has read mail from a socket runs the turn too, since waking another would cost more than the turn does.
type Loop interface {
	// Run makes turns happen, the first at once. It returns when ctx has ended, and the last turn with it.
	Run(ctx context.Context, turn Turn)
	// Wake asks for a turn that begins after the call. It never blocks.
	Wake()
	// WakeOn reports whether a turn will now follow each raising of one of the kernel's event counters, until that is closed.
	WakeOn(event int) bool
	// Each, called in a turn or before Run, runs part(0) to part(n-1) and returns once all have ended. They begin in that order,
	// on as many cores as are free and worth waking.
	Each(n int, part func(i int))
	// Flush, called in a turn and outside Each, writes what waits to be sent to other nodes. That otherwise leaves as the turn ends.
	Flush()
	// Align gives the time on a clock that all nodes share, so that their beats fall together.
	Align(shared time.Duration)
	// Beat, called in a turn, returns the shared time of the last beat, if clients' requests are being brought on
	// a beat, or else 0. Each beat is followed by a turn, which comes once all that it brought has been delivered.
	Beat() time.Duration
	// Backlog, called in a turn, returns the least time for which any of the clients that were read for it had been
	// left unread, not counting the wait for a beat. It shows an overload that never reaches the loop's own queue.
	Backlog() time.Duration
}

// NewLoop returns a loop whose turns all run on the task that calls Run.
func NewLoop(rt Runtime) Loop { return taskLoop{rt, rt.NewSignal()} }

type taskLoop struct {
	rt     Runtime
	wanted Signal
}

func (l taskLoop) Run(ctx context.Context, turn Turn) {
	for late := time.Duration(0); ctx.Err() == nil; {
		wait := turn(late)
		due := l.rt.Mono() + wait
		l.wanted.Wait(ctx, wait)
		late = max(0, l.rt.Mono()-due)
	}
}

func (l taskLoop) Wake()         { l.wanted.Notify() }
func (taskLoop) WakeOn(int) bool { return false }

func (l taskLoop) Each(n int, part func(int)) { Parallel(l.rt, n, n, part) }

func (taskLoop) Flush()                 {}
func (taskLoop) Align(time.Duration)    {}
func (taskLoop) Beat() time.Duration    { return 0 }
func (taskLoop) Backlog() time.Duration { return 0 }
