package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip returns the kernel's time for a new connection's round trip, or 0. Unlike a ping's, it includes no wait for either process.
func RoundTrip(conn *net.TCPConn) (quickest time.Duration) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				quickest = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
			}
		})
	}
	return quickest
}
