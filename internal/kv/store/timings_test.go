package store

import (
	"maps"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// steppedClock is a runtime whose monotonic clock the test moves.
type steppedClock struct {
	sched.Runtime
	now time.Duration
}

func (c *steppedClock) Mono() time.Duration { return c.now }

func TestOnlySlowRequestsHaveTheirStagesRecorded(t *testing.T) {
	clock := &steppedClock{now: time.Hour}
	s := &stripe{resources: &resources{rt: clock, timings: newTimings()}}
	serve := func(req *pb.Request, unit time.Duration) {
		q := s.timed(req, func(*pb.Response) {})
		for _, stage := range []timeline.Stage{timeline.Conflict, timeline.Conflict, timeline.Replication} {
			clock.now += unit
			q.Timeline.Enter(stage, clock.now)
		}
		clock.now += 5 * unit
		q.Done(&pb.Response{})
	}
	serve(&pb.Request{Op: &pb.Request_Get{}}, time.Millisecond)
	serve(&pb.Request{Op: &pb.Request_Txn{}}, time.Second)

	registry, got := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(s.timings.all...)
	families, err := registry.Gather()
	for _, family := range families {
		for _, m := range family.Metric {
			if m.Histogram.GetSampleCount() > 0 {
				got[m.Label[0].GetValue()] = m.Histogram.GetSampleSum()
			}
		}
	}
	if want := map[string]float64{"get": 0.008, "txn": 8, "queue": 1, "conflict": 2, "replication": 5}; err != nil || !maps.Equal(got, want) {
		t.Errorf("the seconds recorded are %v (%v), want %v", got, err, want)
	}
}

func BenchmarkTimedRequest(b *testing.B) {
	s, req, resp := &stripe{resources: &resources{rt: sched.Real, timings: newTimings()}}, &pb.Request{Op: &pb.Request_Get{}}, &pb.Response{}
	for b.Loop() {
		s.timed(req, func(*pb.Response) {}).Done(resp)
	}
}
