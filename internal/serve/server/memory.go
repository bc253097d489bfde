package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/sched"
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

// heapShare leaves the rest of a process's memory for the program itself, and for the heap's bursts past its limit.
func heapShare(total int64) int64 { return total*85/100 - 48<<20 }

// speedUpCode keeps all of the program in memory, in huge pages, if what heapShare leaves has ample room for it.
func speedUpCode(total int64) {
	if total >= 1<<30 {
		kernel.UseHugePagesForCode()
	}
}

// heapLimit returns the memory for Go's heap, and whether Pebble keeps its cache and memtables outside that.
func heapLimit(total int64) (limit int64, apart bool) {
	limit = heapShare(total)
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		engine, _ := store.Caches(total)
		return limit - engine, true
	}
	return limit, false
}

// limitHeap makes the collector run seldom while there is room. GOGC and GOMEMLIMIT override it.
func limitHeap(limit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// trimAbove is the percentage of its memory past which a process with cgo trims the C allocator. Most stay under it, and so never pay for that.
const trimAbove = 85

// shareMemory takes from the block cache what the heap needs, until stop is called. Replicas and connections are in
// the heap, and one that is nearly all live is collected without pause, which costs the node its leases.
func shareMemory(total int64, lend func(bytes int64) bool) (stop func()) {
	limit, apart := heapLimit(total)
	engine, _ := store.Caches(total)
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for lent := int64(0); sched.Sleep(ctx, sched.Real, 250*time.Millisecond); {
			metrics.Read(sample)
			live, room := int64(sample[0].Value.Uint64()), limit
			if !apart { // count the cache as full, and as apart
				live, room = max(0, live-(engine-lent)), limit-engine
			}
			if want := loanFor(live, room, engine); want != lent && lend(want) {
				if lent = want; apart {
					limitHeap(limit + lent)
				}
			}
			if apart && statusBytes("VmRSS:") > uint64(total)*trimAbove/100 {
				trimAllocator()
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// loanFor leaves the heap two and a half times what is live, since stacks and the collector's own records count against its
// limit too. It goes in steps, and takes at most half of the engine's memory, of which the memtables need some.
func loanFor(live, limit, engine int64) int64 {
	step := engine / 16
	return min(max(0, live*5/2-limit+step-1)/step*step, engine/2)
}

// usage returns the CPU time of the process and the most memory that it has had resident.
func usage() (cpuSeconds float64, peakMemory uint64) {
	var u unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &u) != nil {
		return 0, 0
	}
	// Maxrss is in bytes on macOS. Linux's would count the parent's memory at the time of the exec.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds(), cmp.Or(statusBytes("VmHWM:"), uint64(u.Maxrss))
}

// statusBytes returns one of the sizes that Linux reports for the process, or 0.
func statusBytes(label string) uint64 {
	status, _ := os.ReadFile("/proc/self/status") // without the file, no label is found
	_, line, _ := bytes.Cut(status, []byte(label))
	var kib uint64
	_, _ = fmt.Sscan(string(line), &kib)
	return kib << 10
}
