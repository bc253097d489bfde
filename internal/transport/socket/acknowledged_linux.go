package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// Acknowledged reports whether the peer's machine has acknowledged all that has been written, and has not closed the connection.
func Acknowledged(conn *net.TCPConn) (all bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			left, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			all = err == nil && left == 0
		})
	}
	return all && !HungUp(conn)
}

// Progress counts the bytes that have left this machine, and those that the peer's has acknowledged. Both are 0 if the kernel does not say.
func Progress(conn *net.TCPConn) (left, acknowledged uint64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_sent > 0 {
				left, acknowledged = max(info.Bytes_sent-info.Bytes_retrans, info.Bytes_acked), info.Bytes_acked
			}
		})
	}
	return left, acknowledged
}
