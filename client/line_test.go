package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

const lineTimeout = 10 * time.Second

// arrival is what became of one update in a line.
type arrival struct {
	came, through time.Duration
	err           error
}

// offer sends updates of one key through a line in virtual time. turn says how long the key takes over one.
func offer(t *testing.T, n int, gap time.Duration, turn func(now time.Duration) time.Duration) []arrival {
	t.Helper()
	w := world.New(1)
	rt := w.NewProcess(&world.Clock{})
	ls, arrivals := newLines(rt), make([]arrival, n)
	var free time.Duration
	running := 0
	update := func(a *arrival) {
		ctx, cancel := rt.WithTimeout(context.Background(), lineTimeout)
		defer cancel()
		a.came = w.Now()
		l, _, err := ls.enter(ctx, []byte("hot"))
		if a.through, a.err = w.Now(), err; err != nil {
			return
		}
		if running++; running > lineWidth {
			t.Errorf("%d updates are running", running)
		}
		free = max(free, w.Now())
		free += turn(free)
		sched.Sleep(context.Background(), rt, free-w.Now())
		running--
		ls.leave(l)
	}
	err := w.Run(rt, 10_000_000, func() {
		group := sched.NewGroup(rt)
		for i := range arrivals {
			group.Go(func() { update(&arrivals[i]) })
			sched.Sleep(context.Background(), rt, gap)
		}
		group.Wait()
	})
	if err != nil || len(ls.byKey) > 0 {
		t.Fatalf("the run ended with %v, and left %d lines", err, len(ls.byKey))
	}
	return arrivals
}

func TestALineRefusesAtOnceWhatItCannotServe(t *testing.T) {
	const gap, turn, settled = 10 * time.Millisecond, 50 * time.Millisecond, 2000
	var served, refused, late int
	var last time.Duration
	for _, a := range offer(t, settled+10_000, gap, func(time.Duration) time.Duration { return turn })[settled:] {
		switch {
		case a.err == nil && a.through >= last:
			served, last = served+1, a.through
		case !errors.Is(a.err, ErrOverloaded):
			t.Fatalf("the update that came at %v was let through at %v, after one at %v, with %v", a.came, a.through, last, a.err)
		case a.through == a.came:
			refused++
		default:
			late++
		}
	}
	if served < 1950 || late > refused/20 {
		t.Errorf("of 10,000 updates with turns for 2,000, %d were served, %d refused at once and %d after waiting", served, refused, late)
	}
}

func noneFailed(t *testing.T, arrivals []arrival) {
	t.Helper()
	if i := slices.IndexFunc(arrivals, func(a arrival) bool { return a.err != nil }); i >= 0 {
		t.Errorf("the update that came at %v failed: %v", arrivals[i].came, arrivals[i].err)
	}
}

func TestALineWaitsOutAFailover(t *testing.T) {
	const stallAt = time.Second
	stalled := false
	noneFailed(t, offer(t, 3000, 2*time.Millisecond, func(now time.Duration) time.Duration {
		if !stalled && now >= stallAt {
			stalled = true
			return 4 * time.Second
		}
		return time.Millisecond
	}))
}

func TestALineWaitsOutASlowSpell(t *testing.T) {
	noneFailed(t, offer(t, 1000, 30*time.Millisecond, func(now time.Duration) time.Duration {
		if now < 9*time.Second {
			return 100 * time.Millisecond
		}
		return 5 * time.Millisecond
	}))
}
