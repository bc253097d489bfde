package transport

import "time"

const (
	firstWindow = 256 << 10
	// A window may reach nearWindow, and as many times that as the round trip has milliseconds, up to farWindow.
	nearWindow, farWindow = 1 << 20, 16 << 20
	// queueTarget is how long chunks may queue on the way before the window shrinks. It is
	// above the delays of a busy machine's scheduler, and far below what a lease can bear.
	queueTarget = 20 * time.Millisecond
)

// congestionWindow bounds the chunks that are in flight, since every later frame waits behind those. It follows what the
// network carries in a round trip, by the delay that credits show. The zero value is ready.
type congestionWindow struct {
	size, inFlight int
	// base is the round trip of the last chunk that had no other ahead of it. timing says that one is in flight.
	base   time.Duration
	timing bool
}

// take reserves room for a chunk. One may always be in flight.
func (w *congestionWindow) take(bytes int) bool {
	if w.size == 0 {
		w.size = firstWindow
	}
	if w.inFlight > 0 && w.inFlight+bytes > w.size {
		return false
	}
	w.timing = w.timing || w.inFlight == 0
	w.inFlight += bytes
	return true
}

// credit takes back the room of chunks, the first of which left roundTrip ago. It reports whether so many were in flight.
func (w *congestionWindow) credit(roundTrip time.Duration, bytes int) bool {
	if w.inFlight -= bytes; w.timing || roundTrip < w.base {
		w.base, w.timing = roundTrip, false
	}
	if roundTrip-w.base > queueTarget {
		// At its least the window lets the link drain, so a network that has become longer gets a new base.
		w.size = max(w.size-bytes/2, chunkBytes)
	} else {
		most := min(max(w.base.Milliseconds(), 1), farWindow/nearWindow) * nearWindow
		w.size = min(w.size+bytes/2, int(most))
	}
	return w.inFlight >= 0
}
