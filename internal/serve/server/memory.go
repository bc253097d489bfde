package server

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/kv/store"
)

// The default and the least for Config.Memory.
const (
	DefaultMemory = 2 << 30
	MinMemory     = 256 << 20
)

// requestMemory is the part of a process's memory for requests in progress and their responses.
// The store's caches take about half, and what is left is room for garbage.
func requestMemory(total int64) int64 { return total / 8 }

// limitHeap makes the collector run seldom while there is room. GOGC and GOMEMLIMIT override it.
func limitHeap(total int64) {
	// The rest is for the program itself, and for the heap's bursts past its limit.
	heap := total*85/100 - 48<<20
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		// Pebble then keeps its cache and memtables outside Go's heap.
		engine, _ := store.Caches(total)
		heap -= engine
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heap)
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
