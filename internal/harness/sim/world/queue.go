package world

import "time"

// Event is something that a process will do.
type Event struct {
	at       time.Duration
	sequence uint64 // breaks ties
	position int    // in the queue, from 1; 0 if not queued
	held     bool   // it fell due while its process was paused
	timer    bool   // it is due by its process's clock, and so later if that is frozen
	process  *Process
	run      func()
}

// Stop keeps the event from running, if it has not run yet.
func (e *Event) Stop() {
	e.held = false
	if e.position > 0 {
		e.process.world.queue.remove(e)
	}
}

func (e *Event) before(other *Event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// queue is a binary heap. It is the simulator's inner loop, so it avoids container/heap's interface calls.
type queue []*Event

func (q *queue) push(e *Event) {
	*q = append(*q, e)
	q.place(e, len(*q))
}

func (q *queue) remove(e *Event) {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	if last != e {
		q.place(last, e.position)
	}
	e.position = 0
}

// place puts e in the hole at a position, and moves it up or down until the heap is in order.
func (q *queue) place(e *Event, hole int) {
	heap := *q
	fill := func(from int) {
		heap[hole-1] = heap[from-1]
		heap[hole-1].position, hole = hole, from
	}
	for hole > 1 && e.before(heap[hole/2-1]) {
		fill(hole / 2)
	}
	for child := 2 * hole; child <= len(heap); child = 2 * hole {
		if child < len(heap) && heap[child].before(heap[child-1]) {
			child++
		}
		if !heap[child-1].before(e) {
			break
		}
		fill(child)
	}
	heap[hole-1], e.position = e, hole
}
