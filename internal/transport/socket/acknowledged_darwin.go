package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// Acknowledged reports whether the peer's machine has acknowledged all that has been written, and has not reset the connection.
func Acknowledged(conn *net.TCPConn) (all bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			left, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
			_, reset := unix.Getpeername(int(fd))
			all = err == nil && left == 0 && reset == nil
		})
	}
	return all
}

// Progress counts the bytes that have left this machine, and those that the peer's has acknowledged. Only Linux gives both at once.
func Progress(*net.TCPConn) (left, acknowledged uint64) { return 0, 0 }
