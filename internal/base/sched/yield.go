package sched

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// Go has no priorities. A busy goroutine keeps its processor for 10 ms, and runtime.Gosched is
// little help, since the scheduler returns to a runnable goroutine before it looks at the network.
// But it does look at the network last. So a goroutine that waits for a pipe to which it has just
// written goes on as soon as one processor has nothing else to do, and no sooner. If none ever has,
// the runtime's monitor polls every 10 ms, so nobody starves.

// echo is a pipe for one goroutine at a time.
type echo struct {
	in, out *os.File
	conn    syscall.RawConn
}

// echoes has the pipes that are not in use. Those that it drops are closed by the garbage collector.
var echoes sync.Pool

func newEcho() (e *echo, err error) {
	e = &echo{}
	if e.in, e.out, err = os.Pipe(); err != nil {
		return nil, err
	}
	e.conn, err = e.in.SyscallConn()
	return e, err
}

func (machine) Yield() {
	e, _ := echoes.Get().(*echo)
	var err error
	if e == nil {
		e, err = newEcho()
	}
	if err == nil && e.bounce() == nil {
		echoes.Put(e)
	}
	// What the same poll found goes first. This is also all that a process short of descriptors gets.
	runtime.Gosched()
}

// bounce sends a byte, and takes it only once the poller has seen it.
func (e *echo) bounce() (err error) {
	var b [1]byte
	sent := false
	if waitErr := e.conn.Read(func(fd uintptr) (done bool) {
		if sent {
			_, err = syscall.Read(int(fd), b[:])
			return true
		}
		sent = true
		_, err = e.out.Write(b[:])
		return err != nil
	}); waitErr != nil {
		return waitErr
	}
	return err
}
