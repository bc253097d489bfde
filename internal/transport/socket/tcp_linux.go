package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrips returns the kernel's times for a socket's recent round trips and for its quickest, or zeros.
// Unlike a ping's, they include no wait for either process.
func RoundTrips(d Descriptor) (recent, quickest time.Duration) {
	d.Control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			recent, quickest = time.Duration(info.Rtt)*time.Microsecond, time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond
		}
	})
	return recent, quickest
}

// RepeatWithin bounds the pause after which the kernel sends unacknowledged bytes again, which otherwise doubles each time.
// It returns how to undo that, or nil if the kernel is older than Linux 6.15.
func RepeatWithin(d Descriptor, pause time.Duration) (undo func()) {
	d.Control(func(fd int) {
		usual, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		if err == nil && unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(pause.Milliseconds())) == nil {
			undo = func() {
				d.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, usual) })
			}
		}
	})
	return undo
}
