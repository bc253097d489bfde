package control

import (
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// The meta range's lease shows only that its leader's store runs. If the leader's duties hung, the cluster would have no
// repair, joins, collection or new timekeepers for as long as that process lived. So a leader whose duty stalls hands the range over.

const (
	// stalledAfter is well over the timeout of any step of a duty. A few rare duties take many steps, and have stalledAfterMany.
	stalledAfter, stalledAfterMany = 8 * time.Second, 2 * time.Minute
	watchEvery                     = 500 * time.Millisecond
)

// watchdog knows the work that is under way. It has a lock of its own, since a duty may hang while it holds the leader's.
type watchdog struct {
	mu      sync.Mutex
	running []*watched
}

type watched struct {
	what string
	// left is counted down at each look and not by the clock, so that a pause of the whole process is no stall.
	left time.Duration
}

func (w *watchdog) watch(what string, limit time.Duration) (done func()) {
	work := &watched{what, limit}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running = append(w.running, work)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.running = slices.DeleteFunc(w.running, func(other *watched) bool { return other == work })
	}
}

// look returns the work that has stalled, or "".
func (w *watchdog) look() (stalled string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, work := range slices.Backward(w.running) {
		if work.left -= watchEvery; work.left < 0 {
			stalled = work.what
		}
	}
	return stalled
}

// Watch begins one step of a duty of the meta leader that is done elsewhere. It has stalled unless done is called within the limit.
func (c *Controller) Watch(what string, limit time.Duration) (done func()) {
	return c.watchdog.watch(what, limit)
}

// HandOverIfStalled calls handOver whenever this node leads the meta range and has a duty that has stalled. It lasts as long as the node.
func (c *Controller) HandOverIfStalled(handOver func()) {
	var told uint64 // the last term in which it was logged
	for sched.Sleep(c.ctx, c.cfg.Runtime, watchEvery) {
		stalled := c.watchdog.look()
		if route, leading := c.cfg.MetaRoute(); leading && stalled != "" {
			if handOver(); route.Term != told {
				c.cfg.Logger.Warn("a duty of the meta range's leader has stalled, so it hands the range over", "duty", stalled)
			}
			told = route.Term
		}
	}
}
