// Package latency collects the latencies of requests in HDR histograms, by phase and by second,
// in a form that adds up across goroutines and machines.
package latency

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const longest = time.Hour

// Histogram counts durations to within 1%. The zero value is empty.
type Histogram struct{ h *hdr.Histogram }

func (h *Histogram) counts() *hdr.Histogram {
	if h.h == nil {
		h.h = hdr.New(1, longest.Microseconds(), 2)
	}
	return h.h
}

// Record counts one duration.
func (h *Histogram) Record(d time.Duration) {
	_ = h.counts().RecordValue(min(max(d, 0), longest).Microseconds()) // fails only out of range
}

// Add adds the counts of another histogram.
func (h *Histogram) Add(other Histogram) {
	if other.h != nil {
		h.counts().Merge(other.h)
	}
}

// Count returns how many durations were recorded.
func (h Histogram) Count() int64 {
	if h.h == nil {
		return 0
	}
	return h.h.TotalCount()
}

// Millis returns a percentile (100 for the maximum) in milliseconds, or 0 if nothing was recorded.
func (h Histogram) Millis(percentile float64) float64 {
	if h.h == nil {
		return 0
	}
	return float64(h.h.ValueAtPercentile(percentile)) / 1000
}

// MarshalText gives HdrHistogram's standard compressed encoding.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.h == nil {
		return nil, nil
	}
	return h.h.Encode(hdr.V2CompressedEncodingCookieBase)
}

// UnmarshalText is the inverse of MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.h, err = hdr.Decode(text)
	}
	return err
}

// Sample is one finished request.
type Sample struct {
	Took     time.Duration // from when it was due
	Late     time.Duration // how much of that passed before the generator had sent it
	Write    bool
	Transfer bool
	List     bool
	Create   bool
	Inside   bool // the damaged spans
	Failed   bool
}

// Kinds divides some requests by their kind.
type Kinds struct {
	Gets, Lists, Puts, Creates, Transfers Histogram
	// Late is the generator's own share of all their latencies.
	Late Histogram
}

func (k *Kinds) record(x Sample) {
	switch {
	case x.Transfer:
		k.Transfers.Record(x.Took)
	case x.Create:
		k.Creates.Record(x.Took)
	case x.Write:
		k.Puts.Record(x.Took)
	case x.List:
		k.Lists.Record(x.Took)
	default:
		k.Gets.Record(x.Took)
	}
	k.Late.Record(x.Late)
}

func (k *Kinds) add(other Kinds) {
	k.Gets.Add(other.Gets)
	k.Lists.Add(other.Lists)
	k.Puts.Add(other.Puts)
	k.Creates.Add(other.Creates)
	k.Transfers.Add(other.Transfers)
	k.Late.Add(other.Late)
}

// All returns the latencies of every kind together.
func (k *Kinds) All() (all Histogram) {
	for _, h := range []Histogram{k.Gets, k.Lists, k.Puts, k.Creates, k.Transfers} {
		all.Add(h)
	}
	return all
}

// Stats describes a set of requests. The histograms include those that failed.
type Stats struct {
	Reads, Writes   Histogram
	Inside, Outside Histogram
	Kinds

	Failed int64
	// Ended counts the requests that succeeded during a phase, whenever they were sent. Under overload it is far
	// below the number sent, and it is what to divide by the phase's time or CPU.
	Ended int64
}

// Record counts one request.
func (s *Stats) Record(x Sample) {
	if x.Write {
		s.Writes.Record(x.Took)
	} else {
		s.Reads.Record(x.Took)
	}
	if x.Inside {
		s.Inside.Record(x.Took)
	} else {
		s.Outside.Record(x.Took)
	}
	s.record(x)
	if x.Failed {
		s.Failed++
	}
}

// Add adds the requests of other, which may be nil.
func (s *Stats) Add(other *Stats) {
	if other == nil {
		return
	}
	s.Reads.Add(other.Reads)
	s.Writes.Add(other.Writes)
	s.Inside.Add(other.Inside)
	s.Outside.Add(other.Outside)
	s.add(other.Kinds)
	s.Failed += other.Failed
	s.Ended += other.Ended
}

// Served returns how many requests succeeded.
func (s *Stats) Served() int64 { return s.Reads.Count() + s.Writes.Count() - s.Failed }

// Second describes the requests that ended in one second.
type Second struct {
	Kinds
	Failed int64
}

// Log is everything measured in a run. It is not safe for concurrent use.
type Log struct {
	Phases  map[string]*Stats // by the phase in which a request was sent
	Seconds []Second
}

// Record counts a request that ended some time into the run.
func (l *Log) Record(phase string, ended time.Duration, x Sample) {
	l.Phase(phase).Record(x)
	s := l.second(int(ended / time.Second))
	s.record(x)
	if x.Failed {
		s.Failed++
	}
}

// Phase returns the stats of one phase.
func (l *Log) Phase(name string) *Stats {
	s := l.Phases[name]
	if s == nil {
		if l.Phases == nil {
			l.Phases = map[string]*Stats{}
		}
		s = &Stats{}
		l.Phases[name] = s
	}
	return s
}

func (l *Log) second(n int) *Second {
	for len(l.Seconds) <= n {
		l.Seconds = append(l.Seconds, Second{})
	}
	return &l.Seconds[n]
}

// Add adds a log whose run began at the same time.
func (l *Log) Add(other *Log) {
	for name, s := range other.Phases {
		l.Phase(name).Add(s)
	}
	for n, s := range other.Seconds {
		l.second(n).add(s.Kinds)
		l.second(n).Failed += s.Failed
	}
}
