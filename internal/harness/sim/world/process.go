package world

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// epoch is what a correct wall clock reads when a world begins.
var epoch = time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)

// Clock is how one machine's clocks are wrong. It outlives the machine's processes.
type Clock struct {
	// Drift is how many parts in a million the monotonic clock runs fast. It must not change.
	Drift int64
	// Offset is how far the wall clock is ahead. Changing it steps the clock.
	Offset time.Duration
}

// Process is one life of a program, and its sched.Runtime.
type Process struct {
	world  *World
	clock  *Clock
	origin time.Duration // as after a reboot, the monotonic clock says nothing across lives
	tasks  int
	paused bool
	killed bool
	held   []*Event
}

var _ sched.Runtime = (*Process)(nil)

// NewProcess returns a process with no tasks.
func (w *World) NewProcess(clock *Clock) *Process {
	return &Process{world: w, clock: clock, origin: w.Spread(time.Second, 1000*time.Hour)}
}

// World returns the world that the process is in.
func (p *Process) World() *World { return p.world }

// Mono implements sched.Runtime.
func (p *Process) Mono() time.Duration {
	return p.origin + p.world.now + p.world.now*time.Duration(p.clock.Drift)/1e6
}

// Wall implements sched.Runtime.
func (p *Process) Wall() time.Time { return epoch.Add(p.world.now + p.clock.Offset) }

// Uint64 implements sched.Runtime.
func (p *Process) Uint64() uint64 { return p.world.Rand.Uint64() }

// trueDuration returns how long the monotonic clock takes to advance by at least d.
func (p *Process) trueDuration(d time.Duration) time.Duration {
	return time.Duration(float64(min(max(d, 0), 1000*time.Hour))/(1+float64(p.clock.Drift)/1e6)) + 2
}

// After calls f, which must not block, once d of true time has passed and the process is not paused.
func (p *Process) After(d time.Duration, f func()) *Event {
	e := &Event{process: p, run: f}
	p.world.schedule(e, d)
	return e
}

// Sleep blocks the running task, which must be one of p's, for d on p's clock.
func (p *Process) Sleep(d time.Duration) { sched.Sleep(context.Background(), p, d) }

// Pause stops the process's tasks and events, but not its clocks.
func (p *Process) Pause() { p.paused = true }

// Paused reports whether the process is paused.
func (p *Process) Paused() bool { return p.paused }

// Resume runs what fell due during a pause, in any order.
func (p *Process) Resume() {
	for _, e := range p.held {
		if e.held {
			p.world.schedule(e, p.world.lateness())
		}
	}
	p.paused, p.held = false, nil
}

// Tasks returns how many of the process's tasks have not returned.
func (p *Process) Tasks() int { return p.tasks }

// Kill ends the process. Nothing of it runs again until the end of the run unwinds its tasks.
func (p *Process) Kill() { p.killed = true }
