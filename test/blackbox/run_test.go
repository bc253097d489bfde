//go:build integration

package main

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// clusters has an entry for each that is running. One and its traffic keep three cores busy,
// and on a large machine go test gives the other cores to other packages.
var clusters = make(chan struct{}, min(max(1, runtime.GOMAXPROCS(0)/4), 3))

// quick returns the options of a run of seconds. Its seed is new each time, and a failure prints it.
func quick(t *testing.T) options {
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	if cap(clusters) > 1 {
		t.Parallel()
	}
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	o := defaults()
	o.seed, o.binary = rand.Uint64N(1e9), devtest.Binary(t)
	// The round outlasts the longest wait for its first fault.
	o.duration, o.round, o.rate, o.retention = time.Second, 8*time.Second, 1000, 4*time.Second
	return o
}

// pass runs the test, and wants it to have done some of each of these things.
func pass(t *testing.T, o options, things ...string) {
	totals, err := run(t.Context(), o, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	for _, thing := range append(things, "transactions committed", "as-of reads", "operations in a serial order", "feed: transactions") {
		if totals[thing] == 0 {
			t.Errorf("the run had no %s", thing)
		}
	}
}

func TestUnderFaults(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("each node needs a loopback address of its own")
	}
	t.Run("native", func(t *testing.T) {
		pass(t, quick(t), "faults", "scans repeated in a restored cluster", "tenants erased", "live restores", "turns of fixes", "turns of checks", "turns of lookups", "entries of the audit log judged")
	})
	t.Run("secure", func(t *testing.T) {
		o := quick(t)
		o.secure, o.ranges, o.cores = true, 30, 4 // with four cores a node runs stripes
		pass(t, o, "faults", "rights: allowed calls served", "rights: forbidden calls denied")
	})
	overHTTP := func(t *testing.T, deadlines bool) {
		o := quick(t)
		o.http, o.deadlines, o.secure, o.ranges = true, deadlines, true, 30
		pass(t, o, "faults", "resent adds answered from a receipt", "rights: forbidden calls denied")
	}
	t.Run("http", func(t *testing.T) { overHTTP(t, true) })
	t.Run("hang-ups", func(t *testing.T) {
		if runtime.GOMAXPROCS(0) < 4 {
			t.Skip("it needs four cores: see the HTTP callers that hang up in docs/known-issues.md")
		}
		overHTTP(t, false)
	})
	t.Run("gateways", func(t *testing.T) {
		o := quick(t)
		o.gateways, o.secure, o.ranges = 2, true, 30
		o.http, o.deadlines, o.etcd = o.seed%3 == 1, o.seed%3 == 1, o.seed%3 == 2 // rewinds and feeds use the Go client in any case
		pass(t, o, "faults", "faults of gateways", "rights: forbidden calls denied")
	})
	t.Run("etcd", func(t *testing.T) {
		o := quick(t)
		o.etcd, o.ranges = true, 30
		pass(t, o, "faults")
	})
}

func TestAgainstAGivenCluster(t *testing.T) {
	o := quick(t)
	o.client.Endpoints = devtest.Start(t, devcluster.Options{}).Endpoints()
	o.ranges, o.duration, o.round = 10, 2*time.Second, time.Second
	o.awaited = []string{"rewinds committed", "updates that ran again"} // by chance, a few rounds may have none
	pass(t, o, o.awaited...)
}

// The window's edge is worked out from the cluster's own answers. If those stopped being noted, no
// expired read would be judged, and every run would pass.
func TestExpiredReadsAreJudged(t *testing.T) {
	o := quick(t)
	o.client.Endpoints = devtest.Start(t, devcluster.Options{}).Endpoints()
	o.ranges, o.retention, o.round = 10, 2*time.Second, 10*time.Second
	pass(t, o, "refused past retention, where serving would have failed the test")
}
