package route

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Work that a node cannot get to should wait with its caller. There it holds no lock and none of the
// node's memory, delays no heartbeat, and can be dropped for nothing. So a router limits the requests
// that it has in flight to each node, and queues the others. The limit falls by a share in each round
// trip in which the node says that it is busy, and otherwise rises more slowly, so that routers that
// share a node come to equal limits.

const (
	minInFlight, maxInFlight = 4, 8192
	// In a round trip the limit falls to this share, or rises by this many times its square root.
	fallTo, riseBy = 0.8, 2
	// A request stops counting after one or two of these. By then it is waiting for a lock or a leader,
	// which costs the node little and must not shut out the requests for other keys.
	inFlightAge = 100 * time.Millisecond
)

// throttle limits the requests in flight to one node.
//
// It has no lock. When a leader is lost, tens of thousands of calls leave one throttle and enter
// another at once, and a line for a mutex that long takes hundreds of milliseconds to clear.
type throttle struct {
	rt sched.Runtime

	limit  atomic.Uint64 // the bits of a float64
	flight atomic.Uint64 // a flight
	// cuts counts the times that the limit fell. Only a request sent since the last can say if that was enough.
	cuts atomic.Uint32
	// tryTime is a running mean of how long the tries that had waited then took.
	tryTime atomic.Int64

	// waiting counts the waiters. Whoever raises it from 0 starts usher, which ends when it takes it back there.
	waiting atomic.Int64
	// arrivals lists the waiters that usher has not seen yet, newest first.
	arrivals atomic.Pointer[waiter]
	stirred  sched.Signal
	// periodEnds belongs to usher.
	periodEnds time.Duration
}

// flight counts the requests in flight that were let through in this period, and in the last.
type flight uint64

const (
	oneYoung  flight = 1
	oneOld    flight = 1 << 24
	onePeriod flight = 1 << 48
)

func (f flight) young() flight  { return f % oneOld }
func (f flight) count() float64 { return float64(f.young() + f%onePeriod/oneOld) }
func (f flight) period() uint16 { return uint16(f / onePeriod) }
func (f flight) aged() flight   { return f - f%onePeriod + onePeriod + f.young()*oneOld }

// without takes out a request that was let through in a period, if it still counts.
func (f flight) without(period uint16) flight {
	switch f.period() - period {
	case 0:
		return f - oneYoung
	case 1:
		return f - oneOld
	}
	return f
}

// place is one request's share of the limit.
type place struct {
	period uint16
	cuts   uint32
	// dequeued is when its wait ended, on the monotonic clock, or 0 if it had none.
	dequeued time.Duration
}

type waiter struct {
	wake sched.Signal
	place
	// settled is set by usher once place is valid, or else by the caller as it gives up.
	settled atomic.Bool
	age     int64
	next    *waiter
}

// turn is a waiter's position: oldest call first. So a call that has waited out the loss of one
// leader does not start again behind those that began after it.
type turn struct {
	age, number int64
	waiter      *waiter
}

func (a turn) before(b turn) bool { return a.age < b.age || a.age == b.age && a.number < b.number }

func (t *throttle) init(rt sched.Runtime) {
	t.rt, t.stirred = rt, rt.NewSignal()
	t.setLimit(maxInFlight)
}

func (t *throttle) setLimit(limit float64) { t.limit.Store(math.Float64bits(limit)) }

// full may be outdated at once, which lets in one request too many for each processor at most.
func (t *throttle) full() bool {
	return flight(t.flight.Load()).count() >= math.Float64frombits(t.limit.Load())
}

func (t *throttle) take() place {
	return place{period: flight(t.flight.Add(uint64(oneYoung))).period(), cuts: t.cuts.Load()}
}

func (t *throttle) update(change func(flight) flight) {
	for f := t.flight.Load(); !t.flight.CompareAndSwap(f, uint64(change(flight(f)))); f = t.flight.Load() {
	}
}

// enter returns a place, or else a waiter to await.
func (t *throttle) enter(urgent bool, age int64) (place, *waiter) {
	if urgent || t.waiting.Load() == 0 && !t.full() {
		return t.take(), nil
	}
	w := &waiter{wake: t.rt.NewSignal(), age: age}
	if t.waiting.Add(1) == 1 {
		t.rt.Go(t.usher)
	}
	for w.next = t.arrivals.Load(); !t.arrivals.CompareAndSwap(w.next, w); w.next = t.arrivals.Load() {
	}
	t.stir()
	return place{}, w
}

func (t *throttle) stir() {
	if t.waiting.Load() > 0 && !t.full() {
		t.stirred.Notify()
	}
}

// await reports whether the waiter got a place before ctx ended.
func (t *throttle) await(ctx context.Context, w *waiter) bool {
	return w.wake.Wait(ctx, sched.Forever) || w.settled.Swap(true)
}

