// Package crowd starts many clients at one moment, as a deploy does, and has them offer a fixed load from their first call.
// It uses only the client's public interface, so that it also builds in an older checkout.
package crowd

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/transport"
)

// Interval is the resolution of a Result.
const Interval = 250 * time.Millisecond

// Job is one process's share of the crowd.
type Job struct {
	Endpoints     []string
	CAFile, Token string
	Clients       int
	Ranges        int
	// Rate is the calls a second of all the job's clients. A fifth add to a range's counter, and the others read its invoice.
	Rate  float64
	Start time.Time
	Lasts time.Duration
	// Profile, if set, begins the name of a file for the process's CPU profile.
	Profile string
}

// Result is what the clients of one or more jobs saw.
type Result struct {
	// Latencies has a histogram for each Interval, of the calls that were due in it.
	Latencies []latency.Histogram
	// Added counts the acknowledged adds.
	Added, Failed, Wrong int64
	FirstError           string
	// Bytes is the live heap and the stacks that the clients hold at the end.
	Bytes      uint64
	CPUSeconds float64
}

// Add adds another job's result.
func (r *Result) Add(other Result) {
	for i, h := range other.Latencies {
		if i == len(r.Latencies) {
			r.Latencies = append(r.Latencies, latency.Histogram{})
		}
		r.Latencies[i].Add(h)
	}
	r.Added, r.Failed, r.Wrong = r.Added+other.Added, r.Failed+other.Failed, r.Wrong+other.Wrong
	r.Bytes, r.CPUSeconds = r.Bytes+other.Bytes, r.CPUSeconds+other.CPUSeconds
	if r.FirstError == "" {
		r.FirstError = other.FirstError
	}
}

// Boundary returns the first key of one of so many ranges. It has 32 bytes, and most differ from the next one's, as when a range splits at a real key.
func Boundary(i, ranges int) []byte {
	return fmt.Appendf(nil, "tenant/%016x/%08x", uint64(i)*(math.MaxUint64/uint64(ranges)), uint32(i)*2654435761)
}

// Invoice returns the key in a range whose value is that key.
func Invoice(i, ranges int) []byte { return append(Boundary(i, ranges), "/invoice"...) }

// Counter returns the key in a range that is added to.
func Counter(i, ranges int) []byte { return append(Boundary(i, ranges), "/counter"...) }

// Open returns a client of the job's cluster.
func (j *Job) Open() (*client.Client, error) {
	trust, err := transport.ClientTLS(j.CAFile)
	if err != nil {
		return nil, err
	}
	return client.Open(client.Options{Endpoints: j.Endpoints, TLS: trust, Token: j.Token, Timeout: 5 * time.Second})
}

// Run offers the job's load, with Poisson arrivals that do not wait for answers.
func (j *Job) Run(ctx context.Context) (_ *Result, err error) {
	before := liveBytes()
	clients := make([]*client.Client, j.Clients)
	for i := range clients {
		if clients[i], err = j.Open(); err != nil {
			return nil, err
		}
		defer func() { _ = clients[i].Close() }()
	}
	t := tally{Result: Result{Latencies: make([]latency.Histogram, (j.Lasts+Interval-1)/Interval)}}
	var calls sync.WaitGroup
	for due := time.Duration(0); due < j.Lasts; due += time.Duration(rand.ExpFloat64() / j.Rate * float64(time.Second)) {
		time.Sleep(time.Until(j.Start.Add(due)))
		at := due
		calls.Go(func() { j.call(ctx, clients[rand.IntN(len(clients))], at, &t) })
	}
	calls.Wait()
	var usage syscall.Rusage
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	t.CPUSeconds, t.Bytes = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds(), liveBytes()-before
	return &t.Result, err
}

type tally struct {
	mu sync.Mutex
	Result
}

func (j *Job) call(ctx context.Context, c *client.Client, due time.Duration, t *tally) {
	i, adds, wrong := rand.IntN(j.Ranges), rand.IntN(5) == 0, false
	var err error
	if adds {
		_, _, err = c.Add(ctx, Counter(i, j.Ranges), 1)
	} else {
		var v client.Version
		key := Invoice(i, j.Ranges)
		v, err = c.Get(ctx, key)
		wrong = !bytes.Equal(v.Value, key)
	}
	took := time.Since(j.Start) - due
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.Latencies[due/Interval].Record(took); {
	case err != nil:
		if t.Failed++; t.FirstError == "" {
			t.FirstError = err.Error()
		}
	case adds:
		t.Added++
	case wrong:
		t.Wrong++
	}
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only moves what pools hold to their reserve
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}
