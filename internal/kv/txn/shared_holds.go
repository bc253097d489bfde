package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A read that holds one range while it waits for another slows the writers of both. If a crowd of reads each did
// so, the slow writers would make every read wait, and the crowd would never clear. So a node's reads of the same keys
// take their holds in rounds, and those that have waited share one. It begins after they have all arrived and ends
// before any returns, so its timestamp is current for each.
//
// One read's stuck key fails a round for all who share it. Hence a read shares with fewer each time that it has failed.
// Those that have come to share with none take turns only with each other, and so does any read that wants all the keys of one.

const (
	// mostSharers is for a first try, and falls to a quarter with each failure.
	mostSharers, sharedTries = 64, 3
	// roundLimit is how long a round keeps others from starting. One that takes longer is stuck, or far from its ranges.
	roundLimit = 200 * time.Millisecond
	// sharedLimit bounds the wait for a shared round's holds, by when the first have expired.
	sharedLimit = 500 * time.Millisecond
)

// reader is one try of one read.
type reader struct {
	spans            []*pb.Span
	ranges, failures int
	age              int64
	wake             sched.Signal
	// suspect says that it wants all the keys of a reader that has failed alone.
	suspect bool
	// round is nil while the reader waits for one.
	round *holdRound
}

func (r *reader) shares() bool { return r.failures < sharedTries && !r.suspect }

func (r *reader) takesTurnsWith(other *reader) bool { return r.shares() == other.shares() }

// holdRound is a try that some readers share. The first of them makes it.
type holdRound struct {
	readers []*reader
	spans   []*pb.Span
	age     int64
	began   time.Duration

	// The rest is its outcome.
	ended    bool
	at       int64
	distance time.Duration
	err      error
}

// holdRounds has a node's readers. Its mutex also guards each reader's round, and each round's outcome.
type holdRounds struct {
	mu      sync.Mutex
	waiting []*reader
	running []*holdRound
}

// freezeInRound is freeze for a read that may share its try with others.
func (c *Coordinator) freezeInRound(ctx context.Context, r *reader, distance *time.Duration) (int64, error) {
	r.wake = c.rt.NewSignal()
	round := c.awaitRound(ctx, r)
	if round == nil {
		return 0, pb.Errorf(pb.Code_CONFLICT, "it is waiting for other reads of the same keys")
	}
	shared := len(round.readers) > 1
	if round.readers[0] == r {
		if shared {
			var cancel context.CancelFunc
			ctx, cancel = c.rt.WithTimeout(c.life, min(c.rt.Remaining(ctx), sharedLimit+2**distance)) // the others still want it if this one is cancelled
			defer cancel()
		}
		at, err := c.freeze(ctx, round.spans, round.age, distance)
		c.holds.end(round, at, *distance, err, c.rt.Mono())
	}
	if *distance = round.distance; round.err != nil && shared {
		// The cause may be another's, and name another's keys.
		return 0, pb.Errorf(pb.Code_CONFLICT, "the holds that it shared with other reads were not granted")
	}
	return round.at, round.err
}

// awaitRound returns a round that r must make, or one that has ended. It returns nil if ctx ends first.
func (c *Coordinator) awaitRound(ctx context.Context, r *reader) *holdRound {
	h := &c.holds
	h.add(r)
	for ; ; r.wake.Wait(ctx, roundLimit) {
		leaving := ctx.Err() != nil
		if round := h.roundFor(r, leaving, c.rt.Mono()); round != nil || leaving {
			return round
		}
	}
}

func (h *holdRounds) add(r *reader) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r.suspect = slices.ContainsFunc(h.waiting, func(other *reader) bool {
		return other.failures > sharedTries && !slices.ContainsFunc(other.spans, func(s *pb.Span) bool { return !keys.Covers(r.spans, s) })
	})
	if r.failures == sharedTries && !r.suspect { // every failure so far may have been another's
		h.waiting = slices.Insert(h.waiting, 0, r)
	} else {
		h.waiting = append(h.waiting, r)
	}
}

// roundFor is one look of awaitRound.
func (h *holdRounds) roundFor(r *reader, leaving bool, now time.Duration) *holdRound {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.round == nil {
		h.begin(r, now)
	}
	if r.round != nil && (r.round.ended || r.round.readers[0] == r) {
		return r.round
	}
	if leaving {
		h.waiting = slices.DeleteFunc(h.waiting, func(other *reader) bool { return other == r })
	}
	return nil
}

// mustWait reports whether a round has some of a waiting reader's keys, or the reader that has waited longest wants some.
// A wide read would otherwise never find all of its keys free at once.
func (h *holdRounds) mustWait(r *reader, now time.Duration) bool {
	if oldest := h.waiting[slices.IndexFunc(h.waiting, r.takesTurnsWith)]; oldest != r && keys.Meet(oldest.spans, r.spans) {
		return true
	}
	return slices.ContainsFunc(h.running, func(o *holdRound) bool {
		return now-o.began < roundLimit && r.takesTurnsWith(o.readers[0]) && keys.Meet(o.spans, r.spans)
	})
}

// begin gives a waiting reader a round, with others that want its keys, unless one is in its way.
func (h *holdRounds) begin(first *reader, now time.Duration) {
	if h.mustWait(first, now) {
		return
	}
	round := &holdRound{readers: []*reader{first}, spans: first.spans, age: first.age, began: now}
	first.round, h.running = round, append(h.running, round)
	most, ranges := mostSharers>>(2*first.failures), first.ranges
	for _, r := range h.waiting {
		if len(round.readers) >= most || !first.shares() {
			break
		}
		fits := ranges+r.ranges <= keys.MaxCurrentRanges && len(round.spans)+len(r.spans) <= fewSpans
		if r != first && r.shares() && r.failures == first.failures && fits && keys.Meet(round.spans, r.spans) {
			r.round, round.readers, round.age, ranges = round, append(round.readers, r), min(round.age, r.age), ranges+r.ranges
			round.spans = keys.Normalize(slices.Concat(round.spans, r.spans))
		}
	}
	h.waiting = slices.DeleteFunc(h.waiting, func(r *reader) bool { return r.round != nil })
	first.wake.Notify()
}

// end gives a round's readers its outcome, and lets in those who waited for it.
func (h *holdRounds) end(round *holdRound, at int64, distance time.Duration, err error, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	round.ended, round.at, round.distance, round.err = true, at, distance, err
	h.running = slices.DeleteFunc(h.running, func(other *holdRound) bool { return other == round })
	for _, r := range round.readers[1:] {
		r.wake.Notify()
	}
	for _, r := range slices.Clone(h.waiting) {
		if r.round == nil {
			h.begin(r, now)
		}
	}
}
