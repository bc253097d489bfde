package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// A key gives its turns one after another, so a few claimants at its node keep it as busy as a thousand
// would. The rest would only be looked through by every request to that range. So a client lets a few
// updates of a contended key run, and the others wait here, where they cost the cluster nothing.

const (
	// lineWidth is enough that somebody has done the first read and is queueing whenever a turn ends.
	lineWidth = 8
	// paceMemory is the time over which a line's pace is measured, at most.
	paceMemory = 30 * time.Second
)

// lines has a line for each contended key that a client is updating.
type lines struct {
	rt sched.Runtime

	mu    sync.Mutex
	byKey map[string]*line
}

// line holds the updates of one key. Nobody waits unless lineWidth are running.
type line struct {
	key     string
	running int
	waiting []*ticket // oldest first
	// Some have been waiting without a break from since, and in that time passed have been let through.
	since  time.Duration
	passed int
	// failing says that in that time one has waited in vain.
	failing bool
}

type ticket struct {
	wake   sched.Signal
	passed bool
}

func newLines(rt sched.Runtime) *lines { return &lines{rt: rt, byKey: map[string]*line{}} }

// longest returns the key whose line has the most updates in it, if any has a line.
func (ls *lines) longest(keys [][]byte) (key []byte, found bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	most := 0
	for _, k := range keys {
		if l := ls.byKey[string(k)]; l != nil && l.running+len(l.waiting) > most {
			key, most = k, l.running+len(l.waiting)
		}
	}
	return key, most > 0
}

// enter returns once an update may run, which must then leave the line. It gives up with an eighth
// of its time left, since a place given to an update that cannot finish is lost to the others.
func (ls *lines) enter(ctx context.Context, key []byte) (l *line, waited bool, err error) {
	patience := ls.rt.Remaining(ctx) / 8 * 7
	l, t, err := ls.join(key, patience)
	if t == nil {
		return l, false, err
	}
	if t.wake.Wait(ctx, patience) || !ls.withdraw(l, t, ctx.Err() == nil) {
		return l, true, nil
	}
	late := errorf(ErrOverloaded, "the update of %q was not sent: earlier updates of that key are still waiting for their turns", key)
	late.ended = ctx.Err()
	return nil, true, late
}

// join takes a place in a key's line, or else a ticket for one.
func (ls *lines) join(key []byte, patience time.Duration) (*line, *ticket, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.byKey[string(key)]
	if l == nil {
		l = &line{key: string(key)}
		ls.byKey[l.key] = l
	}
	if l.running < lineWidth {
		l.running++
		return l, nil, nil
	}
	if pace, hopeless := l.judge(ls.rt.Mono(), patience); hopeless {
		return nil, nil, errorf(ErrOverloaded, "the update of %q was not sent: %d others are waiting for that key, which is serving %.0f a second",
			key, len(l.waiting), pace)
	}
	t := &ticket{wake: ls.rt.NewSignal()}
	l.waiting = append(l.waiting, t)
	return l, t, nil
}

// judge returns the updates let through a second, and whether at that pace a newcomer would wait in vain.
// A key that is slow only for a while must cost no failure, so nobody is refused until a waiter has given up,
// nor before the pace has been watched for most of the newcomer's patience.
func (l *line) judge(now, patience time.Duration) (pace float64, hopeless bool) {
	if len(l.waiting) == 0 {
		l.since, l.passed, l.failing = now, 0, false
		return 0, false
	}
	for now-l.since > paceMemory {
		l.since, l.passed = now-(now-l.since)/2, l.passed/2
	}
	measured := now - l.since
	if !l.failing || l.passed == 0 || measured <= patience/3*2 {
		return 0, false
	}
	pace = float64(l.passed) / measured.Seconds()
	return pace, len(l.waiting) >= lineWidth && float64(len(l.waiting)) > pace*patience.Seconds()
}

// withdraw takes a ticket out of its line, unless it has just been let through. expired is false if its caller cancelled.
func (ls *lines) withdraw(l *line, t *ticket, expired bool) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	switch i := slices.Index(l.waiting, t); {
	case i == 0: // as nearly always, and the line may be very long
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	case i > 0:
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
	l.failing = l.failing || expired && !t.passed
	return !t.passed
}

// leave passes an update's place to the next.
func (ls *lines) leave(l *line) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(l.waiting) > 0 {
		next := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		l.passed++
		next.passed = true
		next.wake.Notify()
	} else if l.running--; l.running == 0 {
		delete(ls.byKey, l.key)
	}
}
