package budget

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

const (
	cores = 2
	step  = 250 * time.Microsecond
)

// node is a budget in virtual time, where a step of work is a sleep.
type node struct {
	*Budget
	t    *testing.T
	rt   *world.Process
	stop context.CancelFunc
}

func simulate(t *testing.T, test func(n *node)) {
	t.Helper()
	w := world.New(1)
	rt := w.NewProcess(&world.Clock{})
	ctx, stop := rt.WithCancel(context.Background())
	n := &node{New(ctx, Config{Runtime: rt, Cores: cores}), t, rt, stop}
	if err := w.Run(rt, 1e7, func() { test(n) }); err != nil {
		t.Fatal(err)
	}
}

// work keeps some classes busy for ever.
func (n *node) work(classes ...Class) {
	for _, c := range classes {
		n.rt.Go(func() {
			for w := n.Begin(c); ; w.Step() {
				n.rt.Sleep(step)
			}
		})
	}
}

// traffic has a request come each millisecond, and be late for the share of it that late returns.
func (n *node) traffic(late func(use float64) float64) {
	n.rt.Go(func() {
		for ; ; n.rt.Sleep(time.Millisecond) {
			n.Served(1)
			n.Late(scale(time.Millisecond, late(n.level.use)))
		}
	})
}

func alwaysLate(float64) float64 { return 1 }

// lateAbove is requests that have so many cores to spare.
func lateAbove(spare float64) func(float64) float64 {
	return func(use float64) float64 {
		if use > spare {
			return 0.2
		}
		return 0
	}
}

// used returns the cores that each class gets, once the level has had time to settle.
func (n *node) used() (used [Classes]float64) {
	const span = 3 * time.Second
	n.rt.Sleep(span)
	before := n.Report()
	n.rt.Sleep(span)
	for c, spent := range n.Report().Spent {
		used[c] = float64(spent-before.Spent[c]) / float64(span)
	}
	return used
}

func (n *node) want(what string, got, low, high float64) {
	n.t.Helper()
	if got < low || got > high {
		n.t.Errorf("%s: %.3f, want %.3f to %.3f", what, got, low, high)
	}
}

// crowded is a runtime on which others take a long turn whenever they may.
type crowded struct{ *world.Process }

func (c crowded) Yield() { c.Sleep(10 * time.Millisecond) }

func TestCompactionGetsItsFloorOnANodeWithNoIdleCore(t *testing.T) {
	simulate(t, func(n *node) {
		n.Runtime = crowded{n.rt}
		n.traffic(alwaysLate)
		n.SetDebt(Compaction, 0.5)
		n.work(Compaction)
		n.want("compaction", n.used()[Compaction], 0.9*n.floor(Compaction), 1.1*n.floor(Compaction))
	})
}

func TestWorkThatHarmsNobodyNeverPauses(t *testing.T) {
	for name, setting := range map[string]func(*node){
		"no requests":     func(*node) {},
		"prompt requests": func(n *node) { n.traffic(lateAbove(math.Inf(1))) },
		"a late loop with no requests": func(n *node) {
			n.rt.Go(func() {
				for ; ; n.rt.Sleep(time.Millisecond) {
					n.Late(time.Millisecond)
				}
			})
		},
	} {
		simulate(t, func(n *node) {
			setting(n)
			n.work(Scan, Compaction, Maintenance)
			used := n.used()
			n.want(name, min(used[Scan], used[Compaction], used[Maintenance]), 0.99, 1.01)
		})
	}
}

func TestWorkGetsWhatRequestsCanSpare(t *testing.T) {
	for _, spare := range []float64{0.2, 0.5, 1.2} {
		simulate(t, func(n *node) {
			n.traffic(lateAbove(spare))
			n.work(Compaction, Compaction)
			n.want("compaction", n.used()[Compaction], 0.6*spare, 1.05*spare)
		})
	}
}

func TestLatenessOfTheNodesOwnDoesNotStopWork(t *testing.T) {
	simulate(t, func(n *node) {
		n.work(Compaction)
		n.traffic(func(float64) float64 { return 0.1 })
		n.used()
		n.want("compaction", n.used()[Compaction], 0.99, 1.01)
	})
}

// A disk that compaction has saturated is late seldom, but for long.
func TestLongStallsCountInFull(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(lateAbove(math.Inf(1)))
		n.work(Compaction)
		n.rt.Go(func() {
			for {
				n.rt.Sleep(300 * time.Millisecond)
				n.Late(290 * time.Millisecond)
			}
		})
		n.want("compaction", n.used()[Compaction], 0, 0.1)
	})
}

