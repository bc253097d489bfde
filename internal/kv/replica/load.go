package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// loadPeriod is how long requests are counted before the rate is renewed.
	loadPeriod = 5 * time.Second
	// splitLoad is the rate, a second, above which a range splits so that its load can be spread.
	splitLoad = 10_000
	// overgrowth is how many times its size a range may reach while it holds history from before the window. That will go, and ranges never merge.
	overgrowth = 4
	// samples is how many keys are kept to choose a split key from, one from every sampleEvery requests.
	samples     = 64
	sampleEvery = 16
)

// load measures the requests that a replica gets.
type load struct {
	since    time.Duration
	requests uint32
	rate     uint32
	// keys has the latest sampled keys, in a ring.
	keys [][]byte
	next int
	// candidate is the middle of the last period's requests, if it was busy. proven is the one before, if it
	// divided that period's too. A stream of ascending keys has moved on by then, and no split would share it.
	candidate, proven []byte
}

func (l *load) count(q *Request) {
	if l.requests++; l.requests%sampleEvery != 0 || q.Meta || q.GetFindLeader() != nil {
		return
	}
	if len(l.keys) < samples {
		l.keys = append(l.keys, nil)
	}
	key := kinds.FirstKey(q.Request)
	l.keys[l.next] = append(l.keys[l.next][:0], key...)
	l.next = (l.next + 1) % samples
}

func (l *load) renew(now time.Duration) {
	if elapsed := now - l.since; elapsed >= loadPeriod {
		l.rate, l.requests, l.since = uint32(float64(l.requests)/elapsed.Seconds()), 0, now
		candidate := l.candidate
		l.candidate, l.proven = nil, nil
		if l.rate >= splitLoad {
			l.candidate = l.middle()
			if l.divides(candidate) {
				l.proven = candidate
			}
		}
		if l.rate == 0 {
			*l = load{since: now}
		}
	}
}

// divides reports whether key has at least a quarter of the sampled requests on each side.
func (l *load) divides(key []byte) bool {
	below := 0
	for _, sampled := range l.keys {
		if bytes.Compare(sampled, key) < 0 {
			below++
		}
	}
	return min(below, len(l.keys)-below) >= samples/4
}

// middle returns a key with a good share of the sampled requests on each side, or nil if one key has most.
func (l *load) middle() []byte {
	if len(l.keys) < samples {
		return nil
	}
	sorted := slices.SortedFunc(slices.Values(l.keys), bytes.Compare)
	for _, key := range sorted[samples/2 : samples*3/4] {
		if bytes.Compare(sorted[samples/4], key) < 0 {
			return slices.Clone(key)
		}
	}
	return nil
}

// SplitPlan says why and where a range should split.
type SplitPlan struct {
	// Limit is set if the range has outgrown that size, and should be measured and split.
	Limit uint64
	// Key is otherwise where to split for load.
	Key []byte
}

// PlanSplit returns the split that a leader wants, if any.
func (r *Replica) PlanSplit() (plan SplitPlan, ok bool) {
	r.load.renew(r.now())
	limit := r.env.Window.Policy.GetSettings().GetRangeBytes()
	if r.desc.Id == pb.MetaRange || limit == 0 || !r.mayLog() {
		return plan, false
	}
	if r.applied.Bytes > limit && (r.applied.Bytes/overgrowth > limit || !r.Maintenance.hasExpiredHistory()) {
		return SplitPlan{Limit: limit}, true
	}
	return SplitPlan{Key: r.load.proven}, r.load.proven != nil
}

// Measured corrects the estimate of the replica's size by the error found in an earlier one.
func (r *Replica) Measured(estimate, actual uint64) {
	r.applied.Bytes = max(r.applied.Bytes+actual, estimate) - estimate
}
