package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
)

const (
	// loadPeriod is how long requests are counted before the rate is renewed.
	loadPeriod = 5 * time.Second
	// splitLoad is the rate, a second, above which a range splits so that its load can be spread.
	splitLoad = 10_000
	// samples is how many keys are kept to choose a split key from, one from every sampleEvery requests.
	samples     = 64
	sampleEvery = 16
)

// load measures the requests that a replica gets.
type load struct {
	since    time.Duration
	requests uint32
	rate     uint32
	// busy counts the periods in a row above splitLoad.
	busy int
	// keys has the latest sampled keys, in a ring.
	keys [][]byte
	next int
	// rising counts up for each sampled write whose key is above the last one's, and down for each below.
	rising    int
	lastWrite []byte
}

func (l *load) count(q *Request) {
	if l.requests++; l.requests%sampleEvery != 0 || q.Meta {
		return
	}
	if len(l.keys) < samples {
		l.keys = append(l.keys, nil)
	}
	key := FirstKey(q.Request)
	l.keys[l.next] = append(l.keys[l.next][:0], key...)
	l.next = (l.next + 1) % samples
	if q.GetTxn() != nil {
		l.rising = min(max(0, l.rising+2*bytes.Compare(key, l.lastWrite)-1), samples)
		l.lastWrite = append(l.lastWrite[:0], key...)
	}
}

func (l *load) ascending() bool { return l.rising > samples/2 }

func (l *load) renew(now time.Duration) {
	if elapsed := now - l.since; elapsed >= loadPeriod {
		l.rate, l.requests, l.since = uint32(float64(l.requests)/elapsed.Seconds()), 0, now
		if l.busy++; l.rate < splitLoad {
			l.busy = 0
		}
		if l.rate == 0 {
			*l = load{since: now}
		}
	}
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
	// Full says that the range has outgrown its size, and should be measured and halved.
	Full bool
	// Key is where to split for load. With Full, it is the point that ascending keys have reached:
	// a split there leaves a full range behind rather than a half-empty one.
	Key []byte
}

// PlanSplit returns the split that a leader wants, if any.
func (r *Replica) PlanSplit() (plan SplitPlan, ok bool) {
	r.load.renew(r.now())
	limit := r.env.Window.Policy.GetSettings().GetRangeBytes()
	if r.desc.Id == pb.MetaRange || limit == 0 || !r.mayLog() {
		return plan, false
	}
	plan.Full = r.applied.Bytes > limit
	switch {
	case plan.Full && r.load.ascending():
		plan.Key = slices.Clone(r.load.lastWrite)
	case !plan.Full && r.load.busy >= 2 && !r.load.ascending():
		// Ascending keys are left alone: all their load would follow the right half.
		plan.Key = r.load.middle()
	}
	return plan, plan.Full || plan.Key != nil
}

// Measured corrects the estimate of the replica's size by the error found in an earlier one.
func (r *Replica) Measured(estimate, actual uint64) {
	r.applied.Bytes = max(r.applied.Bytes+actual, estimate) - estimate
}
