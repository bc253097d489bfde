package sched

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// With one processor, a goroutine that waits for input can run only if the busy one lets the poller in.
func TestYieldLetsInputIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	var received atomic.Int64
	handled := make(chan struct{}, 1)
	go func() {
		defer close(handled)
		defer in.Close()
		for b := make([]byte, 1); ; handled <- struct{}{} {
			if _, err := in.Read(b); err != nil {
				return
			}
			received.Add(1)
		}
	}()
	const steps = 200
	prompt := 0
	for sent := range int64(steps) {
		if _, err := out.WriteString("x"); err != nil {
			t.Fatal(err)
		}
		if Real.Yield(); received.Load() > sent {
			prompt++
		}
		// The kernel may hold up the thread that has the input. That must cost one step, and not all that fit in the time.
		<-handled
	}
	_ = out.Close()
	<-handled
	// Now and then the scheduler takes a goroutine out of turn, to be fair to it.
	if prompt < steps/2 {
		t.Errorf("input was handled during %d of %d yields", prompt, steps)
	}
}

func TestYieldReturnsWhenNoProcessorIsIdle(*testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	go func() {
		Real.Yield()
		done.Store(true)
	}()
	for !done.Load() {
		runtime.Gosched()
	}
}
