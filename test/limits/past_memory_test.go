//go:build integration && long

package limits

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

var (
	row     = numbered("row/")
	allRows = []client.Span{client.Prefix([]byte("row/"))}
)

// loneNode starts one node with the least memory, and with ranges that share a number of rows evenly.
func loneNode(t *testing.T, rows, ranges int, flags ...string) *rig {
	return newRig(t, devcluster.Options{
		Nodes: 1, Settings: &pb.Settings{SingleNode: true},
		SplitKeys: many(ranges-1, func(i int) []byte { return []byte(row((i + 1) * rows / ranges)) }),
		NodeArgs:  func(i int) []string { return append(withMemory(leastMemory)(i), flags...) },
	})
}

// writeBatches makes a number of writes, of which each of four callers has a quarter.
func (r *rig) writeBatches(ctx context.Context, tag string, count, perBatch int, write func(i int) client.Write) {
	const callers = 4
	var writing sync.WaitGroup
	for caller := range callers {
		writing.Go(func() {
			for first, end := caller*count/callers, (caller+1)*count/callers; first < end && ctx.Err() == nil; first += perBatch {
				writes := many(min(perBatch, end-first), func(i int) client.Write { return write(first + i) })
				err := client.ErrUnavailable
				for errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil { // On a busy machine the node can fall behind.
					_, err = r.Txn(ctx, client.Txn{Then: writes, Tag: tag})
				}
				if err != nil && ctx.Err() == nil {
					r.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
}

func taxedRow(tax int) func(int) client.Write {
	return func(i int) client.Write {
		return client.Put([]byte(row(i)), fmt.Appendf(nil, `{"tax":%d,"n":%d}`, tax, i))
	}
}

// passesMemoryIn runs work, which is cancelled once the first node is a quarter over its memory. The node must be within it before.
func (r *rig) passesMemoryIn(work func(ctx context.Context) error) (verdict error) {
	r.checkMemory(leastMemory)
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Minute)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- work(ctx) }()
	for last := false; !last; time.Sleep(200 * time.Millisecond) {
		last = len(ended) > 0
		if peak := r.node(0).PeakMemory; peak > leastMemory*5/4 {
			cancel()
			r.Log("the work ends with:", <-ended)
			return fmt.Errorf("the node peaked at %d MiB, which is over its %d", peak/mib, leastMemory/mib)
		}
	}
	return <-ended
}

func (r *rig) rewindTag(ctx context.Context, tag string) (client.Rewind, error) {
	return r.Rewind(ctx, client.RewindPlan{Spans: allRows, Filter: client.Filter{Tags: []string{tag}}})
}

func TestFixBesideAWriterKeepsToTheMemory(t *testing.T) {
	const rows = 2_000_000
	r := loneNode(t, rows, 12)
	r.writeBatches(t.Context(), "", rows, 1000, taxedRow(1))
	r.must(r.passesMemoryIn(func(ctx context.Context) error {
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { r.writeBatches(ctx, "", rows, 1000, taxedRow(2)) })
		_, err := r.Fixes().Run(ctx, client.FixPlan{Spans: allRows, Set: &client.Set{Assignments: []string{"tax=7"}}})
		return err
	}))
}

func TestRewindOfLongKeysKeepsToTheMemory(t *testing.T) {
	r := loneNode(t, 0, 1)
	r.writeBatches(t.Context(), "bad", 100_000, 100, func(i int) client.Write {
		return client.Put(fmt.Appendf(nil, "row/%x", valueOf(row(i), 0, 1000)[8:]), nil)
	})
	r.must(r.passesMemoryIn(func(ctx context.Context) error {
		_, err := r.rewindTag(ctx, "bad")
		select { // The peak comes while the rewind settles.
		case <-ctx.Done():
		case <-time.After(30 * time.Second):
		}
		return err
	}))
}

func TestRepairOfLargeValuesKeepsToTheMemory(t *testing.T) {
	const rows = 160
	r := loneNode(t, rows, 16)
	for version, tag := range []string{"good", "bad"} {
		for i := range rows {
			_, err := r.WithTag(tag).Put(t.Context(), []byte(row(i)), valueOf(row(i), uint64(version), 3_000_000))
			r.must(err)
		}
	}
	r.must(r.passesMemoryIn(func(ctx context.Context) error {
		job, err := r.rewindTag(ctx, "bad")
		for i := 0; i < 2 && err == nil; i++ {
			job, err = r.Undo(ctx, job.ID, "")
		}
		return err
	}))
}

// previewLongChains gives four keys a bad write, and 800,000 more with a tag. It then previews a rewind and a revert of the bad ones.
func previewLongChains(t *testing.T, tag string) error {
	const rows, versions, savers = 4, 800_000, 256
	r := loneNode(t, rows, 1)
	r.writeBatches(t.Context(), "", rows, 1, taxedRow(1))
	r.writeBatches(t.Context(), "bad", rows, 1, taxedRow(9))
	var saving errgroup.Group
	saving.SetLimit(savers)
	for n := range versions {
		saving.Go(func() error {
			_, err := r.Txn(t.Context(), client.Txn{Tag: tag, Then: many(rows, func(i int) client.Write {
				return client.Put([]byte(row(i)), fmt.Appendf(nil, `{"tax":9,"n":%d}`, n))
			})})
			return err
		})
	}
	r.must(saving.Wait())
	return r.passesMemoryIn(func(ctx context.Context) error {
		bad := client.Filter{Tags: []string{"bad"}}
		if _, err := r.Preview(ctx, client.RewindPlan{Spans: allRows, Filter: bad}); err != nil {
			return err
		}
		r.Logf("the rewind's preview peaked at %d MiB", r.node(0).PeakMemory/mib)
		_, err := r.Fixes().Preview(ctx, client.FixPlan{Spans: allRows, Filter: bad, Revert: &client.Revert{Fields: []string{"tax"}}})
		return err
	})
}

func TestPreviewsBeneathManyGoodWritesKeepToTheMemory(t *testing.T) {
	if err := previewLongChains(t, "good"); err != nil {
		t.Error(err)
	}
}

// The revert would have to hold them all, and so is refused.
func TestPreviewsOfManyBadWritesToOneKeyKeepToTheMemory(t *testing.T) {
	if err := previewLongChains(t, "bad"); err == nil || !strings.Contains(err.Error(), "that a fix must judge one by one") {
		t.Errorf("the previews ended in %v", err)
	}
}

func TestBackupPassesTheMemory(t *testing.T) {
	const rows = 4_000_000
	folder := devtest.BackupRoot(t)
	r := loneNode(t, rows, 3, "--backup-root", folder)
	r.writeBatches(t.Context(), "", rows, 1000, taxedRow(1))
	knownbug.Shows(t, "is over its", r.passesMemoryIn(func(ctx context.Context) error {
		_, err := r.Backup(ctx, "file://"+folder+"/backups", client.BackupOptions{})
		return err
	}))
}

func TestVersionsThatCompressWellPassTheMemory(t *testing.T) {
	r := loneNode(t, 0, 1)
	text := bytes.Repeat([]byte("the same line\n"), 8*kib/14)
	knownbug.Shows(t, "is over its", r.passesMemoryIn(func(ctx context.Context) error {
		r.writeBatches(ctx, "", 2_000_000, 20, func(i int) client.Write {
			return client.Put([]byte(row(i%1000)), append(fmt.Append(nil, i), text...))
		})
		return nil
	}))
}
