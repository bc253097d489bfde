package traffic

import (
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/latency"
)

// LatencyLimit is the p99 within which a rate counts as served.
const LatencyLimit = 20 * time.Millisecond

// Step is the result of offering one rate.
type Step struct {
	Offered   float64 `json:"offered_per_s"`
	Served    float64 `json:"ops_per_s"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	Failed    int64   `json:"failed"`
	OpsPerCPU float64 `json:"ops_per_server_cpu_s"`
}

// NewStep describes the requests sent during some time, in which the servers used some CPU-seconds.
func NewStep(offered float64, s *latency.Stats, took time.Duration, cpu float64) Step {
	all, served := s.All(), float64(s.Ended)
	return Step{math.Round(offered), math.Round(served / took.Seconds()), all.Millis(50), all.Millis(99), s.Failed, PerCPU(served, cpu)}
}

// PerCPU returns operations per CPU-second, or 0 if the CPU time is not known.
func PerCPU(ops, cpu float64) float64 {
	if cpu <= 0 {
		return 0
	}
	return math.Round(ops / cpu)
}

// Good reports whether every request was served, and 99% of them within LatencyLimit.
func (s Step) Good() bool { return s.within(LatencyLimit) }

func (s Step) within(limit time.Duration) bool {
	return s.Failed == 0 && s.Served >= 0.95*s.Offered && s.P99 <= 1000*limit.Seconds()
}

// swamped reports whether a step was far from good: not just its tail, but half of its requests were late.
func (s Step) swamped(limit time.Duration) bool { return s.Failed > 0 || s.P50 > 1000*limit.Seconds() }

// Climb searches for the highest rate that is Good. From the first rate it goes up, or down, by
// half at a time until it has one good rate and one bad, then narrows the gap to under 6%. On the way
// up it looks one step past a bad rate, so that a single hiccup far below the peak does not end the
// search. No rate is tried twice. It returns every step, and the best good one (zero if there is none).
func Climb(first float64, try func(rate float64) (Step, error)) (steps []Step, peak Step, err error) {
	return ClimbWithin(LatencyLimit, first, try)
}

// ClimbWithin is Climb with another limit on p99, for a network that is too slow for LatencyLimit at any rate.
func ClimbWithin(limit time.Duration, first float64, try func(rate float64) (Step, error)) (steps []Step, peak Step, err error) {
	const factor, precision, lowest = 1.5, 1.06, 100
	bad, rising := math.Inf(1), true // bad is the lowest bad rate above the peak
	for rate := first; rate >= min(first, lowest) && bad > peak.Offered*precision; {
		step, err := try(rate)
		if err != nil {
			return steps, peak, err
		}
		switch steps = append(steps, step); {
		case !step.within(limit):
			rising = rising && rate < bad && !step.swamped(limit)
			bad = min(bad, rate)
		case rising:
			peak, bad = step, math.Inf(1)
		default:
			peak = step
		}
		switch {
		case rising:
			rate = math.Ceil(rate * factor)
		case peak.Offered == 0:
			rate = math.Floor(bad / factor)
		default:
			rate = math.Sqrt(peak.Offered * bad)
		}
	}
	return steps, peak, nil
}
