// Package stopwatch tells where the time of a job on many nodes went: how long each step took, and which nodes it waited for.
package stopwatch

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// mostSteps is how many of the latest are kept. A job that is held up repeats its steps without end.
const mostSteps = 64

// Stopwatch is safe for concurrent use, and a nil one times nothing.
type Stopwatch struct {
	rt sched.Runtime

	mu          sync.Mutex
	began, last time.Duration
	steps       []step
	// rounds are those of the step under way.
	rounds []*round
}

type step struct {
	name   string
	took   time.Duration
	rounds []*round
}

// New returns one that is running.
func New(rt sched.Runtime) *Stopwatch {
	now := rt.Mono()
	return &Stopwatch{rt: rt, began: now, last: now}
}

type key struct{}

// Watch returns a context under which the stopwatch is told of steps, and of requests to nodes.
func (s *Stopwatch) Watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, s)
}

// Of returns the one that watches a context, or nil.
func Of(ctx context.Context) *Stopwatch {
	s, _ := ctx.Value(key{}).(*Stopwatch)
	return s
}

// Lap ends a step, which began where the last one ended. One of under a millisecond is left out, and the next has its requests.
func (s *Stopwatch) Lap(name string) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Mono()
	if took := now - s.last; took >= time.Millisecond {
		s.steps, s.rounds = append(s.steps[max(len(s.steps)-mostSteps+1, 0):], step{name, took, s.rounds}), nil
	}
	s.last = now
}

// Elapsed returns the time since it was made.
func (s *Stopwatch) Elapsed() time.Duration { return s.rt.Mono() - s.began }

// String lists the steps with their milliseconds, such as "read 412, count 130".
func (s *Stopwatch) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var laps []string
	for _, step := range s.steps {
		laps = append(laps, fmt.Sprint(step.name, " ", step.took.Milliseconds()))
	}
	return strings.Join(laps, ", ")
}

// LogArgs returns the attributes of the log's line about the job.
func (s *Stopwatch) LogArgs() []any {
	return []any{"total", s.Elapsed(), "steps_ms", s.String(), "rounds_ms", s.Rounds()}
}
