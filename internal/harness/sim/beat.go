package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// beatingLoop has a beat for some stretches of time and none for others, as a node's poller does while its clients
// come and go. That the poller also leaves requests unread until the beat is only a delay, which the network has.
type beatingLoop struct {
	sched.Loop
	rt sched.Runtime
	// The stretch that contains a time has a beat if its bit is set.
	stretches uint64
	offset    time.Duration
}

const stretch = 200 * time.Millisecond

func newBeatingLoop(rt sched.Runtime) *beatingLoop {
	random := rt.Uint64()
	return &beatingLoop{Loop: sched.NewLoop(rt), rt: rt, stretches: [...]uint64{0, random >> 2, ^uint64(0)}[random%3]}
}

func (l *beatingLoop) Align(shared time.Duration) { l.offset = shared - l.rt.Mono() }

func (l *beatingLoop) Beat() time.Duration {
	now := l.rt.Mono()
	if l.stretches>>(now/stretch%62)&1 == 0 {
		return 0
	}
	return (now + l.offset).Truncate(sched.BeatEvery)
}
