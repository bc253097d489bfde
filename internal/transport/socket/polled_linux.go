package socket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

// mostWritten is how much a connection is given to the kernel before the others have their turn.
const mostWritten = 256 << 10

// polled is a connection that a poller drives.
type polled struct {
	poller   *Poller
	fd       int
	protocol Protocol
	urgent   bool
	mostRead int
	ended    func()

	reading, writing job
	paused, closed   atomic.Bool
	// ending says that the other end has closed or failed, which no further event will show.
	ending atomic.Bool
	// unread is since when, in the poller's time, bytes may have been waiting to be read.
	unread atomic.Int64
	// blocked says that the kernel has refused output, which is kept in unsent.
	blocked atomic.Bool
	unsent  []byte
	// seenQueued says that Behind has found the present write waiting.
	seenQueued atomic.Bool
}

// job is one direction of a connection. Only one goroutine works on it at a time, and no request for work is lost.
type job struct {
	state atomic.Int32
	// mu is held during the work, and by the connection itself before Start. It makes Close wait.
	mu sync.Mutex
}

const (
	jobIdle int32 = iota
	jobQueued
	jobRunning
	jobRunningAndWanted
)

// want reports whether the caller must queue the job or run it.
func (j *job) want() bool {
	for {
		switch state := j.state.Load(); state {
		case jobQueued, jobRunningAndWanted:
			return false
		default: // each of the other two is followed by its wanted form
			if j.state.CompareAndSwap(state, state+1) {
				return state == jobIdle
			}
		}
	}
}

func (j *job) begin() {
	j.mu.Lock()
	j.state.Store(jobRunning)
}

// end reports whether the caller must queue the job again.
func (j *job) end(more bool) bool {
	j.mu.Unlock()
	if !more && j.state.CompareAndSwap(jobRunning, jobIdle) {
		return false
	}
	j.state.Store(jobQueued)
	return true
}

