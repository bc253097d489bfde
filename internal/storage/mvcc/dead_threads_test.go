package mvcc

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// The simulator runs one task at a time, so it never makes a reader, or learns a span, in the middle of a commit.
func TestDeadSpansChangeNoAnswerOnManyThreads(t *testing.T) {
	const items, batches = 40, 3000
	f := newFixture(t)
	live := func(r *Reader, reverse bool) (found []string) {
		_, err := r.Each(Walk{Spans: everything, UpTo: math.MaxInt64, Live: true, Reverse: reverse, Budget: math.MaxInt}, func(c *Cursor) bool {
			found = append(found, string(c.Key()))
			return true
		})
		if err != nil {
			t.Error(err)
		}
		return found
	}
	var now, skipping atomic.Int64
	var running sync.WaitGroup
	repeat := func(use func(*Reader)) {
		running.Go(func() {
			for now.Load() < batches && !t.Failed() {
				r, err := f.engine.NewReader(View{Threshold: now.Load()})
				if err != nil {
					t.Error(err)
					return
				}
				use(r)
				_ = r.Close() // a read has reported any error
			}
		})
	}
	for _, reverse := range []bool{false, false, true} {
		repeat(func(r *Reader) {
			got := live(r, reverse)
			if r.dead != nil {
				skipping.Add(1)
			}
			if r.dead = nil; !slices.Equal(got, live(r, reverse)) {
				t.Errorf("with dead spans a walk finds %q, and without them %q", got, live(r, reverse))
			}
		})
	}
	repeat(func(r *Reader) {
		edits, _, err := r.Collect(nil, 0, r.view.Threshold, math.MaxInt)
		if err == nil {
			err = r.Store(edits)
		}
		if err != nil {
			t.Error(err)
		}
	})
	random := rand.New(rand.NewPCG(1, 2))
	for now.Load() < batches {
		at, b := now.Load()+1, f.engine.NewBatch()
		b.Write(User, item(random.IntN(items)), at, Stored{Exists: random.IntN(3) == 0})
		if err := b.Commit(); err != nil {
			t.Error(err)
		}
		now.Store(at)
		f.read(func(r *Reader) { live(r, false) })
	}
	if running.Wait(); skipping.Load() == 0 {
		t.Error("no walk had a dead span")
	}
}
