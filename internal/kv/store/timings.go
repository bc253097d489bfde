package store

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/timeline"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// slowRequest is how long a request must take for its stages to be recorded.
const slowRequest = 10 * time.Millisecond

// operations are the labels of requests, in the order of operationOf.
var operations = [...]string{"get", "txn", "page", "prepare", "commit", "resolve", "other"}

func operationOf(req *pb.Request) int {
	switch req.Op.(type) {
	case *pb.Request_Get:
		return 0
	case *pb.Request_Txn:
		return 1
	case *pb.Request_Page:
		return 2
	case *pb.Request_Prepare:
		return 3
	case *pb.Request_Commit:
		return 4
	case *pb.Request_Resolve:
		return 5
	default:
		return 6
	}
}

// timings are the store's histograms. Each label is looked up once, so recording takes only a few atomic operations.
type timings struct {
	all             []prometheus.Collector
	requests        [len(operations)]prometheus.Observer
	stages          [timeline.Stages]prometheus.Observer
	loopDelay, sync prometheus.Observer
}

func newTimings() *timings {
	t := new(timings)
	histogram := func(name, help string, labels ...string) *prometheus.HistogramVec {
		// The buckets go from 125 µs to 16 s.
		h := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 18)}, labels)
		t.all = append(t.all, h)
		return h
	}
	requests := histogram("ebb_request_seconds", "Time from a request's arrival at this node's replicas to its answer.", "operation")
	for i, name := range operations {
		t.requests[i] = requests.WithLabelValues(name)
	}
	stages := histogram("ebb_slow_request_stage_seconds", "Time that requests of "+slowRequest.String()+" or more spent in each stage.", "stage")
	for s := range timeline.Stages {
		t.stages[s] = stages.WithLabelValues(s.String())
	}
	t.loopDelay = histogram("ebb_loop_delay_seconds", "Time from when the node had something to do to the end of the turn that did it.").WithLabelValues()
	t.sync = histogram("ebb_log_sync_seconds", "Time to write and sync the Raft log.").WithLabelValues()
	return t
}

// BlankTimings is Timings for a store that has done nothing.
func BlankTimings() []prometheus.Collector {
	return append(newTimings().all, mvcc.Metrics(func() mvcc.Stats { return mvcc.Stats{} }))
}

// Timings returns the store's histograms of latency, and its engine's metrics.
func (s *Store) Timings() []prometheus.Collector {
	return append(slices.Clip(s.timings.all), mvcc.Metrics(s.engine.Stats))
}

// Budget returns what background work and long reads spend from.
func (s *Store) Budget() *budget.Budget { return s.budget }

// timed returns a request whose answer is recorded on its way to done.
func (res *resources) timed(req *pb.Request, done func(*pb.Response)) *replica.Request {
	q, arrived, took := new(replica.Request), res.rt.Mono(), res.timings.requests[operationOf(req)]
	q.Request = req
	q.Timeline.Enter(timeline.Queue, arrived)
	q.Done = func(response *pb.Response) {
		now := res.rt.Mono()
		if took.Observe((now - arrived).Seconds()); now-arrived >= slowRequest {
			res.timings.noteStages(q.Timeline, now)
		}
		done(response)
	}
	return q
}

func (t *timings) noteStages(line timeline.Timeline, now time.Duration) {
	line.Enter(timeline.Queue, now)
	for s, spent := range line.Spent {
		if spent > 0 {
			t.stages[s].Observe(spent.Seconds())
		}
	}
}
