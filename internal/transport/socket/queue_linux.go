package socket

import "time"

// chore is a read or a write of one connection. It reports whether it has read a client's request while another was unanswered.
type chore interface{ do(*worker) (overlaps bool) }

// queue is waiting chores of one kind.
type queue struct {
	chores []chore
	head   int
	cost   estimate
}

func (q *queue) len() int            { return len(q.chores) - q.head }
func (q *queue) work() time.Duration { return time.Duration(q.len()) * q.cost.get() }

func (q *queue) push(c chore) {
	if q.head > len(q.chores)/2 {
		kept := copy(q.chores, q.chores[q.head:])
		clear(q.chores[kept:])
		q.chores, q.head = q.chores[:kept], 0
	}
	q.chores = append(q.chores, c)
}

// take appends to buf the first chores, as many as usually take the given time.
func (q *queue) take(buf []chore, worth time.Duration) []chore {
	taken := q.chores[q.head:][:min(q.len(), cap(buf), 1+int(worth/q.cost.get()))]
	buf, q.head = append(buf, taken...), q.head+len(taken)
	clear(taken)
	return buf
}

// estimate is the usual time that something takes.
type estimate struct{ mean time.Duration }

func (e *estimate) get() time.Duration { return max(e.mean, 1) }

// learn moves the estimate towards a measurement. One that was stretched by a pause counts for little.
func (e *estimate) learn(measured time.Duration) {
	e.mean += (min(measured, 4*e.mean+worthAWorker/4) - e.mean) / 8
}
