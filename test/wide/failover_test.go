//go:build integration && linux

package wide

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkFailover times how long every range takes to have a leader again after a node dies, and after it returns.
func BenchmarkFailover(b *testing.B) {
	r := newRig(b, *ranges)
	r.fill(r.db, r.ranges, 1, 1, "good")
	allLed := func() {
		ctx, cancel := context.WithTimeout(r.Context(), 15*time.Second)
		defer cancel()
		_, _, err := r.db.Count(ctx, everything, client.AsOfNow)
		r.must(err)
	}
	allLed()
	r.cluster.Kill(0)
	r.timed("all-led-after-a-kill-s", allLed)
	r.must(r.cluster.Restart(0))
	r.timed("ready-after-a-restart-s", func() {
		ctx, cancel := context.WithTimeout(r.Context(), 15*time.Second)
		defer cancel()
		r.must(r.cluster.AwaitReady(ctx, 0))
		allLed()
	})
}
