//go:build linux

package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

const generatorGC = 800

// collectSeldom keeps the generator's own garbage collection out of most steps. Each collection stops all of its clients
// at once, which independent ones would not do, and that would count as the latency of whichever system is measured.
//
// Given a heap, it collects only when that is full. It touches the heap first, since a virtual machine may be very slow to
// supply memory that it has never used. See journal/stalls.md.
func collectSeldom(heap int) {
	if heap <= 0 {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(generatorGC)
		}
		return
	}
	debug.SetGCPercent(-1)
	var touching sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		touching.Go(func() {
			part := make([]byte, heap/runtime.GOMAXPROCS(0))
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	touching.Wait()
	runtime.GC()
	debug.SetMemoryLimit(int64(heap + heap/8)) // or the runtime would give some of it back
}
