package server

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

// The answer is far larger than the buffers, so its one write lasts throughout, and some of it is never acknowledged.
func TestCallerThatReadsABacklogIsHeard(t *testing.T) {
	const piece, pieces = 64 << 10, 1024
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	tcp, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	raw, _ := tcp.SyscallConn()
	var clock atomic.Int64
	conn := &webConn{sortedConn: &sortedConn{Conn: tcp}, tcp: raw, now: func() httpapi.Moment { return httpapi.Moment{Clock: clock.Load()} }}
	read := func() {
		if _, err := io.CopyN(io.Discard, caller, piece); err != nil {
			t.Fatal(err)
		}
	}
	heardSince := func(at int64) bool {
		heard, _, _ := conn.listen(httpapi.Moment{Clock: at}, new(bool))
		return heard.Clock >= at
	}
	// The write cannot end while the caller is there, since it is twice what the caller reads.
	mayListen := func() bool {
		if !conn.mu.TryLock() {
			t.Fatal("a write that waits for room keeps the node from listening")
		}
		conn.mu.Unlock()
		return true
	}
	go func() { _, _ = conn.Write(make([]byte, 2*pieces*piece)) }()
	read()
	clock.Store(1)
	for n := 0; mayListen() && !heardSince(1); n++ {
		if read(); n == pieces {
			t.Fatal("the caller has read on, and has not been heard")
		}
	}
	_ = caller.Close()
	clock.Store(2)
	for range 3 {
		if heardSince(2) {
			t.Fatal("the caller was heard after it had gone")
		}
	}
}