// leave gives a place back. resp is nil if the request was not sent.
func (t *throttle) leave(p place, resp *pb.Response) {
	if resp != nil && p.dequeued != 0 {
		mean := t.tryTime.Load()
		t.tryTime.CompareAndSwap(mean, mean+(int64(t.rt.Mono()-p.dequeued)-mean)/16)
	}
	bits := t.limit.Load()
	switch {
	case resp == nil || p.cuts != t.cuts.Load():
	case resp.Busy:
		if t.cuts.CompareAndSwap(p.cuts, p.cuts+1) {
			t.fall()
		}
	case resp.Error == nil:
		t.rise(bits)
	}
	t.update(func(f flight) flight { return f.without(p.period) })
	t.stir()
}

// fall lowers the limit to a share of what is in flight.
func (t *throttle) fall() {
	t.setLimit(max(minInFlight, fallTo*min(math.Float64frombits(t.limit.Load()), flight(t.flight.Load()).count())))
}

// rise raises the limit from the given bits. A rise that loses a race is dropped, so that it cannot undo a fall.
func (t *throttle) rise(bits uint64) {
	if limit := math.Float64frombits(bits); limit < maxInFlight {
		t.limit.CompareAndSwap(bits, math.Float64bits(min(maxInFlight, limit+riseBy/math.Sqrt(limit))))
	}
}

// usher fills free places from the queue, and ends periods, for as long as anyone waits.
func (t *throttle) usher() {
	queue, seen := btree.NewG(16, turn.before), int64(0)
	for {
		now := t.rt.Mono()
		if now >= t.periodEnds {
			t.update(flight.aged)
			t.periodEnds = now + inFlightAge
		}
		for _, w := range slices.Backward(t.takeArrivals()) {
			seen++
			queue.ReplaceOrInsert(turn{w.age, seen, w})
		}
		for queue.Len() > 0 && !t.full() {
			first, _ := queue.DeleteMin()
			if t.admit(first.waiter); t.waiting.Add(-1) == 0 {
				return
			}
		}
		t.stirred.Wait(context.Background(), t.periodEnds-now)
	}
}

func (t *throttle) takeArrivals() (arrived []*waiter) {
	for w := t.arrivals.Swap(nil); w != nil; {
		arrived = append(arrived, w)
		w.next, w = nil, w.next
	}
	return arrived
}

func (t *throttle) admit(w *waiter) {
	if w.place = t.take(); w.settled.Swap(true) {
		t.leave(w.place, nil)
	} else {
		w.wake.Notify()
	}
}

var errThrottled = pb.Errorf(pb.Code_OVERLOADED, "it is too busy, and earlier requests are still waiting to be sent to it")

// isTraffic reports whether the call reads or writes a user's keys.
func (c *call) isTraffic() bool {
	return !c.req.Meta && (c.txn != nil || c.req.GetGet() != nil || c.req.GetPage() != nil)
}

// isUrgent reports whether the try is the first of a later step of an update. That has had its wait, and others may be queueing for its keys.
func (c *call) isUrgent() bool {
	return len(c.causes) == 0 && (c.txn.GetYields() || c.req.GetGet().GetClaim() != nil)
}

// awaitPlace returns a place in a throttle, and the time that is then left for the try. If that is 0 the call has no place.
// Either it has run out of time, and gets a refusal, or its choice of node is outdated.
func (c *call) awaitPlace(t *throttle, timeout time.Duration, outdated func() bool) (_ place, left time.Duration, refusal *pb.Response) {
	p, w := t.enter(c.isUrgent(), c.age)
	if w == nil {
		return p, timeout, nil
	}
	if c.bound(); !t.await(c.ctx, w) {
		return p, 0, &pb.Response{Error: errThrottled}
	}
	// The head of a long queue is about to give up, and would be served for nothing.
	p, timeout = w.place, c.timeLeft()
	needed := max(min(c.budget/8, lastTry), min(c.budget/4, 2*time.Duration(t.tryTime.Load())))
	if timeout == 0 || c.r.rt.Remaining(c.ctx) < needed {
		t.leave(p, nil)
		sched.Sleep(c.ctx, c.r.rt, lastTry)
		return p, 0, &pb.Response{Error: errThrottled}
	}
	if outdated() {
		t.leave(p, nil)
		return p, 0, nil
	}
	p.dequeued = c.r.rt.Mono()
	return p, timeout, nil
}

// tryInTurn is try for a request to a range. If that is a user's, it first waits for a place.
// It returns nil, with nothing sent, if by then the choice of node is outdated.
func (c *call) tryInTurn(node uint32, timeout time.Duration, outdated func() bool) *pb.Response {
	if !c.isTraffic() {
		return c.try(target{node: node}, timeout)
	}
	t := &c.r.link(node).throttle
	p, timeout, refusal := c.awaitPlace(t, timeout, outdated)
	if timeout == 0 {
		return refusal
	}
	resp := c.try(target{node: node}, timeout)
	t.leave(p, resp)
	return resp
}
