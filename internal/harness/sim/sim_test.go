package sim

import (
	"fmt"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/tier"
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	for seed := range share(tier.Size[uint64](5, 20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(Options{Seed: seed}).Err; err != nil {
				t.Fatalf("%v\nto see it: go run ./internal/harness/sim/seeds -v -seed %d", err, seed)
			}
		})
	}
}

// No seed by itself has enough nodes for relays.
func TestSeedsWithRelays(t *testing.T) {
	t.Parallel()
	const nodes = 36
	for seed := range share(tier.Size[uint64](1, 4)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(Options{Seed: seed, Nodes: nodes}).Err; err != nil {
				t.Fatalf("%v\nto see it: go run ./internal/harness/sim/seeds -v -nodes %d -seed %d", err, nodes, seed)
			}
		})
	}
}

func TestASeedReplaysAndLeavesNothingRunning(t *testing.T) {
	before, traces := runtime.NumGoroutine(), map[uint64]bool{}
	for seed := range share(3) {
		first, second := Run(Options{Seed: seed}), Run(Options{Seed: seed, Log: io.Discard})
		if first.Trace != second.Trace || traces[first.Trace] {
			t.Errorf("seed %d gave traces %x and %x; earlier seeds gave %v", seed, first.Trace, second.Trace, traces)
		}
		traces[first.Trace] = true
	}
	// Pebble's Close does not wait for the last instructions of its goroutines.
	for tries := 0; runtime.NumGoroutine() > before; tries++ {
		if time.Sleep(10 * time.Millisecond); tries == 1000 {
			t.Fatalf("%d goroutines became %d", before, runtime.NumGoroutine())
		}
	}
}
