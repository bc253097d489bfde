//go:build integration

package rewind_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// rig is five node processes, with a good value in each range.
type rig struct {
	testing.TB
	cluster *devcluster.Cluster
	db      *client.Client
	keys    [][]byte
}

func newRig(t testing.TB, ranges int) *rig {
	r := &rig{TB: t}
	for i := range ranges {
		r.keys = append(r.keys, fmt.Appendf(nil, "k%06d", i))
	}
	r.cluster = devtest.Start(t, devcluster.Options{Nodes: 5, SplitKeys: r.keys[1:]})
	var err error
	r.db, err = client.Open(client.Options{Endpoints: r.cluster.Endpoints(), Timeout: time.Minute})
	r.must(err)
	t.Cleanup(func() { r.db.Close() })
	r.putAll("good")
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) putAll(value string) {
	var g errgroup.Group
	g.SetLimit(64)
	for _, key := range r.keys {
		g.Go(func() error {
			_, err := r.db.Put(r.Context(), key, []byte(value))
			return err
		})
	}
	r.must(g.Wait())
}

// damage writes a bad value to every range, and returns the rewind that repairs it.
func (r *rig) damage() client.RewindPlan {
	before, err := r.db.Now(r.Context())
	r.must(err)
	r.putAll("bad")
	return client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("k"))}, To: before}
}

// verify checks that every key changed at the rewind's timestamp, and no sooner.
func (r *rig) verify(job client.Rewind) {
	for at, want := range map[client.Timestamp]string{job.At - 1: "bad", job.At: "good"} {
		versions, _, err := r.db.GetMany(r.Context(), r.keys, at)
		r.must(err)
		if i := slices.IndexFunc(versions, func(v client.Version) bool { return string(v.Value) != want }); i >= 0 {
			r.Fatalf("%s holds %q as of %d, and the rewind is at %d", r.keys[i], versions[i].Value, at, job.At)
		}
	}
}

// longestWrite writes inside the rewind's spans until stop is called, which returns the longest that a write took.
func (r *rig) longestWrite() (stop func() time.Duration) {
	var g errgroup.Group
	var stopped atomic.Bool
	var longest time.Duration
	g.Go(func() (err error) {
		for !stopped.Load() && err == nil {
			began := time.Now()
			_, err = r.db.Put(r.Context(), []byte("k"), nil) // the first range is fenced first
			longest = max(longest, time.Since(began))
		}
		return err
	})
	return func() time.Duration {
		stopped.Store(true)
		r.must(g.Wait())
		return longest
	}
}

func report(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-max-ms")
}

// BenchmarkRewind times a rewind as its client sees it, and the stall of a writer inside its spans.
func BenchmarkRewind(b *testing.B) {
	for _, ranges := range []int{200, 4000} {
		b.Run(fmt.Sprint(ranges), func(b *testing.B) {
			r := newRig(b, ranges)
			var rewinds, stalls []time.Duration
			for b.Loop() {
				plan := r.damage()
				stop, began := r.longestWrite(), time.Now()
				job, err := r.db.Rewind(b.Context(), plan)
				rewinds, stalls = append(rewinds, time.Since(began)), append(stalls, stop())
				r.must(err)
				r.verify(job)
			}
			report(b, "rewind", rewinds)
			report(b, "stall", stalls)
		})
	}
}

// BenchmarkTakeover times a rewind whose coordinator is killed as soon as it has recorded the job.
func BenchmarkTakeover(b *testing.B) {
	r := newRig(b, 200)
	var times []time.Duration
	for b.Loop() {
		job, err := r.db.StartRewind(b.Context(), r.damage())
		r.must(err)
		victim, began := int(job.Coordinator)-1, time.Now()
		r.cluster.Kill(victim)
		job, err = r.db.WaitRewind(b.Context(), job.ID, nil)
		r.must(err)
		times = append(times, time.Since(began))
		r.verify(job)
		r.must(r.cluster.Restart(victim))
		r.must(r.cluster.AwaitReady(b.Context(), victim))
		time.Sleep(3 * time.Second) // its replicas must be voting again before another node dies
	}
	report(b, "rewind", times)
}
