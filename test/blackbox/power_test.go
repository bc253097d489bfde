//go:build integration && long

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// bulkyValue is the value of an item. One in 16 is large, and some of those are kept in blob files.
func bulkyValue(item int) []byte {
	source := rand.New(rand.NewPCG(uint64(item), 0))
	size := 1 + source.IntN(2000)
	if item%16 == 0 {
		size = source.IntN(1 << 20)
	}
	return append(bytes.Repeat([]byte{byte(source.Int())}, size), fmt.Sprint(item)...)
}

// The recorded run writes too little to fill a memtable. Here the power goes while small nodes flush,
// compact, shorten their logs and install snapshots. No key is written twice, so none hides a loss.
func TestPowerLossUnderHeavyWrites(t *testing.T) {
	const shelves, writers, cuts, itemsBetween = 10, 8, 16, 2000
	s := newSmallSite(t, shelves, true)
	var mu sync.Mutex
	acknowledged := map[int]client.Timestamp{}
	write := func(ctx context.Context, from, to int) {
		var running sync.WaitGroup
		for w := range writers {
			running.Go(func() {
				for item := from + w; item < to && ctx.Err() == nil; item += writers {
					if at, err := s.Admin.Put(ctx, shelfKey(item/16%shelves, item), bulkyValue(item)); err == nil {
						mu.Lock()
						acknowledged[item] = at
						mu.Unlock()
					}
				}
			})
		}
		running.Wait()
	}

	for cut := range cuts {
		first, away := cut*2*itemsBetween, rand.IntN(5)
		// One node misses the first writes, and is catching up when the power goes.
		s.Crash(away)
		write(s.ctx, first, first+itemsBetween)
		s.must(s.Revive(away))
		ctx, stop := context.WithCancel(s.ctx)
		var writing sync.WaitGroup
		writing.Go(func() { write(ctx, first+itemsBetween, first+2*itemsBetween) })
		time.Sleep(rand.N(2 * time.Second))
		err := s.CutPower(0, 1, 2, 3, 4)
		stop()
		writing.Wait()
		s.must(err)
		s.must(s.Revive(0, 1, 2, 3, 4))
		s.await(s.Healed)
	}
	t.Logf("%d values were acknowledged", len(acknowledged))
	if len(acknowledged) < cuts*itemsBetween/2 {
		t.Error("that is too few")
	}
	for replica := 1; replica <= 3; replica++ {
		s.wantItems(replica, acknowledged)
	}
}

func (s *site) wantItems(replica int, items map[int]client.Timestamp) {
	found := 0
	for row, err := range s.Admin.Scan(s.ctx, allKeys, client.ScanOptions{At: s.now(), Replica: replica}).All() {
		s.must(err)
		var shelf, item int
		if _, err := fmt.Sscanf(string(row.Key), "%d/%d", &shelf, &item); err != nil || !bytes.Equal(row.Value, bulkyValue(item)) {
			s.t.Fatalf("replica %d has the wrong value at %s", replica, row.Key)
		}
		if items[item] == row.At {
			found++
		}
	}
	if found != len(items) {
		s.t.Errorf("replica %d has lost %d of %d acknowledged values", replica, len(items)-found, len(items))
	}
}
