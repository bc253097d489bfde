package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
)

const (
	// maxInFlight bounds memory when the store stalls. Requests past it wait, and the wait counts as latency.
	maxInFlight = 1 << 16
	// laneRate is how many requests a second one pacing goroutine is given.
	laneRate = 40_000
	// deadlineGrain is how long requests share one context, which saves a timer for each.
	deadlineGrain = 50 * time.Millisecond
)

var errNeverSent = errors.New("a request was given up unsent after half its timeout: too many were in flight")

// Load describes offered traffic.
type Load struct {
	Mix       Mix
	Rate      float64 // requests a second, from all workers together
	HotKeyCap float64 // requests a second for one key; 0 for no cap
	Timeout   time.Duration
	// Poisson spaces requests at random, as independent callers do, instead of evenly.
	Poisson bool
}

// Server carries out a mix's requests, and has their answers checked. *Client is one.
type Server interface {
	Do(context.Context, Request) error
	// Inside reports whether a request touches the damaged spans.
	Inside(Request) bool
}

// Run is traffic in progress. It is an open loop: each request is due at its own time, whatever
// became of the others, and its latency counts from then.
type Run struct {
	server  Server
	data    *dataset.Set
	load    Load
	chooser *Chooser
	start   time.Time
	lanes   []*lane
	tasks   sync.WaitGroup

	phase      atomic.Pointer[string]
	stopAt     atomic.Int64 // since start; 0 until Stop
	firstError atomic.Pointer[error]
}

// lane is an independent share of the requests, so that no lock or channel is common to all.
type lane struct {
	idle    chan job // received from only by senders with nothing to do
	senders atomic.Int64

	mu  sync.Mutex
	log latency.Log
}

type job struct {
	Request
	ctx   context.Context
	due   time.Duration
	late  time.Duration // how long after that it was sent
	phase string
}

// Start begins to offer a load, in the named phase.
func (c *Client) Start(ctx context.Context, load Load, phase string) *Run {
	return Start(ctx, c, c.Data, load, phase)
}

// Start begins to offer a server a load over data's keys, in the named phase.
func Start(ctx context.Context, server Server, data *dataset.Set, load Load, phase string) *Run {
	hottest := 1.0
	if load.HotKeyCap > 0 {
		hottest = load.HotKeyCap / load.Rate
	}
	r := &Run{server: server, data: data, load: load, chooser: NewChooser(data, load.Mix, hottest), start: time.Now()}
	r.load.Rate *= r.chooser.Share()
	r.SetPhase(phase)
	for range min(runtime.GOMAXPROCS(0), int(r.load.Rate/laneRate)+1) {
		r.lanes = append(r.lanes, &lane{idle: make(chan job)})
	}
	for n := range r.lanes {
		r.tasks.Go(func() { r.pace(ctx, n) })
	}
	return r
}

// SetPhase names the phase under which requests are counted from now on.
func (r *Run) SetPhase(name string) { r.phase.Store(&name) }

// Began returns when the first request was due.
func (r *Run) Began() time.Time { return r.start }

// Elapsed returns the time since the first request was due.
func (r *Run) Elapsed() time.Duration { return time.Since(r.start) }

// Stop waits for every request that is due by now, and returns the measurements.
func (r *Run) Stop() *latency.Log {
	r.stopAt.CompareAndSwap(0, int64(r.Elapsed()))
	r.tasks.Wait()
	var log latency.Log
	for _, l := range r.lanes {
		log.Add(&l.log)
	}
	return &log
}

// FirstError returns why the first failed request failed, or nil.
func (r *Run) FirstError() error {
	if err := r.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

// pace hands out every len(lanes)th request, from the nth.
func (r *Run) pace(ctx context.Context, n int) {
	l := r.lanes[n]
	defer close(l.idle)
	data := r.data
	random := rand.New(rand.NewPCG(data.Seed, dataset.Mix(uint64(data.Worker)<<40+uint64(r.load.Rate)<<8+uint64(n))))
	var shared context.Context
	var sharedUntil time.Duration
	for place := float64(n); ctx.Err() == nil; place += float64(len(r.lanes)) * r.gap(random) {
		due := time.Duration(place / r.load.Rate * float64(time.Second))
		now := r.Elapsed()
		if now < due {
			r.sleep(due - now)
		}
		if stop := r.stopAt.Load(); stop != 0 && due > time.Duration(stop) {
			return
		}
		if due >= sharedUntil {
			sharedUntil = due + deadlineGrain
			shared = expiring(ctx, r.start.Add(sharedUntil+r.load.Timeout))
		}
		j := job{r.chooser.Draw(random), shared, due, now - due, *r.phase.Load()}
		if now > due+r.load.Timeout/2 { // sending it with no time left would only waste the store's
			r.finish(l, j, errNeverSent)
		} else {
			r.dispatch(l, j)
		}
	}
}

// sleep waits in the kernel for Poisson arrivals. Go's timers are a millisecond coarse in an idle process, and would send them in bunches.
func (r *Run) sleep(d time.Duration) {
	if !r.load.Poisson {
		time.Sleep(d)
		return
	}
	for end := time.Now().Add(d); d > 0; d = time.Until(end) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(d.Nanoseconds())))
	}
}

// gap returns the time between two requests, as a share of its mean.
func (r *Run) gap(random *rand.Rand) float64 {
	if r.load.Poisson {
		return random.ExpFloat64()
	}
	return 1
}

func expiring(parent context.Context, deadline time.Time) context.Context {
	ctx, cancel := context.WithDeadline(parent, deadline)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// dispatch reuses senders, whose stacks have already grown, and starts one only if none is idle.
func (r *Run) dispatch(l *lane, j job) {
	select {
	case l.idle <- j:
		return
	default:
	}
	if int(l.senders.Load()) >= maxInFlight/len(r.lanes) {
		l.idle <- j
		return
	}
	l.senders.Add(1)
	r.tasks.Go(func() { r.send(l, j) })
}

// send does jobs until the lane closes, or until the crowd that a stall left behind is no longer needed.
func (r *Run) send(l *lane, j job) {
	const keep, longIdle = 64, 50 * time.Millisecond
	for idleSince, ok := j.due, true; ok; j, ok = <-l.idle {
		spare := j.due-idleSince > longIdle
		j.late = r.Elapsed() - j.due
		idleSince = r.finish(l, j, r.server.Do(j.ctx, j.Request))
		if n := l.senders.Load(); spare && n > keep && l.senders.CompareAndSwap(n, n-1) {
			return
		}
	}
}

// finish counts a request, and returns when it ended.
func (r *Run) finish(l *lane, j job, err error) time.Duration {
	now := r.Elapsed()
	if err != nil {
		r.firstError.CompareAndSwap(nil, new(err))
	}
	sample := j.Sample(now-j.due, err)
	sample.Inside, sample.Late = r.server.Inside(j.Request), j.late
	l.mu.Lock()
	defer l.mu.Unlock()
	l.log.Record(j.phase, now, sample)
	if err == nil && r.stopAt.Load() == 0 {
		l.log.Phase(*r.phase.Load()).Ended++
	}
	return now
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
