package transport

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/transport/credit"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// unreadSocket is one that nobody drives.
type unreadSocket struct {
	socket.Conn
	raw syscall.RawConn
}

func (s unreadSocket) Control(f func(fd uintptr)) error { return s.raw.Control(f) }

// A neighbour's mark reaches the machine at once, and the node, which lacks CPU, reads it much later.
func TestAMarkThatWaitsForTheProcessShowsNoQueue(t *testing.T) {
	const late = 300 * time.Millisecond
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer far.Close()
	near, err := listener.Accept()
	must(err)
	defer near.Close()
	raw, err := near.(*net.TCPConn).SyscallConn()
	must(err)

	c, gauge, s := newConn(nil), new(credit.Gauge), socket.Conn(unreadSocket{raw: raw})
	c.useCredits(0, "neighbour", gauge, nil)
	c.socket.Store(&s)
	gauge.Clients.Store(1000)
	toClient := credit.New(now(), 0)
	toClient.Tells = gauge
	// A pause of the test itself, between the write and the mark's clock, can only shorten the round trip.
	for range 3 {
		_, err = far.Write([]byte{0})
		must(err)
		_, err = near.Read(make([]byte, 1))
		must(err)
		mark := appendMark(nil, credit.Mark{Echo: c.flow.window.Grant(now()).Clock})
		time.Sleep(late)
		must(c.takeMark(mark[headerBytes:]))
	}
	if told := toClient.Grant(now()).Queue; told > 20*time.Millisecond {
		t.Errorf("clients are told of a queue of %v, though the last bytes came %v ago", told, kernel.SinceArrival(s))
	}
}
