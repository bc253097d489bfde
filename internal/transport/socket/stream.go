package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// streamBuffer is how much a Stream reads ahead of its reader, but for one read, and the most that it gives the poller at once.
const streamBuffer = 64 << 10

// errHangUp closes a connection without a reset, so that what the kernel has taken still arrives.
var errHangUp = fmt.Errorf("%w", net.ErrClosed)

// Stream is a connection for a library that does its own reading and writing. It starts as a Quiet one. Once it has been
// given to a poller, it is read along with the node's other clients, and so its requests share their wake-ups and echoes.
type Stream struct {
	net.Conn
	tcp    *net.TCPConn
	wanted atomic.Pointer[Poller]
	// writing is held during each Write, and while the connection moves to the poller.
	writing sync.Mutex

	mu sync.Mutex
	// driven is nil until then.
	driven  Conn
	closed  bool
	in, out []byte
	taken   int // of in
	// flushed says that the kernel has all that has been written.
	flushed bool
	err     error
	// readable and written are notified of any change for Read and for Write. The deadlines count from the next call on.
	readable, written           chan struct{}
	readDeadline, writeDeadline time.Time
}

// NewStream takes a connection over.
func NewStream(tcp *net.TCPConn) *Stream { return &Stream{Conn: Quiet(tcp), tcp: tcp} }

// Gather gives the connection to a poller, which may be nil, at a later Read. It must have no deadline by then.
func (s *Stream) Gather(p *Poller) { s.wanted.Store(p) }

// HungUp is the function of that name, for a stream that has not been given to a poller.
func (s *Stream) HungUp() bool { return HungUp(s.tcp) }

// drivenConn returns the connection as the poller drives it, or nil.
func (s *Stream) drivenConn() Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.driven
}

// move is for Read, which is then not waiting in Go's own poller. It leaves the move for the next if a Write is.
func (s *Stream) move() Conn {
	if s.wanted.Load() == nil || !s.writing.TryLock() {
		return nil
	}
	defer s.writing.Unlock()
	s.mu.Lock()
	if !s.closed {
		s.readable, s.written = make(chan struct{}, 1), make(chan struct{}, 1)
		s.driven = s.wanted.Swap(nil).adopt(s.tcp, streamProtocol{s}, false)
	}
	driven := s.driven
	s.mu.Unlock()
	if driven != nil {
		driven.Start()
	}
	return driven
}

// Read must not be called from two goroutines at once.
func (s *Stream) Read(buf []byte) (int, error) {
	driven := s.drivenConn()
	if driven == nil {
		if driven = s.move(); driven == nil {
			return s.Conn.Read(buf)
		}
	}
	s.mu.Lock()
	for len(s.in) == 0 {
		if err := s.await(s.readable, s.readDeadline); err != nil {
			s.mu.Unlock()
			return 0, err
		}
	}
	n := copy(buf, s.in[s.taken:])
	s.taken += n
	full := s.taken == len(s.in) && len(s.in) >= streamBuffer
	if s.taken == len(s.in) {
		if s.in, s.taken = s.in[:0], 0; cap(s.in) > leastRead {
			s.in = nil
		}
	}
	if s.mu.Unlock(); full {
		driven.Resume()
	}
	return n, nil
}

// Write returns once the kernel has taken everything.
func (s *Stream) Write(data []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	driven := s.driven
	if driven == nil {
		s.mu.Unlock()
		return s.Conn.Write(data)
	}
	s.out, s.flushed = data, len(data) == 0
	s.mu.Unlock()
	if len(data) > 0 {
		driven.FlushNow()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var err error
	for !s.flushed && err == nil {
		err = s.await(s.written, s.writeDeadline)
	}
	n := len(data) - len(s.out)
	s.out = nil
	return n, err
}

// await lets go of mu until a channel is notified. It fails if the connection has, or at a deadline.
func (s *Stream) await(changed chan struct{}, deadline time.Time) error {
	if s.err != nil {
		return s.err
	}
	s.mu.Unlock()
	defer s.mu.Lock()
	if deadline.IsZero() {
		<-changed
		return nil
	}
	select {
	case <-changed:
		return nil
	case <-time.After(time.Until(deadline)):
		return os.ErrDeadlineExceeded
	}
}

// Close interrupts the calls in progress.
func (s *Stream) Close() error {
	s.mu.Lock()
	driven := s.driven
	s.closed = true
	if s.mu.Unlock(); driven == nil {
		return s.Conn.Close()
	}
	driven.Close(errHangUp)
	return nil
}

// SetDeadline implements [net.Conn].
func (s *Stream) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline implements [net.Conn].
func (s *Stream) SetReadDeadline(t time.Time) error {
	return s.setDeadline(&s.readDeadline, t, s.Conn.SetReadDeadline)
}

// SetWriteDeadline implements [net.Conn].
func (s *Stream) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(&s.writeDeadline, t, s.Conn.SetWriteDeadline)
}

func (s *Stream) setDeadline(deadline *time.Time, t time.Time, direct func(time.Time) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.driven == nil {
		return direct(t)
	}
	*deadline = t
	return nil
}

// streamProtocol is a Stream as its poller sees it.
type streamProtocol struct{ *Stream }

func (s streamProtocol) Receive(data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.in = append(s.in, data...); len(s.in) >= streamBuffer {
		s.driven.Pause()
	}
	notify(s.readable)
	return nil
}

func (s streamProtocol) Output(buf []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := min(len(s.out), streamBuffer)
	if buf, s.out = append(buf, s.out[:n]...), s.out[n:]; n == 0 && !s.flushed {
		s.flushed = true
		notify(s.written)
	}
	return buf
}

func (s streamProtocol) Closed(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	notify(s.readable)
	notify(s.written)
}
