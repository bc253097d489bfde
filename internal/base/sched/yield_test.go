package sched

import (
	"os"
	"runtime"
	"sync"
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
	var reader sync.WaitGroup
	reader.Go(func() {
		defer in.Close()
		for b := make([]byte, 1); ; received.Add(1) {
			if _, err := in.Read(b); err != nil {
				return
			}
		}
	})
	const steps = 200
	prompt := 0
	for sent := range int64(steps) {
		if _, err := out.WriteString("x"); err != nil {
			t.Fatal(err)
		}
		if Real.Yield(); received.Load() > sent {
			prompt++
		}
	}
	_ = out.Close()
	reader.Wait()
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
