package kernel

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime does not export these two, but has undertaken to keep them: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Slow makes a call that is sure to wait. It gives its processor away first, as the runtime's own such calls do.
// Between the two hooks the stack must not grow.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func Slow(trap, a1, a2, a3, a4 uintptr) (errno syscall.Errno) {
	for errno = syscall.EINTR; errno == syscall.EINTR; {
		entersyscallblock()
		_, _, errno = syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
		exitsyscall()
	}
	return errno
}
