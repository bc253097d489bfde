package socket

import (
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// fork is the parts of a turn that may run side by side. The turn's own worker starts on them at once, and any other that
// is awake joins in before its next chore. So a small turn stays on one thread, and waits for no other to wake.
type fork struct {
	part  func(int)
	parts int32
	// begun counts the parts that have been taken, and may pass their number.
	begun atomic.Int32
}

func (f *fork) waiting() int {
	if f == nil {
		return 0
	}
	return int(max(f.parts-f.begun.Load(), 0))
}

// Each implements [sched.Loop].
func (p *Poller) Each(n int, part func(int)) {
	r := &p.loop
	w := r.holder
	if w == nil {
		sched.Parallel(sched.Real, n, p.cores, part)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r.fork = &fork{part: part, parts: int32(n)}
	w.runParts(r.fork)
	for r.fork = nil; r.helpers > 0; {
		if q := w.meanwhile(); q != nil {
			w.serve(q)
		} else {
			r.joined.Wait()
		}
	}
}

// meanwhile returns a queue to serve while others finish the turn's last parts, or nil.
func (w *worker) meanwhile() *queue {
	for _, q := range [...]*queue{&w.urgentWrites, &w.urgentReads, &w.clientWrites, &w.clientReads} {
		if q.len() > 0 {
			return q
		}
	}
	return nil
}

// wantsHelp reports whether another worker may join the turn. Some always stay out, in case its parts hang.
func (p *Poller) wantsHelp() bool { return p.loop.fork.waiting() > 0 && p.loop.helpers < p.cores-1 }

// help runs parts of another worker's turn, if any wait.
func (w *worker) help() {
	if r := &w.loop; w.wantsHelp() {
		r.helpers++
		w.runParts(r.fork)
		if r.helpers--; r.helpers == 0 {
			r.joined.Signal()
		}
	}
}

// runParts returns once every part has been taken, and those that this worker took have ended.
func (w *worker) runParts(f *fork) {
	w.staff()
	w.mu.Unlock()
	began, ran := w.now(), 0
	for i := f.begun.Add(1) - 1; i < f.parts; i = f.begun.Add(1) - 1 {
		f.part(int(i))
		ran++
	}
	took := w.now() - began
	w.mu.Lock()
	if ran > 0 {
		w.loop.partCost.learn(took / time.Duration(ran))
	}
}
