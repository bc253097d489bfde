package server

import (
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// A busy node touches its memtables, its caches and its new objects all over a heap of a gigabyte or more. In pages of 4 KiB
// nearly every touch also misses the processor's table of pages. See journal/huge-pages.md.
//
// Many distributions give huge pages only to those who ask. Asking ahead would make requests wait in page faults while
// the kernel looks for a free one, and would fill in memory that the runtime has given back. So a task
// instead merges the parts of the heap that are wholly in use already. That takes no more memory.

const (
	hugePage = 2 << 20
	// The heap is looked over every mergeEvery, if the node has allocated mergeAfter bytes since the last look.
	mergeEvery, mergeAfter = time.Second, 32 << 20
	// mostMerged bounds one look's copying, which takes about half a millisecond a page.
	mostMerged = 128
)

// keepHeapInHugePages returns when ctx ends, or at once where the kernel decides for itself.
func keepHeapInHugePages(ctx context.Context) {
	if setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !strings.Contains(string(setting), "[madvise]") {
		return
	}
	allocated, last := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}, uint64(0)
	for merged := map[uintptr]bool{}; sched.Sleep(ctx, sched.Real, mergeEvery); {
		if metrics.Read(allocated); allocated[0].Value.Uint64()-last >= mergeAfter {
			last = allocated[0].Value.Uint64()
			mergePages(merged)
		}
	}
}

// mergePages merges full stretches of the process's large anonymous mappings. merged has those that were huge at the last look.
// A failure, as on a kernel before 6.1 or one that has no huge page free, only ends the look.
func mergePages(merged map[uintptr]bool) {
	maps, _ := os.ReadFile("/proc/self/maps")
	left := mostMerged
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		var mode, offset, device, inode string
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %s", &from, &to, &mode, &offset, &device, &inode); err != nil || mode != "rw-p" || inode != "0" || to-from < 8*hugePage {
			continue
		}
		for page := (from + hugePage - 1) &^ (hugePage - 1); page+hugePage <= to; page += hugePage {
			if !isResident(page) {
				delete(merged, page)
			} else if !merged[page] {
				_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE)
				if left--; errno != 0 && errno != unix.EAGAIN || left == 0 {
					return
				}
				merged[page] = errno == 0
			}
		}
	}
}

// isResident reports whether all of a huge page's worth of memory is in use.
func isResident(page uintptr) bool {
	var states [hugePage / 4096]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, hugePage, uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(states[:hugePage/os.Getpagesize()], func(state byte) bool { return state&1 == 0 })
}
