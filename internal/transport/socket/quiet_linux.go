package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

// Quiet returns conn with reads and writes that do not tell Go's scheduler about their system calls.
//
// An ordinary call wakes the runtime's monitor thread if the process was idle (see package kernel). That thread also
// preempts goroutines, so something else must wake it: a node's timers do, and so do those of a client's calls.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	return &quietConn{Conn: conn, read: newTransfer(kernel.Read, raw.Read), write: newTransfer(kernel.Write, raw.Write)}
}

type quietConn struct {
	net.Conn
	read, write *transfer
}

func (c *quietConn) Read(buf []byte) (int, error) {
	if len(buf) == 0 {
		return 0, nil
	}
	n, err := c.read.do(buf)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *quietConn) Write(buf []byte) (n int, err error) {
	for n < len(buf) && err == nil {
		var step int
		step, err = c.write.do(buf[n:])
		n += step
	}
	return n, err
}

// transfer is one direction of a connection. Its state is in fields so that a call allocates nothing.
type transfer struct {
	mu    sync.Mutex
	wait  func(try func(fd uintptr) bool) error
	try   func(fd uintptr) bool
	buf   []byte
	n     int
	errno syscall.Errno
}

func newTransfer(call func(int, []byte) (int, syscall.Errno), wait func(func(uintptr) bool) error) *transfer {
	t := &transfer{wait: wait}
	t.try = func(fd uintptr) bool {
		t.n, t.errno = call(int(fd), t.buf)
		return t.errno != syscall.EAGAIN
	}
	return t
}

func (t *transfer) do(buf []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buf = buf
	err := t.wait(t.try)
	t.buf = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError("tcp", t.errno)
	}
	return t.n, nil
}