func TestAScanIsPacedOnlyOnceItHasUsedItsSavings(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.work(Compaction)
		n.rt.Sleep(readSavingTime)
		n.work(Scan)
		n.rt.Sleep(time.Second)
		n.want("in its first second", n.Report().Spent[Scan].Seconds(), 0.99, 1.01)
		n.want("later", n.used()[Scan], 0.15, 0.25)
	})
}

func TestRepairHasFirstCall(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(lateAbove(1.2))
		n.work(Repair, Repair, Scan, Compaction, Maintenance)
		used := n.used()
		n.want("repair", used[Repair], 0.7, 1.2)
		for _, c := range []Class{Scan, Compaction, Maintenance} {
			floor := terms[c].floor * cores
			n.want(c.String(), used[c], 0.8*floor, 1.3*floor)
		}
	})
}

func TestFloorRisesWithTheDebt(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.work(Compaction, Batch)
		for _, c := range []struct{ debt, cores float64 }{{0, 0.02}, {0.5, 0.27}, {0.8, 0.66}, {1, 1}, {0, 0.02}} {
			n.SetDebt(Compaction, c.debt)
			used := n.used()
			n.want("compaction", used[Compaction], 0.8*c.cores, 1.1*c.cores+lowestLevel)
			n.want("batches", used[Batch], 0.03, 0.06)
		}
	})
}

func TestWritesSlowOnlyWhenNoLimitIsNotEnough(t *testing.T) {
	simulate(t, func(n *node) {
		n.work(Write)
		for _, c := range []struct{ debt, cores float64 }{{1, 1}, {1.5, 0.5}, {1.75, 0.0625}, {3, lowestLevel}, {0.9, 1}} {
			n.SetDebt(Compaction, c.debt)
			n.want("writes", n.used()[Write], 0.9*c.cores, 1.1*c.cores)
		}
	})
}

func TestLevelRecoversAfterAnOverload(t *testing.T) {
	simulate(t, func(n *node) {
		late := 1.0
		n.traffic(func(float64) float64 { return late })
		n.work(Compaction)
		n.want("in the overload", n.used()[Compaction], 0, 0.05)
		late = 0
		n.rt.Sleep(2 * time.Second)
		n.want("the level two seconds later", n.Report().Level, cores, cores)
	})
}

// read is a long read of so many steps. It returns how long it took.
func (n *node) read(steps int, patience time.Duration) time.Duration {
	began := n.rt.Mono()
	w := n.BeginRead(Scan, began+patience)
	defer w.End()
	for range steps {
		n.rt.Sleep(step)
		w.Step()
	}
	return n.rt.Mono() - began
}

func TestLongReadsGoInOrderAndShortOnesPass(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.work(Compaction)
		n.used()
		var took [4]time.Duration
		n.rt.After(50*time.Millisecond, func() { n.rt.Go(func() { n.want("a short read, s", n.read(0, time.Hour).Seconds(), 0, 0) }) })
		sched.Parallel(n.rt, len(took), len(took), func(i int) {
			n.rt.Sleep(time.Duration(i) * time.Millisecond)
			took[i] = n.read(100, time.Hour)
		})
		if !slices.IsSorted(took[:]) || took[0] > took[3]/3 {
			t.Errorf("the reads took %v", took)
		}
		if s := n.classes[Scan].slots; s.taken != 0 || len(s.line) != 0 {
			t.Errorf("the slots are left as %+v", s)
		}
	})
}

func TestReadStopsPausingWhenItsTimeIsShort(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.work(Compaction, Scan) // which leaves the reads no savings
		n.used()
		sched.Parallel(n.rt, 10, 10, func(int) { n.want("a read, s", n.read(100, 100*time.Millisecond).Seconds(), 0.1, 0.14) })
		if s := n.classes[Scan].slots; s.taken != 0 || len(s.line) != 0 {
			t.Errorf("the slots are left as %+v", s)
		}
	})
}

func TestNothingPausesOnceTheNodeStops(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.work(Compaction, Flush)
		n.want("before", n.used()[Compaction], 0, 0.05)
		n.want("a flush before", n.used()[Flush], 0, 1.1*n.floor(Flush))
		n.stop()
		used := n.used()
		n.want("after", min(used[Compaction], used[Flush]), 0.99, 1.01)
	})
}

func TestRepairBeginsOnEveryCore(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic(alwaysLate)
		n.rt.Sleep(2 * time.Second)
		for i, want := range []int{1, 1, 1, 1, 2} { // how many of the reads take turns
			const steps = 1000
			began := n.rt.Mono()
			sched.Parallel(n.rt, cores, cores, func(int) {
				w := n.BeginRead(Repair, sched.Forever)
				defer w.End()
				for range steps {
					n.rt.Sleep(step)
					w.Step()
				}
			})
			if took := n.rt.Mono() - began; int(took.Round(steps*step)/(steps*step)) != want {
				t.Errorf("reads %d took %v", i, took)
			}
		}
	})
}
