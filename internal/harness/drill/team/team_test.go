package team

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// flaky is a store in which every seventh request fails.
type flaky struct {
	traffic.Store
	mu       sync.Mutex
	rows     map[string][]byte
	requests int
}

func (f *flaky) do(work func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.requests++; f.requests%7 == 0 {
		return traffic.ErrBusy
	}
	work()
	return nil
}

func (f *flaky) Get(_ context.Context, key []byte) (row traffic.Row, _ int64, err error) {
	err = f.do(func() { row.Value, row.Exists = f.rows[string(key)] })
	return row, 0, err
}

func (f *flaky) Scan(_ context.Context, start, end []byte, _ int64, each func(traffic.Row)) (int64, error) {
	return 0, f.do(func() {
		for _, key := range slices.Sorted(maps.Keys(f.rows)) {
			if key >= string(start) && key < string(end) {
				each(traffic.Row{Key: []byte(key), Value: f.rows[key], Exists: true})
			}
		}
	})
}

func (f *flaky) Write(_ context.Context, _ string, puts ...traffic.Put) (int64, error) {
	return 0, f.do(func() {
		for _, p := range puts {
			f.rows[string(p.Key)] = p.Value
		}
	})
}

// together runs three workers, the last of which starts late.
func together(t *testing.T, store traffic.Store, f func(worker int, team *Team)) {
	var workers sync.WaitGroup
	for worker := range 3 {
		workers.Go(func() {
			time.Sleep(time.Duration(worker/2) * time.Second)
			team, err := Join(t.Context(), store, "~", worker, 3)
			if err != nil {
				t.Error(err)
				return
			}
			f(worker, team)
		})
	}
	workers.Wait()
}

func TestWorkersSwapResultsAndIgnoreAnEarlierRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flaky{rows: map[string][]byte{}}
		for _, run := range []int{10, 20} {
			together(t, store, func(worker int, team *Team) {
				if all, err := Exchange(t.Context(), team, run+worker); err != nil || !slices.Equal(all, []int{run, run + 1, run + 2}) {
					t.Errorf("worker %d got %v, %v", worker, all, err)
				}
				if led, err := Lead(t.Context(), team, func() (int, error) { return run + worker, nil }); err != nil || led != run {
					t.Errorf("worker %d was led to %v, %v", worker, led, err)
				}
			})
		}
	})
}

func TestAFailedWorkerReleasesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		together(t, &flaky{rows: map[string][]byte{}}, func(worker int, team *Team) {
			if worker == 1 {
				team.Fail(t.Context(), errors.New("out of memory"))
			} else if err := team.Meet(t.Context()); err == nil || !strings.Contains(err.Error(), "worker 1 gave up: out of memory") {
				t.Errorf("worker %d: %v", worker, err)
			}
		})
	})
}

func TestValuesLargerThanOneKeyHolds(t *testing.T) {
	store := &flaky{rows: map[string][]byte{}}
	sizes := []int{partSize - 2, 2*partSize - 2, 5 * partSize} // with their quotes, two fill their last part exactly
	together(t, store, func(worker int, team *Team) {
		all, err := Exchange(t.Context(), team, strings.Repeat("x", sizes[worker]))
		if err != nil || !slices.EqualFunc(all, sizes, func(s string, size int) bool { return s == strings.Repeat("x", size) }) {
			t.Errorf("worker %d got other values, or %v", worker, err)
		}
	})
	for key, value := range store.rows {
		if len(value) > partSize+1 {
			t.Errorf("%s holds %d bytes", key, len(value))
		}
	}
}

// overtaken is a store in which something happens just before the first get.
type overtaken struct {
	*flaky
	once   sync.Once
	before func()
}

func (o *overtaken) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	o.once.Do(o.before)
	return o.flaky.Get(ctx, key)
}

func TestAFailureAfterAMeetingDoesNotFailIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flaky{rows: map[string][]byte{}}
		quick := &Team{store: store, worker: 1, size: 2, run: "run/"}
		slow := &Team{size: 2, run: "run/", store: &overtaken{flaky: store, before: func() {
			if err := quick.Meet(t.Context()); err != nil {
				t.Error(err)
			}
			store.rows["run/failed"] = []byte("out of memory")
		}}}
		if err := slow.Meet(t.Context()); err != nil {
			t.Errorf("both workers came, and yet: %v", err)
		}
	})
}
