package fair

import (
	"math"
	"slices"
	"time"
)

const (
	reviewEvery = 10 * time.Millisecond
	// A user's demand is averaged over about so many reviews.
	demandMemory = 4
	// A user counts as present for so long after a request.
	presentFor = time.Second
	// Nobody is held back for a user with fewer requests a second than this, such as a health check. That can halve a node's peak.
	// Callers whom a flood slows make fewer, so it is enough for heavyDelay to have leastInFlight on average.
	leastRate, leastInFlight = 50, 0.5
	// A user is light if its demand is under this share of the highest.
	lightShare = 0.25
	// The window shrinks while the node's delay is over lightDelay, if a light user is present. That costs
	// throughput, so among heavy users, who would only wait here instead, it shrinks over heavyDelay.
	lightDelay, heavyDelay = time.Millisecond, 10 * time.Millisecond
	// Without a flood the bound is reliefDelay, at which a node is busy whoever its users are. A service that has been over the peak
	// for long counts as a flood, but its queue keeps growing. So that bound also holds for reliefFor after a queue has nearly overflowed.
	reliefFor, reliefDelay = 30 * time.Second, 40 * time.Millisecond
	// The smallest window has leastPerCore requests for each core, which is about two milliseconds of work.
	leastPerCore = 64
	// unlimited is a window that nobody fills.
	unlimited = 1 << 20
	// A request stops counting after one or two of these. By then it is waiting for a lock or a leader,
	// which costs the node little and must not shut out its user's other requests.
	agesAfter = 50 * time.Millisecond
)

// window is how many requests each user may have in flight.
type window struct {
	size, least                   int
	reviewed, aged, relievedUntil time.Duration
}

func newWindow(cores int) window { return window{size: unlimited, least: leastPerCore * max(cores, 1)} }

// relieve follows a queue's near overflow. The usual growth would come too late, so the window opens at once to heavyDelay of work.
func (w *window) relieve(now time.Duration) {
	if now >= w.relievedUntil {
		w.size = max(w.size, w.least*int(heavyDelay/(2*time.Millisecond)))
	}
	w.relievedUntil = now + reliefFor
}

// review forgets the users that have gone, and adjusts the window, if that is due. It needs mu.
func (qs *Queues) review(now time.Duration) {
	w := &qs.window
	if now-w.reviewed < reviewEvery {
		return
	}
	elapsed := now - w.reviewed
	fade := math.Exp(-elapsed.Seconds())
	w.reviewed = now
	qs.users = slices.DeleteFunc(qs.users, func(u *user) bool {
		gone := len(u.waiting) == 0 && now-u.lastSeen > presentFor && u.paidUntil <= now
		if gone {
			delete(qs.byName, u.name)
		}
		return gone
	})
	ages := now-w.aged >= agesAfter
	if ages {
		w.aged = now
	}
	most, highest, regulars := 0, 0.0, 0
	for _, u := range qs.users {
		u.arrivals, u.usualInFlight = u.arrivals*fade, u.usualInFlight*fade+float64(u.inFlight.count())*(1-fade)
		if u.isFrequent() || u.usualInFlight >= leastInFlight {
			regulars++
		}
		u.demand += (float64(u.inFlight.count()+len(u.waiting)) - u.demand) / demandMemory
		u.pile.review(elapsed, u.demand, w.least)
		if most, highest = max(most, u.inFlight.count()), max(highest, u.demand); ages {
			u.inFlight.age()
		}
	}
	allowed := heavyDelay
	if now < w.relievedUntil || !slices.ContainsFunc(qs.users, func(u *user) bool { return u.pile.stays }) {
		allowed = reliefDelay
	} else if slices.ContainsFunc(qs.users, func(u *user) bool { return u.isFrequent() && u.isLive(now) && u.demand < lightShare*highest }) {
		allowed = lightDelay
	}
	switch {
	case regulars < 2:
		w.size = unlimited
	case qs.cfg.Delay() > allowed:
		w.size = max(w.least, min(w.size, most)*4/5)
	default:
		w.size = min(unlimited, w.size+w.size/16+1)
	}
}

func (u *user) isFrequent() bool { return u.arrivals >= leastRate }

// isLive leaves out a user who only reads history, as in a repair. Such reads give way to all others anyway.
func (u *user) isLive(now time.Duration) bool { return u.lastLive != 0 && now-u.lastLive <= presentFor }

// inFlight counts the unanswered requests that were let through in this period, and in the last.
type inFlight struct {
	young, old int
	period     uint32
}

func (f *inFlight) count() int { return f.young + f.old }
func (f *inFlight) age()       { f.young, f.old, f.period = 0, f.young, f.period+1 }

func (f *inFlight) add() (period uint32) {
	f.young++
	return f.period
}

func (f *inFlight) remove(period uint32) {
	switch f.period - period {
	case 0:
		f.young--
	case 1:
		f.old--
	}
}
