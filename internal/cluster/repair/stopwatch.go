package repair

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Stopwatch times the steps of a preview or a rewind, for the log. It is safe for concurrent use, and a nil one times nothing.
type Stopwatch struct {
	rt sched.Runtime

	mu          sync.Mutex
	began, last time.Duration
	laps        []string
}

// NewStopwatch returns one that is running.
func NewStopwatch(rt sched.Runtime) *Stopwatch {
	now := rt.Mono()
	return &Stopwatch{rt: rt, began: now, last: now}
}

type stopwatchKey struct{}

// Watch returns a context under which plans tell the stopwatch of their steps.
func (s *Stopwatch) Watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, stopwatchKey{}, s)
}

// Lap is Stopwatch.Lap for the one that watches a context, if any does.
func Lap(ctx context.Context, step string) {
	s, _ := ctx.Value(stopwatchKey{}).(*Stopwatch)
	s.Lap(step)
}

// Lap ends a step, which began where the last one ended. One of under a millisecond is left out.
func (s *Stopwatch) Lap(step string) {
	const mostLaps = 64 // a job that is held up repeats its steps without end
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Mono()
	if took := (now - s.last).Milliseconds(); took > 0 {
		s.laps = append(s.laps[max(len(s.laps)-mostLaps+1, 0):], fmt.Sprint(step, " ", took))
	}
	s.last = now
}

// Elapsed returns the time since it was made.
func (s *Stopwatch) Elapsed() time.Duration { return s.rt.Mono() - s.began }

// String lists the latest steps with their milliseconds, such as "read 412, count 130".
func (s *Stopwatch) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Join(s.laps, ", ")
}
