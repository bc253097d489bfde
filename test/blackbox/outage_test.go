//go:build integration

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestOneRangeWithoutAMajority(t *testing.T) {
	const shelves = 20
	s := newSite(t, shelves)
	s.fill(shelves, 1, "old")
	old := s.now()
	s.fill(shelves, 1, "new")

	ranges := s.ranges()
	stopped := ranges[shelves/2].Voters[:2]
	s.Crash(int(stopped[0]-1), int(stopped[1]-1))
	ranges = slices.DeleteFunc(ranges, func(r client.Range) bool {
		return slices.Contains(r.Voters, stopped[0]) && slices.Contains(r.Voters, stopped[1])
	})
	if len(ranges) == 0 {
		t.Fatal("no range has kept its majority")
	}
	// othersServe writes each other range's key again as it is, and returns the last timestamp.
	othersServe := func() (at client.Timestamp) {
		for _, r := range ranges {
			rows, err := s.Admin.Scan(s.ctx, []client.Span{r.Span}, client.ScanOptions{}).Collect()
			if err != nil || len(rows) != 1 || string(rows[0].Value) != "new" {
				t.Fatalf("range %d has a majority, and answers %v, %v", r.ID, rows, err)
			}
			at, err = s.Admin.Put(s.ctx, rows[0].Key, rows[0].Value)
			s.must(err)
		}
		return at
	}
	time.Sleep(2 * time.Second) // longer than any lease, under which the range could still close a time
	unclosed := othersServe()

	const wait = 2 * time.Second
	began := time.Now()
	rows, err := s.Admin.Scan(s.within(wait), allKeys, client.ScanOptions{At: unclosed}).Collect()
	if !errors.Is(err, client.ErrUnavailable) || len(rows) > 0 || time.Since(began) < wait/2 {
		t.Fatalf("a scan at a time that one range has not closed gave %d rows and %v, after %v", len(rows), err, time.Since(began))
	}

	job, err := s.Admin.StartRewind(s.ctx, client.RewindPlan{Spans: allKeys, To: old})
	s.must(err)
	if job, err := s.Admin.WaitRewind(s.within(wait), job.ID, nil); !errors.Is(err, client.ErrUnknownOutcome) || job.Committed() {
		t.Fatalf("a rewind over a range without a majority is %v: %v", job.Phase, err)
	}
	during := othersServe()
	_, err = s.Admin.CancelRewind(s.ctx, job.ID)
	s.must(err)

	s.must(s.Revive(int(stopped[0]-1), int(stopped[1]-1)))
	s.await(s.Healed)
	s.await(s.tidy)
	for _, at := range []client.Timestamp{unclosed, during, s.now()} {
		s.wantAll(at, shelves, "new")
	}
	s.wantAll(old, shelves, "old")
}

// Each transaction puts a key of its own on two shelves, so none hides the loss of another.
func TestKillingEveryNodeLosesNothing(t *testing.T) {
	const shelves, writers = 10, 16
	s := newSite(t, shelves)
	var mu sync.Mutex
	acknowledged := map[string]client.Timestamp{}
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for w := range writers {
		running.Go(func() {
			for item := w; ctx.Err() == nil; item += writers {
				first, second := shelfKey(item%shelves, 2*item), shelfKey(item/shelves%shelves, 2*item+1)
				if result, err := s.Admin.Txn(ctx, client.Txn{Then: []client.Write{client.Put(first, first), client.Put(second, second)}}); err == nil {
					mu.Lock()
					acknowledged[string(first)], acknowledged[string(second)] = result.At, result.At
					mu.Unlock()
				}
			}
		})
	}

	var written int
	for kill := range 3 {
		s.await(func(context.Context) error {
			mu.Lock()
			defer mu.Unlock()
			if len(acknowledged) < written+1000 {
				return fmt.Errorf("only %d keys were written after %d kills", len(acknowledged)-written, kill)
			}
			written = len(acknowledged)
			return nil
		})
		s.Crash(0, 1, 2, 3, 4)
		if kill == 2 {
			stop()
			running.Wait()
		}
		s.must(s.Revive(0, 1, 2, 3, 4))
	}

	rows, err := s.Admin.Scan(s.ctx, allKeys, client.ScanOptions{}).Collect()
	s.must(err)
	t.Logf("%d keys were acknowledged, and %d are there", len(acknowledged), len(rows))
	for _, row := range rows {
		if acknowledged[string(row.Key)] == row.At && slices.Equal(row.Key, row.Value) {
			delete(acknowledged, string(row.Key))
		}
	}
	if len(acknowledged) > 0 || len(rows)%2 != 0 {
		t.Fatalf("of %d keys, these are missing or changed: %v", len(rows), acknowledged)
	}
}
