package kernel

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip knows no time here.
func RoundTrip(syscall.Conn) time.Duration { return 0 }

// SinceArrival knows none either.
func SinceArrival(Socket) time.Duration { return 0 }

// HungUp never knows here that the peer has closed the connection. Only a read shows that.
func HungUp(Socket) bool { return false }

// Acknowledged reports whether the peer's machine has acknowledged all that has been written, and has not reset the connection.
func Acknowledged(s Socket) (all bool) {
	err := s.Control(func(fd uintptr) {
		left, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
		_, reset := unix.Getpeername(int(fd))
		all = err == nil && left == 0 && reset == nil
	})
	return all && err == nil
}

// Progress counts the bytes that have left this machine, and those that the peer's has acknowledged. Only Linux gives both at once.
func Progress(Socket) (left, acknowledged uint64) { return 0, 0 }

// LimitSilence has the kernel end a connection whose peer has acknowledged none of the bytes sent to it for so long.
func LimitSilence(s Socket, limit time.Duration) {
	_ = s.Control(func(fd uintptr) { // it fails only once the connection has closed
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds()))
	})
}
