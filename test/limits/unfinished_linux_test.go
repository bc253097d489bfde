//go:build integration && long

package limits

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// commitsWithin waits for a job.
func (r *rig) commitsWithin(limit time.Duration, id uint64) error {
	ctx, cancel := context.WithTimeout(r.Context(), limit)
	defer cancel()
	_, err := r.WaitRewind(ctx, id, nil)
	if ctx.Err() != nil {
		var job client.Rewind
		if job, err = r.GetRewind(r.Context(), id); err == nil && job.At == 0 {
			return fmt.Errorf("it has not committed after %v, and is in phase %v", limit, job.Phase)
		}
	}
	return err
}

func TestFixOfBusyKeysWithLongHistoriesCommits(t *testing.T) {
	const rows, saves = 16, 300_000
	r := newRig(t, devcluster.Options{Nodes: 1, Settings: &pb.Settings{SingleNode: true}})
	r.writeBatches(t.Context(), "", rows, rows, taxedRow(1))
	r.writeBatches(t.Context(), "bad", rows, rows, taxedRow(9))
	save := func(n int) error {
		_, err := r.Batch(t.Context(), many(rows, func(i int) client.Write {
			return client.Put([]byte(row(i)), fmt.Appendf(nil, `{"tax":9,"n":%d}`, n))
		}))
		return err
	}
	const savers = 100
	done := make(chan error)
	for saver := range savers {
		go func() {
			var err error
			for n := saver; n < saves && err == nil; n += savers {
				err = save(n)
			}
			done <- err
		}()
	}
	for range savers {
		r.must(<-done)
	}
	stop := r.repeat(1, func(_, n int) error { time.Sleep(100 * time.Millisecond); return save(n) })
	job, err := r.Fixes().Start(t.Context(), client.FixPlan{Spans: allRows, Filter: client.Filter{Tags: []string{"bad"}}, Revert: &client.Revert{Fields: []string{"tax"}}})
	r.must(err)
	r.must(r.commitsWithin(90*time.Second, job.ID))
	stop()
}

// takesAPut tries a put outside the rows for a while.
func (r *rig) takesAPut(limit time.Duration) (err error) {
	for end := time.Now().Add(limit); ; time.Sleep(time.Second) {
		if _, err = r.Put(r.Context(), []byte("other"), nil); err == nil || time.Now().After(end) {
			return err
		}
	}
}

func TestFixThatDoesNotFitGivesItsRoomBack(t *testing.T) {
	const rows = 22_000
	splits := many(4, func(i int) []byte { return []byte(row(i * rows / 4)) })
	r := newRig(t, devcluster.Options{Dir: smallDisks(t, 3, 400*mib), SplitKeys: splits, NodeArgs: withMemory(leastMemory)})
	r.writeBatches(t.Context(), "", rows, 100, func(i int) client.Write {
		return client.Put([]byte(row(i)), fmt.Appendf(nil, `{"tax":1,"scan":"%x"}`, valueOf(row(i), 0, 2000)))
	})
	r.eventually(time.Minute, r.healthy)
	job, err := r.Fixes().Start(t.Context(), client.FixPlan{Spans: allRows, Set: &client.Set{Assignments: []string{"tax=2"}}})
	r.must(err)
	if err = r.commitsWithin(time.Minute, job.ID); err != nil && !strings.Contains(err.Error(), "does not fit") {
		t.Fatalf("the fix ended in %v", err)
	}
	if r.must(r.takesAPut(time.Minute)); err == nil {
		t.Skip("the fix has just fitted, so it had no room to give back")
	}
}

func TestIndexesOfDeletedRowsKeepTheDisksFull(t *testing.T) {
	const perBatch = 1000
	r := newRig(t, devcluster.Options{Dir: smallDisks(t, 3, 700*mib), NodeArgs: withMemory(leastMemory)})
	_, err := r.Configure(t.Context(), client.Settings{Retention: 5 * time.Second})
	r.must(err)
	for i, on := range []string{"[value.a, value.b]", "[value.b, value.a]", "[value.a, value.b, key]"} {
		r.must(client.IndexesOf(r.Client).Add(t.Context(), client.IndexSettings{Name: fmt.Sprint("index", i), Spans: allRows, On: on}))
	}
	var verdict error
	for turn, next, deleted := 0, 0, 0; turn < 4 && verdict == nil; turn++ {
		for err = nil; err == nil; next += perBatch {
			_, err = r.Batch(t.Context(), many(perBatch, func(i int) client.Write {
				key := row(next + i)
				return client.Put([]byte(key), fmt.Appendf(nil, `{"a":"%x","b":"%x"}`, valueOf(key, 1, 100), valueOf(key, 2, 100)))
			}))
		}
		if !errors.Is(err, client.ErrDiskFull) {
			t.Fatal(err)
		}
		for ; deleted < next; deleted += 20 * perBatch {
			span := client.Span{Start: []byte(row(deleted)), End: []byte(row(deleted + 20*perBatch))}
			_, err = r.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(span)}})
			r.must(err)
		}
		next = deleted
		time.Sleep(15 * time.Second)
		verdict = r.takesAPut(time.Minute)
	}
	knownbug.Shows(t, "is full", verdict)
}
