package rewind

import (
	"cmp"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Each round reads what was written during the one before, so the rounds shrink only if reading is faster than writing.
// The writers of the job's keys are therefore limited to a share of the reading's speed, and each round has that share of the last one's writes.
//
// The speed is that of the last round, or less once the present one has shown that it is slower. An attempt's first round
// tells nothing of it, since it has other work, and so has only the limit of an earlier attempt. The ranges are given one ceiling for each, which
// moves until their sum is the limit. So only the busiest are slowed, and they get all that the others leave.

const (
	// writersShare is of the reading's speed. journal/rounds-that-converge.md has what other shares gave.
	writersShare = 0.5
	// A round may be slow for other reasons than its writes. So the writers keep at least this much of their rate in the round before.
	leastKept = 0.25
	// For the same reason, so many writes on each node are taken to fit in the fence, until a round has shrunk in both
	// its writes and its time, to at most this part of the one before.
	fewWrites, shrunk = 500, 0.75
	// Each reading that is late inside the fence halves what is taken to fit, but at most so many times.
	mostHalvings = 8
)

// pacing is what a job knows of its reading and its writers. It is safe for concurrent use, and its times are monotonic.
type pacing struct {
	mu sync.Mutex
	// best is the most writes that any round has read in a second, and late counts the readings that have run out of time inside the fence.
	best float64
	late int
	// shown says that the rounds' time has been seen to follow their writes.
	shown bool
	attemptPacing
}

// attemptPacing is the part that each attempt learns anew.
type attemptPacing struct {
	// The latest round began at began. It reads about reading writes, and unread have been made since.
	began           time.Duration
	running         bool
	reading, unread float64
	// outage is how much of it some range has been silent for, which says nothing of the reading's speed.
	outage time.Duration
	// The last round to end lasted for took, less its outage, and read so many writes. speed is the latest that is known, or 0.
	took        time.Duration
	read, speed float64

	// The writes have been counted up to counted, and are taken to go on at rate. heard says that the ranges have told of it, and writing is on how many nodes.
	counted time.Duration
	rate    float64
	heard   bool
	writing int

	// stall is how long the reading inside the fence should take.
	stall time.Duration
	// limit is for all the writers together, and ceiling for each of a range's streams. 0 is none.
	limit, ceiling float64
}

// restart comes before an attempt's first round. Unless the ranges are to be asked, nothing is taken to be written.
func (p *pacing) restart(now time.Duration, asks bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.attemptPacing
	if p.attemptPacing = (attemptPacing{began: now, counted: now, heard: !asks}); last.ceiling > 0 {
		p.speed, p.limit, p.ceiling = last.speed, last.limit, last.ceiling // or steady setbacks would let the writers run away
	}
}

// count brings the counts up to the present. If the rate has only now been heard, some of the time may belong to the round before.
func (p *pacing) count(now time.Duration) {
	if p.heard {
		p.reading += p.rate * min(max(p.began-p.counted, 0), p.took).Seconds()
		p.unread += p.rate * (now - max(p.began, p.counted)).Seconds()
		p.counted = now
	}
}

// begin starts a round.
func (p *pacing) begin(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(now)
	p.began, p.running, p.reading, p.unread, p.outage = now, true, p.unread, 0, 0
}

// spent returns how long the round has had to read.
func (p *pacing) spent(now time.Duration) time.Duration {
	return max(now-p.began-p.outage, time.Millisecond)
}

// fitting returns how many writes can be read inside the fence.
func (p *pacing) fitting(speed float64) float64 {
	few := fewWrites
	if !p.shown {
		few *= max(p.writing, 1)
	}
	return max(float64(few), max(p.best, speed)*p.stall.Seconds()) / float64(int(1)<<min(p.late, mostHalvings))
}

// fits reports whether what has been written since the round began can be read within a stall.
func (p *pacing) fits(now, stall time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(now)
	p.stall = stall
	return now-p.began <= stall || p.heard && p.unread <= p.fitting(p.reading/p.spent(now).Seconds())
}

// end ends a round, and returns how things then stand.
func (p *pacing) end(now, stall time.Duration) attemptPacing {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(now)
	took := p.spent(now)
	p.shown = p.shown || p.reading < shrunk*p.read && took.Seconds() < shrunk*p.took.Seconds()
	p.running, p.took, p.read, p.stall = false, took, p.reading, stall
	p.speed = cmp.Or(p.reading/took.Seconds(), p.speed)
	p.best = max(p.best, p.speed)
	return p.attemptPacing
}

// noteLate follows a reading that has run out of time inside the fence.
func (p *pacing) noteLate() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.late++
}

func (p *pacing) inRound() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running
}

// writeRates totals the ranges' answers to one asking.
type writeRates struct {
	pb.WriteRates
	// nodes is at most how many lead the ranges that have been written, and missed says that some range did not answer.
	nodes  int
	missed bool
}

// hear takes the writers' latest rates, and returns the next ceiling.
func (p *pacing) hear(now time.Duration, r *writeRates) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.missed {
		p.outage += now - max(p.began, p.counted)
	}
	p.rate, p.heard, p.writing = r.Passed, true, r.nodes
	if p.count(now); !p.running {
		return p.ceiling
	}
	if p.reading > 0 {
		atMost := p.reading / p.spent(now).Seconds()
		// Nothing is gained by leaving the fence much less than fits.
		least := max(leastKept*p.reading, 0.75*p.fitting(0)) / p.took.Seconds()
		p.limit = max(writersShare*min(atMost, cmp.Or(p.speed, atMost)), least)
	}
	if p.limit > 0 && r.Paid > p.limit || p.ceiling > 0 {
		p.ceiling = p.limit * cmp.Or(r.Busiest, 1) / cmp.Or(r.Paid, 1)
	}
	return p.ceiling
}
