package socket

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// stuckAfter is how often a turn is checked on. One that is found twice may have hung, and no longer counts as a worker.
const stuckAfter = 50 * time.Millisecond

// role is the node's loop, which belongs to whoever runs its turn.
type role struct {
	turn sched.Turn // nil unless Run is under way
	// wanted says that a turn has been asked for, at since. Another is due at deadline.
	wanted          bool
	since, deadline time.Duration
	// urgent says that another node has been heard, or a sync has ended, since the last turn began. A transaction across ranges waits for over ten such turns.
	urgent bool
	// beat is the last that had been read as the turn began.
	beat time.Duration
	// leastUnread is the least that any client had waited, of those read since the last turn began. backlog is this turn's.
	leastUnread, backlog time.Duration
	// running says that a turn is under way. turns counts those begun, and cost is the usual time of one.
	running, stuck bool
	turns          uint64
	cost           estimate
	ended          *sync.Cond
	// took is the time of the last turn.
	took time.Duration
	// holder runs the turn, and is nil before the first. fork is set while some of its parts may wait, and helpers counts the other workers that are running any.
	holder   *worker
	fork     *fork
	helpers  int
	partCost estimate
	joined   *sync.Cond
}

func (r *role) ready() bool { return r.wanted && !r.running && r.turn != nil }

func (p *Poller) loopWork() time.Duration {
	switch r := &p.loop; {
	case r.ready():
		return r.cost.get()
	case p.wantsHelp():
		return time.Duration(r.fork.waiting()) * r.partCost.get()
	}
	return 0
}

func (r *role) workersInTurn() int {
	if r.running {
		return 1 + r.helpers
	}
	return r.helpers
}

func (r *role) next() time.Duration {
	if r.wanted || r.turn == nil {
		return sched.Forever
	}
	return r.deadline
}

func (r *role) want(since time.Duration) {
	if !r.wanted || since < r.since {
		r.wanted, r.since = true, since
	}
}

func (r *role) tick(now time.Duration) {
	if now >= r.deadline {
		r.want(r.deadline)
	}
}

// Run implements [sched.Loop]. The caller's goroutine only checks on the turns.
func (p *Poller) Run(ctx context.Context, turn sched.Turn) {
	r := &p.loop
	p.mu.Lock()
	r.turn = turn
	r.want(p.now())
	p.staff()
	p.mu.Unlock()
	ticker := time.NewTicker(stuckAfter)
	defer ticker.Stop()
	for seen := uint64(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		p.mu.Lock()
		if r.stuck, seen = r.running && r.turns == seen, r.turns; r.stuck {
			p.setAlarm()
			p.staff()
		}
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for r.turn = nil; r.running; {
		r.stuck = true
		p.staff()
		r.ended.Wait()
	}
}

// Wake implements [sched.Loop].
func (p *Poller) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.loop.wanted {
		p.loop.want(p.now())
		p.staff()
	}
}

// wakeEvent stands for a descriptor in the events of WakeOn.
const wakeEvent = -1

// WakeOn implements [sched.Loop].
func (p *Poller) WakeOn(event int) bool {
	return unix.EpollCtl(p.urgent, unix.EPOLL_CTL_ADD, event, &unix.EpollEvent{Events: unix.EPOLLIN | edgeTriggered, Fd: wakeEvent}) == nil
}

// Flush implements [sched.Loop].
func (p *Poller) Flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for end := p.now() + serveFor; p.urgentWrites.len() > 0 && p.now() < end; {
		p.loop.holder.serve(&p.urgentWrites)
	}
}

// Backlog implements [sched.Loop]. Only a turn's holder sets or reads the value.
func (p *Poller) Backlog() time.Duration { return p.loop.backlog }

func (w *worker) turn() {
	r, began := &w.loop, w.now()
	w.staff()
	turn, late := r.turn, began-r.since
	r.running, r.wanted, r.deadline, r.beat = true, false, sched.Forever, w.beat.read
	r.turns, r.holder, r.urgent = r.turns+1, w, false
	if r.leastUnread != sched.Forever {
		r.backlog, r.leastUnread = max(0, r.leastUnread), sched.Forever
	} else if w.clientReads.len()+w.urgentReads.len() == 0 && !w.beat.waiting && began < w.beat.next() {
		r.backlog = 0
	}
	w.mu.Unlock()
	wait := turn(late)
	ended := w.now()
	w.mu.Lock()
	r.took = ended - began
	r.cost.learn(r.took)
	r.running, r.stuck, r.deadline = false, false, ended+min(wait, time.Hour)
	r.tick(ended)
	r.ended.Broadcast()
}
