package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the kernel knows that the peer has closed its side of conn, even behind bytes that have yet to be read.
func HungUp(conn *net.TCPConn) (closed bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			closed = err == nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE)
		})
	}
	return closed || err != nil
}
