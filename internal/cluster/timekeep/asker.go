package timekeep

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// While a round is out, the next waits for leastGap, and for one part in overlap of the time that the oldest has taken.
	// So a slow network gets several rounds in flight, and a dead one few.
	leastGap = 200 * time.Microsecond
	overlap  = 4
	// A round without a relay costs two packets for each keeper, so rounds that a short queue has made slow would keep it up.
	// They leave half of their usual time apart, but that never holds one back for more than longestWaitToLeave.
	longestWaitToLeave = 5 * time.Millisecond
	// A round is late after the usual time and four times its usual spread, as in TCP, but never before leastPatience.
	leastPatience = 10 * time.Millisecond
	// longestRetry bounds the time between two rounds while none ends.
	longestRetry = 100 * time.Millisecond
	// probeEvery is how often a node that has changed relays also asks those that it would rather use.
	probeEvery = 250 * time.Millisecond
	// stallAfter is how long a node goes without the round that it needs before it refuses writes, and no longer queues them.
	stallAfter = 2 * time.Second
	// There is a gap if the clock moves by more than shortestGap and twice the usual time of a round, or else by more than longestGap,
	// from the offer of one round to the end of the next. That is what a pause, a revert or an outage looks like.
	shortestGap, longestGap = 20 * time.Millisecond, 200 * time.Millisecond
)

// asker gets the rounds that its node's writes need.
type asker struct {
	*host
	// Rounds are numbered from 1 as they leave. heard <= sent, and wanted <= sent+1.
	sent, heard, wanted uint64
	// quorumAcked may be read without the mutex.
	quorumAcked atomic.Int64
	wantedAck   int64
	last        result
	waiters     []waiter
	// lastOffer is that of the round heard.
	lastOffer int64

	// flights are the rounds after heard, oldest first.
	flights []flight
	// since is when the wait for a result began, or 0 if none is needed.
	since time.Duration
	// stalled says that it has lasted for stallAfter. The asker goes on asking until it ends, though nobody waits.
	stalled, closed bool
	// usual and spread follow the time that rounds take.
	usual, spread time.Duration

	// relays is from RelaysOf, for the members and the epoch in routed. current is the place in it of the one that is asked first.
	relays  []uint32
	routed  [2]uint64
	current int
	// learnt is when the first round of the present epoch left. A wait for that is no relay's fault.
	learnt time.Duration
	// probe is the last round that also went to the relays before current.
	probe flight
}

type flight struct {
	number, id uint64
	offer      int64
	sent       time.Duration
	epoch      *pb.Epoch
	// widened says that it went to further relays because a result was late. The first of them to answer is kept.
	widened bool
}

// result is what a round has shown. See pb.RoundMessage for highest.
type result struct {
	highest int64
	epoch   *pb.Epoch
}

// waiter waits for a quorum ack of a timestamp or, if that is 0, for a round, which is a new one unless it names one.
type waiter struct {
	awaitAck int64
	round    uint64
	done     func(last result, ok bool)
}

func (a *asker) want() uint64 {
	a.wanted = a.sent + 1
	return a.wanted
}

func (a *asker) wantAck(at int64) {
	a.Clock.Forward(at)
	a.wantedAck = max(a.wantedAck, at)
}

func (a *asker) raiseQuorumAcked(at int64) {
	for old := a.quorumAcked.Load(); at > old && !a.quorumAcked.CompareAndSwap(old, at); old = a.quorumAcked.Load() {
	}
}

func (a *asker) add(w waiter) {
	before := a.due()
	if w.awaitAck != 0 {
		a.wantAck(w.awaitAck)
	} else if w.round == 0 {
		w.round = a.want()
	}
	if !a.end(w) {
		a.waiters = append(a.waiters, w)
	}
	a.wake = a.wake || a.due() < before
}

// end lets a waiter go if it has what it waits for, or will not get it soon.
func (a *asker) end(w waiter) bool {
	last, ok := a.last, w.round <= a.heard && w.awaitAck <= a.quorumAcked.Load()
	if ok || a.stalled {
		a.released = append(a.released, func() { w.done(last, ok) })
	}
	return ok || a.stalled
}

func (a *asker) release() { a.waiters = slices.DeleteFunc(a.waiters, a.end) }

func (a *asker) patience() time.Duration { return max(leastPatience, a.usual+4*a.spread) }

// afterGap reports whether a round that ended now would follow a gap.
func (a *asker) afterGap() bool {
	return a.Clock.Now()-a.lastOffer > min(shortestGap+2*a.usual, longestGap).Microseconds()
}

// newID returns that of a round. A machine that is reverted draws the same random numbers again, but not at the same times.
func (h *host) newID() uint64 { return h.Runtime.Uint64() ^ uint64(h.Clock.Now()) }