// adopt takes a connection's socket from Go's poller. If it cannot, it returns nil and leaves the connection as it was.
func (p *Poller) adopt(conn net.Conn, protocol Protocol, options Options) Conn {
	tcp, ok := conn.(*net.TCPConn)
	if p == nil || !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	fd := -1
	if err == nil {
		_ = raw.Control(func(old uintptr) { fd, _ = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if fd < 0 {
		return nil
	}
	_ = tcp.Close()
	c := &polled{poller: p, fd: fd, protocol: protocol, urgent: options.Urgent, mostRead: cmp.Or(options.MostRead, mostRead), ended: options.Ended}
	for _, j := range []*job{&c.reading, &c.writing} {
		j.state.Store(jobQueued) // by Start
		j.mu.Lock()
	}
	return c
}

func (c *polled) set() int {
	if c.urgent {
		return c.poller.urgent
	}
	return c.poller.clients
}

func (c *polled) Start() {
	defer c.writing.mu.Unlock()
	defer c.reading.mu.Unlock()
	p := c.poller
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		c.Close(net.ErrClosed)
	} else if err := control(c.set(), unix.EPOLL_CTL_ADD, c.fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|edgeTriggered); err != nil {
		c.Close(err)
	} else {
		p.conns[int32(c.fd)] = c
		c.unread.Store(int64(p.now()))
		p.urgentReads.push(reader{c})
		p.urgentWrites.push(writer{c})
		p.staff()
	}
}

// notice acts on events, with the poller's mutex held. They may be for an earlier connection with the same descriptor.
func (c *polled) notice(events uint32, since time.Duration) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&ended != 0 {
		c.ending.Store(true)
	}
	if events&(unix.EPOLLIN|ended) != 0 && c.reading.want() {
		c.unread.Store(int64(since))
		c.queue(&c.poller.urgentReads, &c.poller.clientReads).push(reader{c})
	}
	if events&(unix.EPOLLOUT|ended) != 0 && c.blocked.Load() && c.writing.want() {
		c.poller.urgentWrites.push(writer{c})
	}
}

func (c *polled) queue(urgent, clients *queue) *queue {
	if c.urgent {
		return urgent
	}
	return clients
}

func (c *polled) Flush() {
	if c.writing.want() {
		c.poller.join(c.queue(&c.poller.urgentWrites, &c.poller.clientWrites), writer{c})
	}
}

// guests has the buffers of goroutines that write a connection themselves.
var guests = sync.Pool{New: func() any { return new(worker) }}

func (c *polled) FlushNow() {
	if c.writing.want() {
		w := guests.Get().(*worker)
		writer{c}.do(w)
		guests.Put(w)
	}
}

func (c *polled) Behind() bool {
	if c.closed.Load() || c.paused.Load() {
		return false
	}
	// If it has closed since, the descriptor may be another's, which asking does not harm.
	return kernel.Unread(c.fd) > 0 || c.reading.state.Load() != jobIdle || c.writing.state.Load() == jobQueued && c.seenQueued.Swap(true)
}

func (c *polled) Control(f func(fd uintptr)) error {
	if f(uintptr(c.fd)); c.closed.Load() {
		return net.ErrClosed
	}
	return nil
}

func (c *polled) Pause() { c.paused.Store(true) }

func (c *polled) Resume() {
	if c.paused.Swap(false) && c.reading.want() {
		c.unread.Store(int64(c.poller.now()))
		c.poller.join(&c.poller.urgentReads, reader{c})
	}
}

func (c *polled) Close(err error) {
	if c.closed.Swap(true) {
		return
	}
	go func() {
		c.release(!errors.Is(err, ErrFinished))
		c.protocol.Closed(err)
	}()
}

// release waits for the work in progress, and closes the socket. Work that begins later sees that the connection is closed.
func (c *polled) release(reset bool) {
	c.reading.mu.Lock()
	defer c.reading.mu.Unlock()
	c.writing.mu.Lock()
	defer c.writing.mu.Unlock()
	p := c.poller
	p.mu.Lock()
	if p.conns[int32(c.fd)] == c {
		delete(p.conns, int32(c.fd))
		// Closing would not be enough while a child process that is starting has the descriptor too.
		_ = control(c.set(), unix.EPOLL_CTL_DEL, c.fd, 0)
	}
	p.mu.Unlock()
	if reset {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	_ = unix.Close(c.fd)
}

// reader gives the protocol what has arrived.
type reader struct{ *polled }

func (c reader) do(w *worker) (overlaps bool) {
	if w.in == nil {
		w.in = make([]byte, mostRead)
	}
	c.reading.begin()
	n, err := c.receive(w.in[:c.mostRead])
	if n > 0 {
		overlaps = !c.urgent && c.poller.beat.asked()
		err = c.protocol.Receive(w.in[:n])
	}
	if err != nil {
		c.Close(err)
	}
	if n > 0 && !c.urgent {
		w.leastUnread = min(w.leastUnread, w.began-time.Duration(c.unread.Load()))
	}
	// A read that does not fill the buffer has emptied the socket, and whatever comes next brings an event.
	if n < c.mostRead {
		c.unread.Store(int64(w.began))
	}
	if c.reading.end(n == c.mostRead || n > 0 && c.ending.Load()) {
		c.poller.join(&c.poller.urgentReads, c)
	}
	return overlaps
}

func (c *polled) receive(buf []byte) (int, error) {
	switch {
	case c.closed.Load():
		return 0, nil
	case c.paused.Load():
		if c.ending.Load() {
			return 0, pendingError(c.fd)
		}
		return 0, nil
	}
	switch n, errno := kernel.Read(c.fd, buf); {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, errno
	case n == 0 && c.ended != nil:
		c.ended()
		return 0, nil
	case n == 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// writer gives the kernel the protocol's output.
type writer struct{ *polled }

func (c writer) do(w *worker) (overlaps bool) {
	c.writing.begin()
	c.seenQueued.Store(false)
	more, err := c.send(&w.out)
	if err != nil {
		c.Close(err)
	}
	if c.writing.end(more) {
		c.poller.join(&c.poller.urgentWrites, c)
	}
	return false
}

func (c *polled) send(buf *[]byte) (more bool, err error) {
	for written := 0; !c.closed.Load(); {
		data, fresh := c.unsent, len(c.unsent) == 0
		if fresh {
			if written >= mostWritten {
				return true, nil
			}
			if data = c.protocol.Output((*buf)[:0]); cap(data) <= 2*mostWritten {
				*buf = data
			}
			if len(data) == 0 {
				return false, nil
			}
		}
		if !c.urgent {
			c.poller.beat.answering()
		}
		n, errno := kernel.Write(c.fd, data)
		switch {
		case errno == unix.EAGAIN && c.blocked.Load() && !fresh:
			return false, nil
		case errno == unix.EAGAIN:
			n = 0
		case errno != 0:
			return false, errno
		}
		// Room may have come, and its event gone unheeded, before blocked was set. So there is one more try after that.
		if written, c.unsent = written+n, data[n:]; n == len(data) {
			c.unsent = nil
		} else if fresh {
			c.unsent = append([]byte(nil), c.unsent...)
		}
		c.blocked.Store(n < len(data))
	}
	return false, nil
}
