//go:build !race

package server

import (
	"bytes"
	"math"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// leastHugeHeap keeps huge pages from small nodes, which have no memory to spare for those that are partly used.
const leastHugeHeap = 1 << 30

// askForHugePages has the heap grow in huge pages, on a machine that gives them only when asked. Go never asks, but it
// keeps the addresses that it has once used, and the kernel keeps the advice for them. See journal/stalls.md.
func askForHugePages(heap int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // without it there are none
	if heap < leastHugeHeap || heap > math.MaxInt/4 || !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	// If the kernel refused Go the addresses, the process would end.
	probe, err := unix.Mmap(-1, 0, int(heap+heap/8), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, heap), unix.MADV_HUGEPAGE) // it is only advice, and touches no memory
	debug.FreeOSMemory()
}
