//go:build integration

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Numbers are drawn while nodes crash, a bad writer tries to reset the counter, and rewinds take the draws' transactions back.
func TestNoNumberIsIssuedTwice(t *testing.T) {
	s, counter := newSite(t, 3), shelfKey(1, 1)
	_, err := s.Admin.DeclareCounters(s.ctx, client.CounterChange{Add: [][]byte{counter}})
	s.must(err)
	_, _, err = s.Admin.Add(s.ctx, counter, 1)
	s.must(err)
	var issued sync.Map
	var draws, rewinds atomic.Int64
	draw := func(ctx context.Context) {
		done, err := s.Admin.Txn(ctx, client.Txn{Tag: "v2", Then: []client.Write{client.Put(shelfKey(0, rand.IntN(1000)), nil), client.Add(counter, 1)}})
		if err != nil {
			return
		}
		if _, twice := issued.LoadOrStore(done.Sums[0], true); twice {
			t.Errorf("%d was issued twice", done.Sums[0])
		}
		draws.Add(1)
	}
	resets := []client.Write{client.Delete(counter), client.Put(counter, []byte("1")), client.Add(counter, -1), client.DeleteSpan(allKeys[0])}
	reset := func(ctx context.Context) {
		if _, err := s.Admin.Txn(ctx, client.Txn{Tag: "v2", Then: []client.Write{resets[rand.IntN(len(resets))]}}); err == nil {
			t.Error("the counter was reset")
		}
	}
	began := s.now()
	rewind := func(ctx context.Context) {
		plan := client.RewindPlan{Spans: allKeys, To: began, IgnoreAlwaysLeave: rand.IntN(2) == 0}
		if rand.IntN(2) == 0 {
			plan.OnlyTag = "v2"
		}
		if _, err := s.Admin.Rewind(ctx, plan); err == nil {
			rewinds.Add(1)
		}
	}
	ctx, stop := context.WithCancel(s.ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	for _, act := range []func(context.Context){draw, draw, reset, rewind} {
		background.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(50 * time.Millisecond)) {
				act(ctx)
			}
		})
	}
	progress := func() {
		drawn, rewound := draws.Load(), rewinds.Load()
		s.await(func(context.Context) error {
			if draws.Load() < drawn+20 || rewinds.Load() < rewound+2 {
				return errors.New("no number is drawn, or no rewind commits")
			}
			return nil
		})
	}
	for _, node := range rand.Perm(5)[:2] {
		progress()
		s.Crash(node)
		progress()
		s.must(s.Revive(node))
		s.await(s.Healed)
	}
}
