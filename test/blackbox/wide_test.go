//go:build integration && long

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

const wideShelves, wideItems = 4000, 100

// sighting is a read in which every key had one value.
type sighting struct {
	at    client.Timestamp
	value string
}

// wide is a site whose keys are rewound back and forth between "bad" and "good", and watched meanwhile.
type wide struct {
	*site
	first  client.Timestamp
	splits atomic.Int64

	mu        sync.Mutex
	sightings []sighting
}

// A stage can be over in milliseconds, so a kill may miss it. The test goes on undoing until one
// rewind has been struck in all three, and checks every answer from those that were not, too.
func TestWideRewindUnderFaults(t *testing.T) {
	w := &wide{site: newSite(t, wideShelves)}
	w.fill(wideShelves, wideItems, "good")
	plan := client.RewindPlan{Spans: allKeys, To: w.now()}
	w.fill(wideShelves, wideItems, "bad")
	w.first = w.now()

	ctx, stop := context.WithCancel(w.ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	for _, act := range []func(context.Context){w.watch, w.watch, w.watch, w.watch, w.split} {
		background.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				act(ctx)
			}
		})
	}
	_, err := w.Add() // so that replicas move
	w.must(err)

	var commits []client.Timestamp
	for struck := false; !struck; {
		if len(commits) == 8 {
			t.Fatal("no rewind was struck in all three stages while ranges split and moved")
		}
		var job client.Rewind
		job, struck = w.rewind(plan)
		commits, plan = append(commits, job.At), client.RewindPlan{Undo: job.ID}
	}
	stop()
	background.Wait()

	valueAt := func(at client.Timestamp) string {
		passed, _ := slices.BinarySearch(commits, at+1)
		return []string{"bad", "good"}[passed%2]
	}
	for _, s := range w.sightings {
		if s.value != valueAt(s.at) {
			t.Errorf("a read at %d saw %q, with rewinds at %v", s.at, s.value, commits)
		}
	}
	for _, at := range commits {
		w.wantAll(at-1, wideShelves*wideItems, valueAt(at-1))
		w.wantAll(at, wideShelves*wideItems, valueAt(at))
	}
	t.Logf("%d rewinds; %d reads meanwhile were each all-before or all-after", len(commits), len(w.sightings))
}

// watch reads keys from many ranges, or now and then all the keys: currently, or as of any time in the run.
func (w *wide) watch(ctx context.Context) {
	var spans []client.Span
	at, want := client.Current, 50
	for _, shelf := range rand.Perm(wideShelves)[:want] {
		spans = append(spans, client.Key(shelfKey(shelf, rand.IntN(wideItems))))
	}
	if now, err := w.Admin.Clock(ctx); err == nil && now > w.first && rand.IntN(2) == 0 {
		if at = now - rand.N(now-w.first)/client.Timestamp(1+rand.IntN(2)*100); rand.IntN(40) == 0 {
			spans, want = allKeys, wideShelves*wideItems
		}
	}
	scan := w.Admin.Scan(ctx, spans, client.ScanOptions{At: at})
	rows, err := scan.Collect()
	switch {
	case ctx.Err() != nil || errors.Is(err, client.ErrUnavailable):
	case err != nil || len(rows) != want:
		w.t.Errorf("a read as of %d got %d rows of %d: %v", at, len(rows), want, err)
	case slices.ContainsFunc(rows, func(r client.Row) bool { return !slices.Equal(r.Value, rows[0].Value) }):
		w.t.Errorf("a read at %d saw part of a rewind", scan.At())
	default:
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sightings = append(w.sightings, sighting{at: scan.At(), value: string(rows[0].Value)})
	}
}

func (w *wide) split(ctx context.Context) {
	if w.Admin.Split(ctx, shelfKey(rand.IntN(wideShelves), 1+rand.IntN(wideItems-1))) == nil {
		w.splits.Add(1)
	}
}

// rewind runs a rewind until it has settled, and reports whether a node was killed in each of its stages.
func (w *wide) rewind(plan client.RewindPlan) (job client.Rewind, struck bool) {
	placed, splits := w.ranges(), w.splits.Load()
	job, err := w.Admin.StartRewind(w.ctx, plan)
	w.must(err)
	reach := func(phase client.Phase) {
		for ctx := w.within(3 * time.Minute); job.Phase < phase; {
			job, err = w.Admin.GetRewind(ctx, job.ID)
			w.must(err)
		}
	}
	// strike kills a node, and reports whether the stage, which had begun before, still held afterwards.
	strike := func(stage string, node int, holds func() bool) bool {
		leads := len(slices.DeleteFunc(slices.Clone(placed), func(r client.Range) bool { return r.Leader != uint32(node+1) }))
		w.Crash(node)
		landed := holds() && leads > 0
		w.t.Logf("rewind %d: killed node %d, which had led %d ranges, %s: %t", job.ID, node+1, leads, stage, landed)
		w.must(w.Revive(node))
		return landed
	}
	stillIn := func(phases ...client.Phase) func() bool {
		return func() bool {
			job, err = w.Admin.GetRewind(w.ctx, job.ID)
			w.must(err)
			return slices.Contains(phases, job.Phase)
		}
	}
	// The victims are not the coordinator, whose successor would have moved on before it could be asked.
	other := func(skip int) int { return (int(job.Coordinator) + skip) % 5 }

	reach(client.Fencing)
	undecided := strike("before the decision", other(0), stillIn(client.Arming, client.Fencing))
	reach(client.Resolving)
	unresolved := strike("between decision and resolve", other(1), stillIn(client.Resolving))
	reach(client.Done)
	if !job.Committed() {
		w.t.Fatalf("rewind %d is %v: %s", job.ID, job.Phase, job.Detail)
	}
	unsettled := strike("during settling", other(2), func() bool {
		status, err := w.Admin.NodeStatus(w.ctx, uint32(other(1)+1))
		return err == nil && status.Markers > 0
	})
	w.await(w.Healed)
	w.await(w.tidy)

	moved, splits := w.moved(placed), w.splits.Load()-splits
	w.t.Logf("rewind %d committed over %d ranges in attempt %d, and has settled; %d ranges split and %d moved meanwhile", job.ID, job.Ranges, job.Attempt, splits, moved)
	return job, undecided && unresolved && unsettled && splits > 0 && moved > 0
}

// moved counts the ranges that are no longer on the nodes where they were.
func (w *wide) moved(before []client.Range) (moved int) {
	voters := map[uint64][]uint32{}
	for _, r := range before {
		voters[r.ID] = slices.Sorted(slices.Values(r.Voters))
	}
	for _, r := range w.ranges() {
		if was := voters[r.ID]; was != nil && !slices.Equal(was, slices.Sorted(slices.Values(r.Voters))) {
			moved++
		}
	}
	return moved
}
