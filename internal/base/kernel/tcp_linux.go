package kernel

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tcpInfo reports whether the kernel has described the connection.
func tcpInfo(s Socket) (info unix.TCPInfo, ok bool) {
	var errno unix.Errno
	err := s.Control(func(fd uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info, err == nil && errno == 0
}

// RoundTrip returns the kernel's time for a new connection's round trip, or 0. Unlike a ping's, it includes no wait for either process.
func RoundTrip(conn syscall.Conn) time.Duration {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	info, _ := tcpInfo(raw)
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

// SinceArrival returns how long ago the latest bytes reached this machine, to a few milliseconds, or 0.
func SinceArrival(s Socket) time.Duration {
	if info, ok := tcpInfo(s); ok {
		return time.Duration(info.Last_data_recv) * time.Millisecond
	}
	return 0
}

// HungUp reports whether the kernel knows that the peer has closed its side, even behind bytes that have yet to be read.
func HungUp(s Socket) bool {
	info, ok := tcpInfo(s)
	return !ok || info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
}

// Acknowledged reports whether the peer's machine has acknowledged all that has been written, and has not closed the connection.
func Acknowledged(s Socket) (all bool) {
	err := s.Control(func(fd uintptr) {
		var left int32
		_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&left)))
		all = errno == 0 && left == 0
	})
	return all && err == nil && !HungUp(s)
}

// Progress counts the bytes that have left this machine, and those that the peer's has acknowledged. Both are 0 if the kernel does not say.
func Progress(s Socket) (left, acknowledged uint64) {
	if info, ok := tcpInfo(s); ok && info.Bytes_sent > 0 {
		return max(info.Bytes_sent-info.Bytes_retrans, info.Bytes_acked), info.Bytes_acked
	}
	return 0, 0
}

// LimitSilence has the kernel end a connection whose peer has taken none of the bytes that wait for it for so long.
func LimitSilence(s Socket, limit time.Duration) {
	_ = s.Control(func(fd uintptr) { // it fails only once the connection has closed
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}
