package socket

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// turns runs so many turns, one straight after the other.
func turns(t *testing.T, p *Poller, n int, turn func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p.Run(ctx, func(time.Duration) time.Duration {
		if n--; n < 0 {
			cancel()
			return sched.Forever
		}
		turn()
		return 0
	})
}

func pollerOf(t *testing.T, cores int) *Poller {
	p, err := NewPoller(cores)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func TestEveryPartRunsOnceAndLongOnesSideBySide(t *testing.T) {
	t.Parallel()
	p := pollerOf(t, 4)
	var running atomic.Int32
	var overlapped, crowded atomic.Bool
	turns(t, p, 30, func() {
		var ran [8]int
		p.Each(len(ran), func(i int) {
			n := running.Add(1)
			overlapped.CompareAndSwap(false, n > 1)
			crowded.CompareAndSwap(false, n > 4)
			time.Sleep(2 * time.Millisecond)
			ran[i]++
			running.Add(-1)
		})
		if ran != [8]int{1, 1, 1, 1, 1, 1, 1, 1} {
			t.Errorf("as Each returns, its parts have run %v times", ran)
		}
	})
	if !overlapped.Load() || crowded.Load() {
		t.Errorf("parts ran side by side: %t; on more workers than cores: %t", overlapped.Load(), crowded.Load())
	}
}

// A node that starts applies its log before it takes any turn.
func TestPartsRunBeforeTheFirstTurn(t *testing.T) {
	t.Parallel()
	var ran [3]bool
	if pollerOf(t, 2).Each(len(ran), func(i int) { ran[i] = true }); ran != [3]bool{true, true, true} {
		t.Errorf("the parts that ran are %v", ran)
	}
}

// A hung disk stops every stripe that commits, and the node must still be able to say that it stands aside.
func TestWorkIsDoneWhileEveryPartHangs(t *testing.T) {
	t.Parallel()
	p, turn := pollerOf(t, 4), 0
	turns(t, p, 20, func() {
		turn++
		served := make(chan struct{})
		share := sync.OnceFunc(func() {
			time.AfterFunc(10*time.Millisecond, func() { p.join(&p.urgentWrites, task(func() { close(served) })) })
		})
		p.Each(16, func(int) {
			if time.Sleep(time.Millisecond); turn == 20 { // by when the poller knows that parts are worth sharing
				share()
				<-served
			}
		})
	})
}

// task is a chore of no connection.
type task func()

func (f task) do(*worker) (overlaps bool) {
	f()
	return false
}
