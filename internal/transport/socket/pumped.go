package socket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A buffer for reading starts at leastRead bytes, and doubles whenever a read fills it.
	leastRead, mostRead = 4 << 10, 256 << 10
	// keptOutput is the largest buffer for output that an idle connection keeps.
	keptOutput = 64 << 10
	// pausedCheck is how often a connection that is not being read looks for a reset.
	pausedCheck = 200 * time.Millisecond
)

// pumped is a connection with a goroutine for each direction. It serves where there is no poller, as on macOS.
type pumped struct {
	conn     net.Conn
	protocol Protocol
	options  Options

	paused           atomic.Bool
	resumed, flushed chan struct{}
	closed           chan struct{}
	closing          sync.Once
	err              error
}

func newPumped(conn net.Conn, protocol Protocol, options Options) *pumped {
	return &pumped{conn: conn, protocol: protocol, options: options, resumed: make(chan struct{}, 1), flushed: make(chan struct{}, 1), closed: make(chan struct{})}
}

func notify(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *pumped) Start() {
	c.Flush()
	go func() {
		var writer sync.WaitGroup
		writer.Go(c.write)
		c.Close(c.read())
		writer.Wait()
		c.protocol.Closed(c.err)
	}()
}

func (c *pumped) Flush()    { notify(c.flushed) }
func (c *pumped) FlushNow() { c.Flush() }
func (c *pumped) Pause()    { c.paused.Store(true) }

// Behind is never true, since the connection's goroutines get their turns along with the caller's.
func (c *pumped) Behind() bool { return false }

func (c *pumped) Resume() {
	c.paused.Store(false)
	notify(c.resumed)
}

func (c *pumped) Close(err error) {
	c.closing.Do(func() {
		c.err = err
		close(c.closed)
		go end(c.conn, !errors.Is(err, ErrFinished)) // which waits for the calls in progress
	})
}

func (c *pumped) read() error {
	for buf := make([]byte, leastRead); ; {
		for c.paused.Load() {
			select {
			case <-c.resumed:
			case <-c.closed:
				return nil
			case <-time.After(pausedCheck):
				if err := c.failure(); err != nil {
					return err
				}
			}
		}
		n, err := c.conn.Read(buf)
		if n > 0 {
			if err := c.protocol.Receive(buf[:n]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) && c.options.Ended != nil {
			c.options.Ended()
			<-c.closed
		}
		if err != nil {
			return err
		}
		if n == len(buf) && n < cmp.Or(c.options.MostRead, mostRead) {
			buf = make([]byte, 2*n)
		}
	}
}

// failure returns the error that a read would meet once it had passed all that has arrived, if it is known.
func (c *pumped) failure() (err error) {
	_ = c.Control(func(fd uintptr) { err = pendingError(int(fd)) }) // it fails only once closed
	return err
}

func (c *pumped) Control(f func(fd uintptr)) error {
	tcp, ok := c.conn.(*net.TCPConn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return raw.Control(f)
}

func pendingError(fd int) error {
	if errno, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ERROR); errno != 0 {
		return syscall.Errno(errno)
	}
	return nil
}

// end closes a connection. After a reset the kernel keeps nothing of it.
func end(conn net.Conn, reset bool) {
	if tcp, ok := conn.(*net.TCPConn); ok && reset {
		_ = tcp.SetLinger(0)
	}
	_ = conn.Close()
}

// write is the goroutine that may wait for the kernel to take more.
func (c *pumped) write() {
	for out := []byte(nil); ; {
		select {
		case <-c.closed:
			return
		case <-c.flushed:
		}
		runtime.Gosched() // those who are about to add to the output go first
		for out = c.protocol.Output(out[:0]); len(out) > 0; out = c.protocol.Output(out[:0]) {
			if _, err := c.conn.Write(out); err != nil {
				c.Close(err)
				return
			}
		}
		if cap(out) > keptOutput {
			out = nil
		}
	}
}
