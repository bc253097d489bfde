// Package knob has switches for trials. The benchmark sets them for all of its processes at once, through the file that EBB_KNOBS names.
package knob

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var all = func() *[128]atomic.Int64 {
	f, err := os.OpenFile(os.Getenv("EBB_KNOBS"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || f.Truncate(4096) != nil {
		return new([128]atomic.Int64)
	}
	b, err := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*[128]atomic.Int64)(unsafe.Pointer(&b[0]))
}()

// Get returns a knob, which is 0 unless it has been set.
func Get(name byte) int64 { return all[name].Load() }

// On reports whether a knob is set.
func On(name byte) bool { return Get(name) != 0 }

// Micros returns a knob as a duration, or usual if it is not set.
func Micros(name byte, usual time.Duration) time.Duration {
	if v := Get(name); v != 0 {
		return time.Duration(v) * time.Microsecond
	}
	return usual
}

// Set sets a knob.
func Set(name byte, v int64) { all[name].Store(v) }
