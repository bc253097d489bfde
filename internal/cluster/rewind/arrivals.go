package rewind

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// arrivals passes ranges from the sweep that fences them to the one task that has them read. The sweep never waits for that.
type arrivals struct {
	changed sched.Signal

	mu      sync.Mutex
	waiting []repair.Reading
	ended   bool
}

func (a *arrivals) add(fenced repair.Reading) {
	a.mu.Lock()
	a.waiting = append(a.waiting, fenced)
	a.mu.Unlock()
	a.changed.Notify()
}

// end follows the last add. It may be called again.
func (a *arrivals) end() {
	a.mu.Lock()
	a.ended = true
	a.mu.Unlock()
	a.changed.Notify()
}

// next waits for some ranges, and returns none once all have been taken. The sweep has a time limit, so this needs none.
func (a *arrivals) next() []repair.Reading {
	for {
		a.mu.Lock()
		taken, ended := a.waiting, a.ended
		a.waiting = nil
		a.mu.Unlock()
		if len(taken) > 0 || ended {
			return taken
		}
		a.changed.Wait(context.Background(), sched.Forever)
	}
}
