// Package allocs counts the bytes that one call allocates and keeps.
//
// The totals of runtime.MemStats include whatever other goroutines do meanwhile. Here the heap profiler records
// every allocation with its stack, and only those beneath the call count.
package allocs

import (
	"runtime"
	"slices"
	"strings"
	"sync"
)

// Bytes is what a call has taken from the heap.
type Bytes struct {
	// Allocated includes garbage. Held is what is still reachable after the call.
	Allocated, Held int
}

var measuring sync.Mutex

// Of calls f, and counts what it allocates on its own goroutine. It leaves out what is allocated beneath
// a function whose full name contains one of except.
func Of(f func(), except ...string) Bytes {
	measuring.Lock()
	defer measuring.Unlock()
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	before := profile()
	measured(f)
	var total Bytes
	for stack, after := range profile() {
		if after.Allocated > before[stack].Allocated && counts(stack, except) {
			total.Allocated += after.Allocated - before[stack].Allocated
			total.Held += max(0, after.Held-before[stack].Held)
		}
	}
	return total
}

// measured marks the stacks that count.
//
//go:noinline
func measured(f func()) { f() }

// stack has the innermost frames of an allocation, and then zeros.
type stack = [32]uintptr

func profile() map[stack]Bytes {
	runtime.GC()
	runtime.GC() // the first leaves a sync.Pool its reserve
	var records []runtime.MemProfileRecord
	n, fits := runtime.MemProfile(nil, true)
	for !fits {
		records = make([]runtime.MemProfileRecord, 2*n)
		n, fits = runtime.MemProfile(records, true)
	}
	byStack := map[stack]Bytes{}
	for _, r := range records[:n] {
		sum := byStack[r.Stack0]
		byStack[r.Stack0] = Bytes{sum.Allocated + int(r.AllocBytes), sum.Held + int(r.InUseBytes())}
	}
	return byStack
}

// counts reports whether a stack may be beneath measured. One that is cut short may.
func counts(s stack, except []string) bool {
	depth := slices.Index(s[:], 0)
	if depth < 0 {
		depth = len(s)
	}
	frames := runtime.CallersFrames(s[:depth])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if slices.ContainsFunc(except, func(name string) bool { return strings.Contains(frame.Function, name) }) {
			return false
		}
		if strings.HasSuffix(frame.Function, "/allocs.measured") {
			return true
		}
	}
	return depth == len(s)
}
