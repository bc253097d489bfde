//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const wideTag = "wide"

func init() {
	steps["overwrite"] = ofNumber(":RANGES  overwrite every key of the first ranges, which is 275 MB in each", func(n *node, ctx context.Context, ranges int) (string, error) {
		return "done", errors.Join(n.tick(ctx), n.sweep(ctx, wideTag, 0, min(ranges, n.Ranges), badRevision))
	})
	steps["wide"] = step{"[:tag]  rewind that overwrite, plainly or by its tag", func(ctx context.Context, n *node, args []string) (string, error) {
		plan := client.RewindPlan{Spans: invoices, NotCounters: everything, To: n.Clock[len(n.Clock)-1]}
		if len(args) > 0 {
			plan = planOf(deploy{tag: wideTag})
		}
		return n.committed(n.db.Rewind(ctx, plan))
	}}
	steps["calm"] = ofNumber(":RATE  make so many gets and puts a second, for ten seconds", func(n *node, ctx context.Context, rate int) (string, error) {
		return n.beside(ctx, rate, func() error { return traffic.Sleep(ctx, 10*time.Second) })
	})
	steps["settle"] = ofNumber(":RATE  the same, until rewinds have settled", func(n *node, ctx context.Context, rate int) (string, error) {
		return n.beside(ctx, rate, func() (err error) {
			for err = traffic.Sleep(ctx, time.Second); err == nil && n.metrics(ctx)["ebb_unsettled_markers"] > 0; {
				err = traffic.Sleep(ctx, 200*time.Millisecond)
			}
			return err
		})
	})
}

// beside sends requests at a steady rate while wait runs. Four in five read any invoice, and the rest write a new key beside it.
func (n *node) beside(ctx context.Context, rate int, wait func() error) (string, error) {
	var (
		mu         sync.Mutex
		gets, puts []time.Duration
		sublevels  float64
		failed     error
		running    sync.WaitGroup
	)
	request := func() {
		began, k, took := time.Now(), key(rand.IntN(n.Ranges*n.Keys)), &gets
		var err error
		if rand.IntN(5) == 0 {
			took = &puts
			_, err = n.db.Put(ctx, append(k, "/note"...), []byte("seen"))
		} else {
			_, err = n.db.Get(ctx, k)
		}
		mu.Lock()
		defer mu.Unlock()
		*took, failed = append(*took, time.Since(began)), cmp.Or(failed, err)
	}
	done, before := make(chan error), n.metrics(ctx)
	go func() { done <- wait() }()
	for tick, look := time.Tick(time.Second/time.Duration(rate)), time.Tick(time.Second); ; {
		select {
		case <-tick:
			running.Go(request)
		case <-look:
			sublevels = max(sublevels, n.metrics(ctx)["ebb_engine_sublevels"])
		case err := <-done:
			running.Wait()
			after := n.metrics(ctx)
			written := func(by string) float64 {
				series := `ebb_engine_written_bytes_total{by="` + by + `"}`
				return (after[series] - before[series]) / 1e6
			}
			return fmt.Sprintf("gets: %s puts: %s sublevels=%.0f flushedMB=%.0f compactedMB=%.0f",
				spread(gets), spread(puts), sublevels, written("flush"), written("compaction")), errors.Join(err, failed)
		}
	}
}

func spread(took []time.Duration) string {
	if slices.Sort(took); len(took) == 0 {
		return "none"
	}
	at := func(percent int) time.Duration { return took[(len(took)-1)*percent/100].Round(100 * time.Microsecond) }
	return fmt.Sprintf("n=%d p50=%v p99=%v max=%v", len(took), at(50), at(99), at(100))
}
