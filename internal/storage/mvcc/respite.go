package mvcc

import (
	"sync"
	"time"
)

// When callers are queueing for the cores, whatever a compaction takes is taken from them. So at the
// start of an overload compactions stop, and level 0 takes up the writes. That is a loan: reads slow as
// it grows, and an overload that outlasts it has to pay it back.

const (
	// An overload is reports that span at least overloadTakes, which one stall does not give, with no gap of overloadLasts.
	overloadTakes = 500 * time.Millisecond
	overloadLasts = 2 * time.Second
	// longestRespite is for an overload that writes too little to fill level 0.
	longestRespite = time.Minute
	// deepestRespite leaves time to catch up before writes are refused.
	deepestRespite = hurryAt * softSublevels
	// respiteStep is how often a stopped compaction looks whether it may go on.
	respiteStep = 50 * time.Millisecond
)

// respite is the part of an overload in which compactions stand still. An overload gets only one.
type respite struct {
	mu sync.Mutex
	// first and last are the overload's reports.
	first, last time.Time
	spent       bool
}

// Overloaded reports that callers are being held back for want of CPU.
func (e *Engine) Overloaded() {
	r, now := &e.upkeep.respite, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.last) >= overloadLasts {
		r.first, r.spent = now, false
	}
	r.last = now
}

func (r *respite) lasts(sublevels int32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spent = r.spent || sublevels >= deepestRespite || time.Since(r.first) > longestRespite
	return !r.spent && r.last.Sub(r.first) >= overloadTakes && time.Since(r.last) < overloadLasts
}

// sitOutOverload holds up a compaction, unless somebody is waiting for it.
func (u *upkeep) sitOutOverload() {
	for u.mayRest(false) && u.respite.lasts(u.sublevels.Load()) {
		time.Sleep(respiteStep)
	}
}
