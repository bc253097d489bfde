// Package trial has switches that a benchmark sets while the nodes run, in a file that they all map. None is safe.
package trial

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

type Switch int

const (
	Fresh Switch = iota
	Commit
	Lanes
	Raw
	AIO
	Old
	Always
	NoPutOff
	NoOutbox
	Slow
	Loud
)

var names = strings.Fields("fresh commit lanes raw aio old always noputoff nooutbox often loud")

var (
	bits  = new(atomic.Uint64)
	Cores = runtime.GOMAXPROCS(0)
)

func init() {
	if f, err := os.OpenFile(os.Getenv("EBB_LAB"), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		_ = f.Truncate(8)
		if mem, err := syscall.Mmap(int(f.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED); err == nil {
			bits = (*atomic.Uint64)(unsafe.Pointer(&mem[0]))
		}
	}
}

func (s Switch) On() bool { return bits.Load()>>s&1 != 0 }

// Set takes names with pluses between.
func Set(variant string) {
	var on uint64
	for name := range strings.SplitSeq(variant, "+") {
		if i := slices.Index(names, name); i >= 0 {
			on |= 1 << i
		}
	}
	bits.Store(on)
}
