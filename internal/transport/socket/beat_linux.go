package socket

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// beat says when the clients' connections are read: as they become ready, or as the gatherer has decided.
type beat struct {
	gatherer
	// offset turns the poller's time into the cluster's. at is when the clients are due to be read, in the poller's.
	// While they are held, that is the beat with the given number.
	offset, at time.Duration
	number     int64
	// read is the cluster's time of the last beat at which clients were read, or 0 if gathering is not on.
	read time.Duration
	// waiting says that the clients' set has events. busy keeps out a second worker.
	waiting, busy bool
	// unanswered says that some client has been read since any was written. It is set before a request is served, and
	// cleared before an answer leaves, so a caller who waits for each answer never finds it set. It needs no mutex.
	unanswered atomic.Bool
	// held are the events that have been taken from the set and not yet acted on.
	held []unix.EpollEvent
}

// Align implements [sched.Loop].
func (p *Poller) Align(shared time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat.offset = shared - p.now()
}

// Beat implements [sched.Loop]. Only a turn's holder sets or reads the value.
func (p *Poller) Beat() time.Duration { return p.loop.beat }

// last returns the number of the latest beat that has come.
func (b *beat) last(now time.Duration) int64 { return int64((now + b.offset) / beatEvery) }

// await makes a beat the next.
func (b *beat) await(number int64) { b.number, b.at = number, time.Duration(number)*beatEvery-b.offset }

// next returns when the clients must next be looked at, whether or not there are events.
func (b *beat) next() time.Duration {
	if !b.holding || b.busy {
		return sched.Forever
	}
	return b.at
}

// lookAtClients queues the clients that have sent something, if it is time to.
func (w *worker) lookAtClients(now time.Duration) {
	b := &w.beat
	if b.busy || now < b.next() && (b.holding || !b.waiting) {
		return
	}
	// The requests that have been read are served before more are.
	if w.clientReads.len() > 0 || w.clientWrites.len() > 0 && now-b.at < longestDeferral {
		return
	}
	due, measures := b.at, b.holding && b.measures(b.number)
	b.busy, b.waiting = true, false
	w.mu.Unlock()
	for found := w.events; len(found) == len(w.events); b.held = append(b.held, found...) {
		found = kernel.Poll(w.clients, w.events)
	}
	bytes := 0
	if measures {
		bytes = unread(b.held)
	}
	w.mu.Lock()
	if b.busy = false; !b.holding || w.passBeat(now, bytes) {
		w.takeEvents(b.held, due)
		b.held = b.held[:0]
	}
}

// passBeat reports whether the beat that has come is one at which to read.
func (p *Poller) passBeat(now time.Duration, bytes int) (read bool) {
	b := &p.beat
	if read = b.pass(b.number, now-b.at < beatEvery/2, bytes); read {
		if p.loop.want(b.at); b.on {
			b.read = time.Duration(b.number) * beatEvery
		} else {
			b.read = 0
		}
	}
	if !b.holding {
		p.watchClients(unix.EPOLLIN)
	}
	// Aligning may have moved the time back a little, past this beat.
	if last := b.last(now); last == b.number-1 {
		b.await(b.number + 1)
	} else {
		b.await(last + 1)
	}
	return read
}

// unread returns the bytes that wait in the sockets that events name, some of them twice.
func unread(events []unix.EpollEvent) (bytes int) {
	seen := make(map[int32]bool, len(events))
	for _, e := range events {
		if !seen[e.Fd] {
			seen[e.Fd] = true
			bytes += kernel.Unread(int(e.Fd))
		}
	}
	return bytes
}

// asked notes that a client has been read, and reports whether an earlier request is still unanswered.
func (b *beat) asked() (overlaps bool) { return b.unanswered.Load() || b.unanswered.Swap(true) }

// answering notes that a client is about to be written to.
func (b *beat) answering() {
	if b.unanswered.Load() {
		b.unanswered.Store(false)
	}
}

// heardOverlaps notes that so many clients have just been read while a request was unanswered.
func (p *Poller) heardOverlaps(now time.Duration, n int) {
	b := &p.beat
	if last := b.last(now); n > 0 && !b.busy && b.overlap(last, n) {
		p.watchClients(0)
		b.await(last + 1)
	}
}

func (p *Poller) watchClients(events uint32) {
	_ = control(p.urgent, unix.EPOLL_CTL_MOD, p.clients, events) // it fails only for a bad argument
}
