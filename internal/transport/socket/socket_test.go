package socket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const patience = 10 * time.Second

// mirror is a protocol that sends back what it receives. It fails the test if its calls overlap or follow Closed.
type mirror struct {
	t    testing.TB
	conn Conn
	// heard, if set, takes the place of sending back at once.
	heard  func(m *mirror, data []byte)
	closed chan error

	receiving, sending, ended atomic.Bool
	ignored                   atomic.Int64
	mu                        sync.Mutex
	queue                     []byte
}

func (m *mirror) enter(busy *atomic.Bool) (leave func()) {
	if busy.Swap(true) || m.ended.Load() {
		m.t.Error("a call overlaps another, or follows Closed")
	}
	return func() { busy.Store(false) }
}

func (m *mirror) Receive(data []byte) error {
	defer m.enter(&m.receiving)()
	if m.heard != nil {
		m.heard(m, data)
	} else if m.add(data); len(data)%2 == 0 {
		m.conn.Flush()
	} else {
		m.conn.FlushNow()
	}
	return nil
}

func (m *mirror) add(data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queue = append(m.queue, data...)
}

func (m *mirror) queued() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.queue)
}

func (m *mirror) Output(buf []byte) []byte {
	defer m.enter(&m.sending)()
	m.mu.Lock()
	defer m.mu.Unlock()
	n := min(len(m.queue), 100<<10)
	buf, m.queue = append(buf, m.queue[:n]...), m.queue[n:]
	return buf
}

func (m *mirror) Closed(err error) {
	defer m.enter(&m.receiving)()
	defer m.enter(&m.sending)()
	m.ended.Store(true)
	m.closed <- err
}

func newPoller(t testing.TB, cores int) *Poller {
	p, err := NewPoller(cores)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

// connect returns a mirror, and the other end of its connection.
func connect(t testing.TB, options Options, heard func(*mirror, []byte)) (*mirror, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	m := &mirror{t: t, heard: heard, closed: make(chan error, 1)}
	m.conn = New(near, m, options)
	m.conn.Start()
	t.Cleanup(func() { _ = far.Close() })
	_ = far.SetDeadline(time.Now().Add(6 * patience))
	return m, far.(*net.TCPConn)
}

func eachDriver(t *testing.T, test func(*testing.T, Options)) {
	t.Run("goroutines", func(t *testing.T) { test(t, Options{}) })
	t.Run("client", func(t *testing.T) { test(t, Options{Poller: newPoller(t, 4)}) })
	t.Run("node", func(t *testing.T) { test(t, Options{Poller: newPoller(t, 1), Urgent: true}) })
}

func await[T any](t testing.TB, what string, c <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-c:
	case <-time.After(patience):
		t.Fatalf("%s did not happen", what)
	}
	return value
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%s did not happen", what)
		}
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(data)
	return data
}

func roundTrip(conn net.Conn, sent []byte) error {
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { _, _ = conn.Write(sent) })
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(conn, got); err != nil || bytes.Equal(got, sent) {
		return err
	}
	return errors.New("other bytes came back")
}

func TestEveryByteComesBackInOrder(t *testing.T) {
	eachDriver(t, func(t *testing.T, options Options) {
		var callers sync.WaitGroup
		for range 32 {
			_, far := connect(t, options, nil)
			callers.Go(func() {
				for range 15 {
					if err := roundTrip(far, noise(1+rand.IntN(1<<rand.IntN(21)))); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestSlowReaderLeavesOutputWithTheProtocol(t *testing.T) {
	eachDriver(t, func(t *testing.T, options Options) {
		slow, far := connect(t, options, nil)
		sent := noise(32 << 20)
		slow.add(sent)
		slow.conn.FlushNow()
		_, other := connect(t, options, nil)
		if err := roundTrip(other, noise(10)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(50 * time.Millisecond); slow.queued() < len(sent)/2 {
			t.Errorf("only %d bytes are left with the protocol, though none has been read", slow.queued())
		}
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("the reader did not get them all: %v", err)
		}
	})
}

func TestLastBytesArriveBeforeTheEnd(t *testing.T) {
	eachDriver(t, func(t *testing.T, options Options) {
		for range 50 {
			m, far := connect(t, options, (*mirror).ignore)
			_, _ = far.Write([]byte("last"))
			_ = far.Close()
			if err := await(t, "closing", m.closed); !errors.Is(err, io.EOF) || m.queued() != 0 {
				t.Fatalf("closed with %v", err)
			}
			if got := m.ignored.Load(); got != 4 {
				t.Fatalf("%d bytes arrived", got)
			}
		}
	})
}

func (m *mirror) ignore(data []byte) { m.ignored.Add(int64(len(data))) }

func TestPausedConnectionIsNotReadButNoticesAReset(t *testing.T) {
	eachDriver(t, func(t *testing.T, options Options) {
		m, far := connect(t, options, func(m *mirror, data []byte) {
			m.conn.Pause()
			m.ignore(data)
		})
		has := func(n int64) func() bool { return func() bool { return m.ignored.Load() == n } }
		_, _ = far.Write([]byte("a"))
		eventually(t, "the first read", has(1))
		_, _ = far.Write([]byte("b"))
		if time.Sleep(20 * time.Millisecond); !has(1)() {
			t.Fatal("it was read while paused")
		}
		m.conn.Resume()
		eventually(t, "the second read", has(2))
		_ = far.SetLinger(0)
		_ = far.Close()
		if err := await(t, "closing", m.closed); err == nil {
			t.Error("it closed without an error")
		}
	})
}

func TestClosingUnderTrafficGivesTheFirstError(t *testing.T) {
	eachDriver(t, func(t *testing.T, options Options) {
		for range 50 {
			m, far := connect(t, options, nil)
			cut := make(chan error, 1)
			go func() {
				var err error
				for err == nil {
					err = roundTrip(far, noise(1000))
				}
				cut <- err
			}()
			time.Sleep(rand.N(time.Millisecond))
			m.conn.Close(context.Canceled)
			m.conn.Close(io.ErrClosedPipe)
			m.conn.FlushNow()
			if err := await(t, "closing", m.closed); !errors.Is(err, context.Canceled) {
				t.Fatalf("closed with %v", err)
			}
			_ = await(t, "a failure at the other end", cut)
		}
	})
}