// due returns when the next round is to leave.
func (a *asker) due() time.Duration {
	switch {
	case a.closed || !a.stalled && len(a.waiters) == 0 && a.wanted <= a.heard && a.wantedAck <= a.quorumAcked.Load():
		return sched.Forever
	case len(a.flights) == 0:
		return 0
	}
	last := a.flights[len(a.flights)-1]
	waited := last.sent - a.since
	if a.wanted > last.number || a.wantedAck > last.offer {
		due := last.sent + min(max(leastGap, waited/overlap), longestRetry)
		if a.size() <= directUpTo {
			due = max(due, last.sent+min(a.usual/2, longestWaitToLeave))
		} else if pause := a.relayPause(); pause > sched.BeatEvery {
			// Of the asks that come within one of its pauses a relay answers only the last, so this waits for that pause's last beat.
			due = max(due, last.sent+pause-(time.Duration(last.offer)*time.Microsecond)%pause)
		}
		return due
	}
	return last.sent + min(max(a.patience(), waited/2), longestRetry)
}

// step sends a round if one is due. A retry is a new round, since answers to different offers must not add up.
func (a *asker) step(now time.Duration) {
	if due := a.due(); due == sched.Forever {
		a.since, a.flights = 0, a.flights[:0]
		return
	} else if now < due {
		return
	}
	if a.since = cmp.Or(a.since, now); now-a.since >= stallAfter && !a.stalled {
		a.stalled, a.wake = true, true
		a.release()
	}
	a.sent++
	f := flight{number: a.sent, id: a.newID(), sent: now, epoch: a.Epochs.Current()}
	f.offer = a.Clock.Now()
	m := &pb.RoundMessage{Kind: pb.RoundMessage_ASK, Id: f.id, Version: version(f.epoch), Clock: f.offer, Physical: a.Clock.Physical()}
	m.Hurried = slices.ContainsFunc(a.waiters, func(w waiter) bool { return w.round == f.number })
	f.widened = a.route(f, func(relay uint32) { a.post(relay, m) })
	a.flights = append(slices.DeleteFunc(a.flights, func(old flight) bool { return now-old.sent > flightLife }), f)
}

// route chooses the relays for a round. That is one, until a result is late. Each further relay takes four times as long
// a wait, so that a hiccup of the keepers does not bring every node to their door. The last is whichever neighbour has
// been heard from, for a node that can reach neither its relays nor the keepers.
func (a *asker) route(f flight, ask func(relay uint32)) (widened bool) {
	a.size()
	if routed := [2]uint64{uint64(a.members.changes), version(f.epoch)}; routed != a.routed {
		if routed[1] != a.routed[1] {
			a.learnt = f.sent
		}
		relays := append(RelaysOf(a.Self, a.members.active, f.epoch), 0)
		if a.current > 0 { // the better ones are probably still silent
			a.current = max(0, slices.Index(relays, a.relays[a.current]))
		}
		a.routed, a.relays = routed, relays
	}
	spare := len(a.relays) - 1
	width := 1
	for wait := a.patience(); f.sent-max(a.since, a.learnt) >= min(wait, stallAfter/2) && width <= spare; wait *= 4 {
		width++
	}
	if n := a.Neighbour(); width > 1 && !slices.Contains(a.relays[:spare], n) {
		a.relays[spare] = n
	}
	probes := a.current > 0 && f.sent-a.probe.sent >= probeEvery
	if probes {
		a.probe = f
	}
	for i, relay := range a.relays {
		rank := i // the current one comes first, and the others keep their order
		if i == a.current {
			rank = 0
		} else if i < a.current {
			rank++
		}
		if relay != 0 && (rank < width || probes && i < a.current) {
			ask(relay)
		}
	}
	return width > 1
}

func (a *asker) takeResult(now time.Duration, from uint32, m *pb.RoundMessage) {
	place := slices.Index(a.relays, from)
	if m.Id == a.probe.id && now-a.probe.sent < a.patience() && place >= 0 {
		a.current = min(a.current, place)
	}
	i := slices.IndexFunc(a.flights, func(f flight) bool { return f.id == m.Id })
	if i < 0 || m.Version < version(a.flights[i].epoch) || a.closed {
		return
	}
	f := a.flights[i]
	if a.takeClock(m); a.InDoubt != nil && a.InDoubt() {
		return
	}
	a.raiseQuorumAcked(m.QuorumAcked)
	// Only the loop knows of the writes that wait to be stamped.
	a.wake = a.wake || a.heard < a.wanted
	a.heard, a.last, a.stalled = f.number, result{m.Highest, cmp.Or(m.Epoch, f.epoch)}, false
	a.lastOffer = f.offer
	if f.widened && place >= 0 && m.Version == version(f.epoch) {
		a.current = place
	}
	took := now - f.sent
	if from == a.Self && place > 0 {
		// A relay needs two trips and a wait for this one. By the node's own pace it would always be late, and never be asked again.
		took *= 3
	}
	if m.Version == version(f.epoch) { // or it has waited for an epoch to open
		a.usual = cmp.Or(a.usual, min(took, longestRetry))
		took = min(took, 2*a.patience()) // one long outage says little about the next round
		a.spread += ((took - a.usual).Abs() - a.spread) / 4
		a.usual += (took - a.usual) / 8
	}

	before := a.due()
	if a.flights, a.since = slices.Delete(a.flights, 0, i+1), 0; len(a.flights) > 0 {
		a.since = a.flights[0].sent
	}
	a.release()
	a.wake = a.wake || a.due() < before
}
