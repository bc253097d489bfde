package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Every lease of a node rests on heartbeats, which pass only between turns. One event can give each of thousands of replicas
// something to do. If a turn did it all, the leases would run out, and that gives each replica more to do. So each part of
// a turn that goes from replica to replica has a time slice, and leaves the rest for the next turn.
// Heartbeats tell the neighbours how long such work waits, and the groups' timers allow for that.
// The meta range goes ahead of the others, since without it every node has more to do.

const (
	// A promise must be renewed within about four turns. fullSlice keeps a turn near lease.Interval, and leaves the batches of a busy node
	// whole. But a node that shares its cores overruns each time slice by whole quanta of the kernel. So while it lags, the parts take turns at shortSlice.
	fullSlice, shortSlice = 20 * time.Millisecond, 8 * time.Millisecond
	// leastSteps is about a millisecond of work. A node with few ranges that is kept from its cores gains nothing by shorter turns.
	leastSteps = 256
	// Even that takes long if the loop shares its core with the collector and many other tasks. So once a turn
	// has lasted for overrun, a node of manyReplicas takes only lastSteps in the parts that remain.
	overrun, manyReplicas, lastSteps = lease.Interval / 2, 1024, 32
	// Most ticks find nothing due. Their rounds are spaced to take one part in tickShare of the time, but by no more than longestTickGap.
	tickShare, longestTickGap = 8, 3 * lease.Interval
	// longestLag is the most that timers allow for.
	longestLag = 5 * time.Second
	// longestTurn is the most that one turn adds to a wait. A node that has left no work over for caughtUpAfter has no lag.
	longestTurn, caughtUpAfter = 2 * lease.Interval, 3 * lease.Interval
)

// part is a part of a turn that has a time slice.
type part int

const (
	hearing part = iota
	reporting
	telling
	ticking
	advancing
	parts
)

// timeSlice is what one part of a turn may still do.
type timeSlice struct {
	rt sched.Runtime
	// until is length after its first step.
	length, until time.Duration
	// least steps are taken however slow the node is.
	least, steps int
	spent        bool
}

func (l *loop) newSlice(p part) timeSlice {
	r := timeSlice{rt: l.rt, least: leastSteps}
	switch favoured := l.leases.Turn()%uint64(parts) == uint64(p); {
	case l.cfg.LifeSized:
		r.least = 4 * leastSteps
	case l.cfg.Simulated: // where work takes no time
		r.least = max(6, len(l.replicas.byID)/8)
	case !favoured && len(l.replicas.byID) >= manyReplicas && l.rt.Mono()-l.now() >= overrun:
		r.least = lastSteps
	case l.state.Lag <= lease.Interval:
		r.length = fullSlice
	case favoured:
		r.length = shortSlice
	}
	return r
}

// newSlice gives each stripe an equal part, since a node that is short of CPU runs one after another.
func (s *stripe) newSlice(p part) timeSlice {
	r, n := s.loop.newSlice(p), len(s.loop.stripes)
	r.length, r.least = r.length/time.Duration(n), (r.least+n-1)/n
	return r
}

// take reports whether another step may be taken, and counts it if so.
func (r *timeSlice) take() bool {
	if r.spent {
		return false
	}
	if r.steps++; r.steps == 1 {
		r.until = r.rt.Mono() + r.length
	}
	r.spent = r.steps >= r.least && (r.steps-r.least)%32 == 0 && r.rt.Mono() >= r.until
	return true
}

// inSlices calls step in one turn after another, until it reports that it has finished. It fails if the store stops first.
func (l *loop) inSlices(step func(*timeSlice) (finished bool)) (err error) {
	for finished := false; !finished && err == nil; {
		err = l.onLoop(func() {
			share := l.newSlice(reporting)
			finished = step(&share)
		})
	}
	return err
}

// visitAll visits, on the loop, each replica that the node has from the call's first turn until it is reached.
func (l *loop) visitAll(visit func(*replica.Replica)) error {
	var left []*replica.Replica
	return l.inSlices(func(share *timeSlice) bool {
		if left == nil {
			left = slices.Collect(l.replicas.all())
		}
		for ; len(left) > 0 && share.take(); left = left[1:] {
			if l.replicas.has(left[0]) {
				visit(left[0])
			}
		}
		return len(left) == 0
	})
}

// drain visits the replicas that are on a list in the call's first turn, or leaves them to another caller that gets there first.
func (l *loop) drain(list *worklist, visit func(*replica.Replica)) error {
	left := -1
	return l.inSlices(func(share *timeSlice) bool {
		if left < 0 {
			l.collectTouched()
			left = len(list.replicas)
		}
		list.eachWhile(func() bool { return share.steps < left && share.take() }, func(r *replica.Replica) bool {
			visit(r)
			return false
		})
		left -= share.steps
		return left == 0 || len(list.replicas) == 0
	})
}

// collectTouched tells the index which replicas the stripes have worked on.
func (l *loop) collectTouched() {
	for _, s := range l.stripes {
		s.touched.each(func(r *replica.Replica) bool {
			l.replicas.touch(r)
			return false
		})
	}
}

// queueTimer follows the last item of a queue to its front, again and again.
type queueTimer struct {
	// served and left are the latest turn's.
	served, left int
	ahead        int
	waited       time.Duration
}

// note takes how many items a turn has served, and how many it leaves.
func (q *queueTimer) note(served, left int) { q.served, q.left = served, left }

// pass takes the time since the turn before, and returns how long the item that is followed has waited.
func (q *queueTimer) pass(d time.Duration) (waited time.Duration) {
	if q.ahead > 0 {
		q.waited += d
	}
	waited = q.waited
	if q.ahead -= q.served; q.ahead <= 0 || q.left == 0 {
		q.ahead, q.waited = q.left, 0
	}
	return waited
}

// noteLag ends a turn. The node's lag is that of its slowest stripe.
func (l *loop) noteLag(took time.Duration) {
	l.state.Lag = 0
	for _, s := range l.stripes {
		l.state.Lag = max(l.state.Lag, s.lag.endTurn(l.now(), took))
	}
}

// neighboursLag returns the worst of those that are heard from.
func (l *loop) neighboursLag() (worst time.Duration) {
	for _, p := range l.leases.Peers() {
		if p.Shared > 0 && !p.Silent(l.now()) {
			worst = max(worst, p.Lag)
		}
	}
	return worst
}

// lag measures how long the work of a stripe's replicas waits.
type lag struct {
	messages, untold, ticks, ready queueTimer
	// noted is when the last turn began, and behind when the last did that found work left over.
	figure, noted, behind time.Duration
}

// endTurn returns the figure after a turn that began at now. It falls slowly while work waits, since each timer
// shows a whole wait only now and then. A stall says nothing of how long later work will wait, so counts for little.
func (l *lag) endTurn(now, took time.Duration) time.Duration {
	passed, waited := now-l.noted, time.Duration(0)
	for _, q := range [...]*queueTimer{&l.messages, &l.untold, &l.ticks, &l.ready} {
		waited += q.pass(min(passed, longestTurn))
	}
	if l.noted = now; waited > 0 {
		l.behind = now
	} else if now-l.behind >= caughtUpAfter {
		l.figure = 0
	}
	l.figure = min(max(waited+min(took, lease.Interval), l.figure-passed/4), longestLag)
	return l.figure
}
