package kernel

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot wait, so the runtime is not told of them. One that did wait would stop the whole process
// at the next collection of garbage. Nor can a signal interrupt them.

// Read reads from a socket that does not block.
func Read(fd int, buf []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)), unix.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}

// Write writes to a socket that does not block.
func Write(fd int, data []byte) (int, unix.Errno) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	return int(n), errno
}

// Unread returns how many bytes wait to be read from a socket, or 0 if it has failed.
func Unread(fd int) int {
	var n int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.TIOCINQ, uintptr(unsafe.Pointer(&n)))
	return int(n)
}

// Poll takes as many of an epoll set's events as are ready and fit in buf.
func Poll(set int, buf []unix.EpollEvent) []unix.EpollEvent {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)), 0, 0, 0)
	return buf[:max(int(n), 0)]
}
