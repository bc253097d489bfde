package repair

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
)

// Meter follows the work that plans do under a context. It is safe for concurrent use, and a nil one follows nothing.
type Meter struct {
	mu          sync.Mutex
	step        pb.Progress_Step
	done, total uint64
}

type meterKey struct{}

// Watch returns a context under which the meter follows the work.
func (m *Meter) Watch(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

func meterOf(ctx context.Context) *Meter {
	m, _ := ctx.Value(meterKey{}).(*Meter)
	return m
}

// Lap ends a step of the stopwatch that watches a context, if any does.
func Lap(ctx context.Context, step string) { stopwatch.Of(ctx).Lap(step) }

// Progress returns how far the present step has got, or nil before the first.
func (m *Meter) Progress() *pb.Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.step == pb.Progress_NONE {
		return nil
	}
	if m.total == 0 {
		return &pb.Progress{Step: m.step, Done: m.done}
	}
	return &pb.Progress{Step: m.step, Done: min(m.done, m.total), Total: m.total} // ranges may have split
}

// Reporter returns a function by which work other than a plan's tells the meter of ctx how far it has got.
func Reporter(ctx context.Context) func(*pb.Progress) {
	m := meterOf(ctx)
	return func(p *pb.Progress) {
		m.begin(p.Step, int(p.Total))
		m.add(p.Step, int(p.Done), 0)
	}
}

// begin starts a step, of which so much work is known.
func (m *Meter) begin(step pb.Progress_Step, total int) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.step, m.done, m.total = step, 0, uint64(total)
	}
}

// add counts work that has been done, and more that has been found to do, if the step is the present one.
func (m *Meter) add(step pb.Progress_Step, done, found int) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.step == step {
			m.done, m.total = m.done+uint64(done), m.total+uint64(found)
		}
	}
}
