package store

import (
	"sync"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// lane runs reads on a fixed set of tasks. Gets, scans and rewinds' plans have a lane each, so that none waits
// behind the next kind. Scans and plans spend from the budget as they go.
type lane struct {
	limit int
	// slow says that each read is worth a worker of its own.
	slow bool
	// added counts the reads queued in this turn. It belongs to the loop.
	added int

	mu    sync.Mutex
	queue []func()
	idle  []sched.Signal
}

func (res *resources) newLane(workers int, l *lane) *lane {
	for range workers {
		wake := res.rt.NewSignal()
		res.tasks.Go(func() {
			for res.ctx.Err() == nil {
				if read := l.take(wake); read != nil {
					read()
				} else {
					wake.Wait(res.ctx, sched.Forever)
				}
			}
		})
	}
	return l
}

func (l *lane) add(read func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) >= l.limit {
		return false
	}
	l.queue = append(l.queue, read)
	l.added++
	return true
}

func (l *lane) waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queue)
}

// start wakes one worker for the turn's reads. A wake-up costs about as much as a read from
// memory, so more are woken only while reads from earlier turns still wait.
func (l *lane) start() {
	if l.added == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	wake := 1
	if len(l.queue) > l.added || l.slow {
		wake = len(l.queue)
	}
	for ; wake > 0 && len(l.idle) > 0 && len(l.queue) > 0; wake-- {
		last := len(l.idle) - 1
		l.idle[last].Notify()
		l.idle = l.idle[:last]
	}
	l.added = 0
}

// take returns the next read, or nil after noting that the worker is idle.
func (l *lane) take(worker sched.Signal) func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		l.idle = append(l.idle, worker)
		return nil
	}
	read := l.queue[0]
	l.queue[0], l.queue = nil, l.queue[1:]
	return read
}

// drain runs what the workers left, since each read holds a reader open.
func (l *lane) drain() {
	for _, read := range l.queue {
		read()
	}
	l.queue = nil
}
