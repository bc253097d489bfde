//go:build integration && long

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

// A parcel is a transaction of three values, of up to 4 MiB each. Even ones stay in one range.
const parcelShelves, parcelValues = 6, 3

func parcelKey(parcel, i int) []byte {
	return shelfKey((parcel/2+i*(parcel%2))%parcelShelves, parcel*parcelValues+i)
}

func parcelValue(parcel, i int) []byte {
	value := make([]byte, 1<<20+rand.New(rand.NewPCG(uint64(parcel), uint64(i))).IntN(3<<20))
	var seed [32]byte
	copy(seed[:], parcelKey(parcel, i))
	_, _ = rand.NewChaCha8(seed).Read(value) // never fails
	return value
}

type posted struct {
	at  client.Timestamp
	err error
}

// Entries over 2 MiB travel and wait apart from the others, and the recorded run has none. Here the
// smallest nodes take them under its faults.
func TestLargeWritesUnderFaults(t *testing.T) {
	const rounds = 10
	s, seed, began := newSmallSite(t, parcelShelves, false), rand.Uint64N(1e9), time.Now()
	_, err := s.Admin.Configure(s.ctx, client.Settings{Retention: 20 * time.Second, RepairAfter: faults.RepairAfter})
	s.must(err)
	nemesis := faults.NewNemesis(s.Cluster, seed, func() time.Duration { return time.Since(began) })
	acknowledged := 0
	for round := range rounds {
		ctx := s.within(20 * time.Second)
		var parcels map[int]posted
		var posting sync.WaitGroup
		posting.Go(func() { parcels = s.post(ctx, round*1000) })
		made, err := nemesis.Round(ctx)
		posting.Wait()
		s.must(err)
		s.await(s.Recovered)
		n := s.wantParcels(parcels)
		t.Logf("seed %d, round %d: %d of %d parcels were acknowledged, through %d faults", seed, round, n, len(parcels), len(made))
		acknowledged += n
		s.must(s.Crashed())
		_, err = s.Admin.Txn(s.ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("0")))}})
		s.must(err)
	}
	if acknowledged < rounds {
		t.Error("too few were acknowledged")
	}
}

// post sends parcels from four writers until ctx ends.
func (s *site) post(ctx context.Context, first int) map[int]posted {
	const writers = 4
	parcels := map[int]posted{}
	var mu sync.Mutex
	var running sync.WaitGroup
	for w := range writers {
		running.Go(func() {
			for parcel := first + w; ctx.Err() == nil; parcel += writers {
				var txn client.Txn
				for i := range parcelValues {
					txn.Then = append(txn.Then, client.Put(parcelKey(parcel, i), parcelValue(parcel, i)))
				}
				call, cancel := context.WithTimeout(s.ctx, 5*time.Second)
				result, err := s.Admin.Txn(call, txn)
				cancel()
				mu.Lock()
				parcels[parcel] = posted{result.At, err}
				mu.Unlock()
				time.Sleep(rand.N(time.Second))
			}
		})
	}
	running.Wait()
	return parcels
}

// wantParcels wants each parcel to be whole or absent on every replica, as its sender was told. It returns how many were acknowledged.
func (s *site) wantParcels(parcels map[int]posted) (acknowledged int) {
	at := s.now()
	for replica := 1; replica <= 3; replica++ {
		found := map[int][]client.Timestamp{}
		for row, err := range s.Admin.Scan(s.ctx, allKeys, client.ScanOptions{At: at, Replica: replica}).All() {
			s.must(err)
			var shelf, item int
			_, err := fmt.Sscanf(string(row.Key), "%d/%d", &shelf, &item)
			parcel := item / parcelValues
			if err != nil || !bytes.Equal(row.Value, parcelValue(parcel, item%parcelValues)) {
				s.t.Fatalf("replica %d has the wrong value at %s", replica, row.Key)
			}
			found[parcel] = append(found[parcel], row.At)
		}
		acknowledged = 0
		for parcel, p := range parcels {
			got := found[parcel]
			whole := len(got) == parcelValues && got[0] == got[1] && got[1] == got[2]
			switch {
			case p.err == nil && whole && got[0] == p.at:
				acknowledged++
			case p.err != nil && len(got) == 0, errors.Is(p.err, client.ErrUnknownOutcome) && whole:
			default:
				s.t.Fatalf("parcel %d was answered with %d, %v, and replica %d has values of %v", parcel, p.at, p.err, replica, got)
			}
		}
	}
	return acknowledged
}

// newSmallSite starts five nodes with the least memory, behind proxies, and perhaps on volumes that can lose power.
func newSmallSite(t *testing.T, shelves int, onVolumes bool) *site {
	options := devcluster.Options{
		Binary: devtest.Binary(t), Dir: t.TempDir(), Nodes: 5, SplitKeys: shelfStarts(shelves),
		NodeArgs: func(int) []string { return []string{"--memory", "256MiB"} },
	}
	var volumes faults.Volumes
	var err error
	if onVolumes {
		if volumes, err = faults.NewVolumes(options.Dir, options.Nodes); err != nil {
			t.Skip(err)
		}
	}
	s := &site{t: t, ctx: t.Context()}
	t.Cleanup(func() { s.must(volumes.Unmount()) })
	s.Cluster, err = faults.StartOn(s.ctx, options, volumes)
	s.must(err)
	t.Cleanup(s.Stop)
	s.must(s.Admin.Close())
	s.connect()
	return s
}
