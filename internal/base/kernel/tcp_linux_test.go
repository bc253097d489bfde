package kernel

import (
	"net"
	"testing"
)

func TestKernelTimesARoundTrip(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	if RoundTrip(conn) <= 0 {
		t.Error("an open socket has no round trip")
	}
	if _ = conn.Close(); RoundTrip(conn) != 0 {
		t.Error("a closed socket has a round trip")
	}
}
