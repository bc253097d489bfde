package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAConnectionThatFollowsASilenceHasSmallSegments(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	pool, address := NewPool(Config{}), listener.Addr().String()
	defer pool.Close()
	want := func(small bool) {
		t.Helper()
		d, err := pool.dialTCP(t.Context(), address, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		raw, _ := d.SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			if size, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err != nil || small != (size <= smallSegment) {
				t.Errorf("segments have %d bytes (%v)", size, err)
			}
		})
	}
	pool.noteEnd(address, errIdle)
	want(false)
	pool.stalled.Store(address, now()+time.Hour)
	want(true)
	pool.stalled.Store(address, now()-2*stallMemory)
	want(false)
}
