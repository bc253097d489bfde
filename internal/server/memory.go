package server

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The default and the least for Config.Memory.
const (
	DefaultMemory = 2 << 30
	MinMemory     = 128 << 20
)

// memoryPlan is how a process's memory is spent. What the parts leave of the heap is room for garbage.
type memoryPlan struct {
	store    int64 // caches, memtables and the log's recent entries
	requests int64 // in progress, with their responses
	heap     int64
}

func divideMemory(total int64) memoryPlan {
	// The program itself, and the kernel's view of the heap, take the rest.
	plan := memoryPlan{store: total * 40 / 100, requests: total * 15 / 100, heap: total*85/100 - 32<<20}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		// Pebble then keeps its cache and memtables outside Go's heap.
		plan.heap -= plan.store * 3 / 4
	}
	return plan
}

// limitHeap makes the collector run seldom while there is room. GOGC and GOMEMLIMIT override it.
func (p memoryPlan) limitHeap() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(p.heap)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// usage returns the CPU time of the process and the most memory that it has had resident.
func usage() (cpuSeconds float64, peakMemory uint64) {
	var u unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &u) != nil {
		return 0, 0
	}
	// Maxrss is in bytes on macOS. Linux's would count the parent's memory at the time of the exec.
	peakMemory = uint64(u.Maxrss)
	if status, err := os.ReadFile("/proc/self/status"); err == nil {
		_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
		_, _ = fmt.Sscan(string(line), &peakMemory)
		peakMemory <<= 10
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds(), peakMemory
}
