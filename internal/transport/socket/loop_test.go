package socket

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// runLoop runs a poller's loop until the test ends.
func runLoop(t testing.TB, p *Poller, turn sched.Turn) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx, turn) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
}

// throughLoop returns a way to hear that leaves the answering to a loop, as a node does.
func throughLoop(t testing.TB, p *Poller) func(*mirror, []byte) {
	var mu sync.Mutex
	var mail []func()
	runLoop(t, p, func(time.Duration) time.Duration {
		mu.Lock()
		taken := mail
		mail = nil
		mu.Unlock()
		for _, answer := range taken {
			answer()
		}
		return sched.Forever
	})
	return func(m *mirror, data []byte) {
		kept := append([]byte(nil), data...)
		mu.Lock()
		mail = append(mail, func() {
			m.add(kept)
			m.conn.Flush()
		})
		mu.Unlock()
		p.Wake()
	}
}

func TestEveryWakeIsFollowedByATurnAndNoTurnsOverlap(t *testing.T) {
	p := newPoller(t, 4)
	var asked, seen atomic.Int64
	turns := 0 // the race detector watches this
	var inTurn atomic.Bool
	runLoop(t, p, func(time.Duration) time.Duration {
		if turns++; inTurn.Swap(true) {
			t.Error("turns overlap")
		}
		seen.Store(asked.Load())
		inTurn.Store(false)
		return sched.Forever
	})
	for range 300 {
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				asked.Add(1)
				p.Wake()
			})
		}
		callers.Wait()
		for began := time.Now(); seen.Load() != asked.Load(); time.Sleep(10 * time.Microsecond) {
			if time.Since(began) > patience {
				t.Fatal("no turn followed")
			}
		}
	}
}

func TestFirstTurnComesThoughTheLoopWasWokenBeforeItRan(t *testing.T) {
	p, turned := newPoller(t, 2), make(chan struct{}, 1)
	time.Sleep(10 * time.Millisecond) // until every worker rests
	p.Wake()
	runLoop(t, p, func(time.Duration) time.Duration {
		notify(turned)
		return sched.Forever
	})
	await(t, "the first turn", turned)
}

func TestTurnComesWhenItsWaitIsOver(t *testing.T) {
	const wait = 3 * time.Millisecond
	p, times := newPoller(t, 2), make(chan time.Time, 1000)
	runLoop(t, p, func(time.Duration) time.Duration {
		times <- time.Now()
		return wait
	})
	last, least := await(t, "the first turn", times), time.Hour
	for range 20 {
		next := await(t, "another turn", times)
		last, least = next, min(least, next.Sub(last))
	}
	if least < wait {
		t.Errorf("the shortest gap was %v, for a wait of %v", least, wait)
	}
}

func TestSocketsAreServedWhileATurnHangs(t *testing.T) {
	p, hung, release := newPoller(t, 1), make(chan struct{}), make(chan struct{})
	var hang atomic.Bool
	runLoop(t, p, func(time.Duration) time.Duration {
		if hang.Swap(false) {
			close(hung)
			<-release
		}
		return sched.Forever
	})
	_, trigger := connect(t, Options{Poller: p}, func(*mirror, []byte) { p.Wake() })
	_, far := connect(t, Options{Poller: p}, nil)
	time.Sleep(5 * time.Millisecond)
	hang.Store(true)
	_, _ = trigger.Write([]byte("x"))
	await(t, "the hang", hung)
	_ = far.SetDeadline(time.Now().Add(patience))
	for range 3 {
		if err := roundTrip(far, noise(10)); err != nil {
			t.Error(err)
		}
	}
	close(release)
}

func TestAnswersFromTheLoopReachManyCallers(t *testing.T) {
	p := newPoller(t, 4)
	heard := throughLoop(t, p)
	var callers sync.WaitGroup
	for n := range 64 {
		_, far := connect(t, Options{Poller: p, Urgent: n%8 == 0}, heard)
		callers.Go(func() {
			for i := range 100 {
				if err := roundTrip(far, noise(1+i)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}
