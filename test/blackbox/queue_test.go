//go:build integration

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// A numbered token hops between both ends of a run of empty ranges, while nodes crash. A scan for the first row must
// always find it, at the end that goes with its number, and never older than one that anybody has been told of.
func TestQueueHeadBehindEmptiedRanges(t *testing.T) {
	const shelves = client.MaxCurrentRanges + 20
	s, ends := newSite(t, shelves), [][]byte{shelfKey(0, 1), shelfKey(shelves-1, 1)}
	var known, reads atomic.Int64
	learn := func(n int64) {
		for was := known.Load(); n > was && !known.CompareAndSwap(was, n); was = known.Load() {
			continue
		}
	}
	number := func(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
	_, err := s.Admin.Put(s.ctx, ends[0], number(0))
	s.must(err)
	hop := func(ctx context.Context) {
		n := known.Load()
		done, err := s.Admin.Txn(ctx, client.Txn{
			If:   []client.Condition{client.ValueIs(ends[n%2], number(n))},
			Then: []client.Write{client.Delete(ends[n%2]), client.Put(ends[1-n%2], number(n+1))},
		})
		if err == nil && done.Succeeded {
			learn(n + 1)
		}
	}
	look := func(ctx context.Context) {
		least := known.Load()
		rows, err := s.Admin.Scan(ctx, allKeys, client.ScanOptions{Limit: rand.IntN(3), Reverse: rand.IntN(2) == 0}).Collect()
		if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
			return
		}
		if reads.Add(1); err != nil || len(rows) != 1 {
			t.Errorf("a scan found %q: %v", rows, err)
			return
		}
		n, _ := strconv.ParseInt(string(rows[0].Value), 10, 64)
		if learn(n); n < least || string(rows[0].Key) != string(ends[n%2]) {
			t.Errorf("a scan found token %d at %s, after token %d was known", n, rows[0].Key, least)
		}
	}
	ctx, stop := context.WithCancel(s.ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	for _, act := range []func(context.Context){hop, look, look} {
		background.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(20 * time.Millisecond)) {
				act(ctx)
			}
		})
	}
	progress := func() {
		hops, read := known.Load(), reads.Load()
		s.await(func(context.Context) error {
			if known.Load() < hops+10 || reads.Load() < read+10 {
				return errors.New("the token does not move, or is not found")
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
