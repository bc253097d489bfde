package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

// gatheredStream returns a stream that moves to a poller at its first Read, and the other end.
func gatheredStream(t *testing.T) (*Stream, net.Conn) {
	poller, err := NewPoller(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	other, dialErr := net.Dial("tcp", listener.Addr().String())
	tcp, err := listener.AcceptTCP()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	s := NewStream(tcp)
	t.Cleanup(func() { _, _ = s.Close(), other.Close() })
	s.Gather(poller)
	_, writeErr := other.Write([]byte{1})
	if _, err := s.Read(make([]byte, 1)); err != nil || writeErr != nil || s.drivenConn() == nil && runtime.GOOS == "linux" {
		t.Fatalf("the stream has not moved: %v", errors.Join(err, writeErr))
	}
	return s, other
}

// The bytes are far more than the buffers take, and the last are still in the kernel when the stream is closed.
func TestStreamEchoesAndClosesWithoutLoss(t *testing.T) {
	t.Parallel()
	s, other := gatheredStream(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = other.Write(sent) }()
	go func() {
		_, _ = io.CopyN(s, s, int64(len(sent)))
		_ = s.Close()
	}()
	if got, err := io.ReadAll(other); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d came back, with the error %v", len(got), len(sent), err)
	}
}

func TestStreamCallsEnd(t *testing.T) {
	t.Parallel()
	s, _ := gatheredStream(t)
	_ = s.SetDeadline(time.Now().Add(20 * time.Millisecond))
	_, readErr := s.Read(make([]byte, 1))
	if _, err := s.Write(make([]byte, 64<<20)); !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at their deadline, a read gave %v and a write %v", readErr, err)
	}
	_ = s.SetDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { _ = s.Close() })
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read during Close gave %v", err)
	}

	s, other := gatheredStream(t)
	_, _ = other.Write([]byte("last"))
	_ = other.Close()
	if got, err := io.ReadAll(s); err != nil || string(got) != "last" {
		t.Errorf("before the other end's close came %q, with the error %v", got, err)
	}
}
