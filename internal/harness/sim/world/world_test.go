package world

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

func run(t *testing.T, seed uint64, main func(w *World, p *Process)) *World {
	t.Helper()
	w := New(seed)
	p := w.NewProcess(&Clock{})
	if err := w.Run(p, 1e6, func() { main(w, p) }); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestTheSeedDecidesTheOrder(t *testing.T) {
	order := func(seed uint64) (got []int) {
		run(t, seed, func(_ *World, p *Process) {
			group := sched.NewGroup(p)
			for i := range 20 {
				group.Go(func() { p.Sleep(time.Hour); got = append(got, i) })
			}
			group.Wait()
		})
		return got
	}
	if a, b, c := order(1), order(1), order(2); len(a) != 20 || !slices.Equal(a, b) || slices.Equal(a, c) {
		t.Fatalf("seed 1 gave %v and %v, seed 2 gave %v", a, b, c)
	}
}

func TestEventsRunInTimeOrderUnlessStopped(t *testing.T) {
	run(t, 1, func(w *World, p *Process) {
		var ran, want []time.Duration
		var stop []*Event
		for range 1000 {
			d := w.Between(0, time.Second)
			if e := p.After(d, func() { ran = append(ran, d) }); w.OneIn(2) {
				stop = append(stop, e)
			} else {
				want = append(want, d)
			}
		}
		for _, e := range stop {
			e.Stop()
		}
		p.Sleep(2 * time.Second)
		if slices.Sort(want); !slices.Equal(ran, want) {
			t.Errorf("ran %v, want %v", ran, want)
		}
	})
}

func TestSignalRemembersOneNotification(t *testing.T) {
	run(t, 1, func(_ *World, p *Process) {
		ctx, s := context.Background(), p.NewSignal()
		s.Notify()
		s.Notify()
		if !s.Wait(ctx, 0) || s.Wait(ctx, time.Second) {
			t.Error("two notifications did not count as one")
		}
		p.After(time.Second, s.Notify)
		if !s.Wait(ctx, sched.Forever) {
			t.Error("a waiter missed its notification")
		}
	})
}

func TestContextsEndTheirChildren(t *testing.T) {
	run(t, 1, func(_ *World, p *Process) {
		parent, cancel := p.WithTimeout(context.Background(), time.Second)
		defer cancel()
		child, cancelChild := p.WithTimeout(context.WithValue(parent, t, 1), time.Hour)
		defer cancelChild()
		detached := context.WithoutCancel(child)
		if p.Remaining(child) != time.Second || p.Remaining(detached) != sched.Forever {
			t.Errorf("remaining: %v and %v", p.Remaining(child), p.Remaining(detached))
		}
		start := p.Mono()
		if sched.Sleep(child, p, time.Minute) || (p.Mono()-start).Round(time.Millisecond) != time.Second {
			t.Errorf("woke after %v with %v", p.Mono()-start, child.Err())
		}
		if !sched.Sleep(detached, p, time.Second) {
			t.Error("a detached context ended")
		}
	})
}

func TestPauseStopsTasksButNotClocks(t *testing.T) {
	run(t, 1, func(w *World, driver *Process) {
		p := w.NewProcess(&Clock{Drift: 10_000})
		var slept time.Duration
		start := p.Mono()
		p.Go(func() { p.Sleep(time.Second); slept = p.Mono() - start })
		driver.Sleep(time.Millisecond)
		p.Pause()
		driver.Sleep(100 * time.Second)
		p.Resume()
		driver.Sleep(time.Millisecond)
		if slept.Round(100*time.Millisecond) != 101*time.Second {
			t.Errorf("a clock 1%% fast counted %v over a pause of 100 s", slept)
		}
	})
}

func TestKilledTasksNeitherRunNorLeak(t *testing.T) {
	before := runtime.NumGoroutine()
	run(t, 1, func(w *World, driver *Process) {
		p := w.NewProcess(&Clock{})
		for range 50 {
			p.Go(func() {
				defer p.Sleep(time.Second)
				p.Sleep(time.Second)
				t.Error("a killed task ran")
			})
		}
		driver.Sleep(time.Millisecond)
		p.Kill()
		driver.Sleep(time.Minute)
	})
	if after := runtime.NumGoroutine(); after > before {
		t.Errorf("%d goroutines became %d", before, after)
	}
}

func TestMisbehaviourFailsTheRun(t *testing.T) {
	for want, main := range map[string]func(p *Process){
		"boom":           func(*Process) { panic("boom") },
		"waits for ever": func(p *Process) { p.Sleep(sched.Forever) },
		"must not block": func(p *Process) { p.After(0, func() { p.Sleep(1) }); p.Sleep(time.Second) },
		"spins": func(p *Process) {
			for {
				p.Sleep(0)
			}
		},
		"derived outside": func(p *Process) { sched.Sleep(t.Context(), p, 1) },
	} {
		w := New(1)
		p := w.NewProcess(&Clock{})
		if err := w.Run(p, 1000, func() { main(p) }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
