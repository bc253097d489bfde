package socket

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestKernelTimesAndRepeats(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	d := Of(conn)
	if recent, quickest := RoundTrips(d); recent <= 0 || quickest > recent {
		t.Errorf("the round trips are %v, and at best %v", recent, quickest)
	}
	bound := func() (ms int) {
		d.Control(func(fd int) { ms, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS) })
		return ms
	}
	usual := bound()
	if undo := RepeatWithin(d, 2*time.Second); undo != nil {
		during := bound()
		if undo(); during != 2000 || bound() != usual {
			t.Errorf("the bound went from %d to %d and %d ms", usual, during, bound())
		}
	}
	if _ = conn.Close(); RepeatWithin(d, 2*time.Second) != nil {
		t.Error("a closed socket was changed")
	}
}
