package faults

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// A tape that the handshake refused would test nothing behind it.
func TestATapesRequestsArriveAgain(t *testing.T) {
	var served atomic.Int32
	caller := transport.Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		served.Add(1)
		done(&pb.Response{Id: req.Id})
	}}
	service := transport.NewService(transport.ServiceConfig{
		Memory: transport.NewMemory(1 << 26),
		Accept: func(net.Addr, *tls.ConnectionState, *pb.Greeting) (transport.Caller, error) { return caller, nil },
	})
	defer service.Close()
	back, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer back.Close()
	go func() {
		for conn, err := back.Accept(); err == nil; conn, err = back.Accept() {
			_, _ = io.ReadFull(conn, make([]byte, len(transport.Preface)))
			go service.Serve(conn.(*net.TCPConn), nil, uncounted{})
		}
	}()
	n := newNetwork()
	defer n.close()
	n.setTaping(func(Flow) (time.Duration, bool) { return 0, true })
	if err := n.serve(0, "127.0.0.1:0", back.Addr().String(), nil); err != nil {
		t.Fatal(err)
	}

	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	pool.Send(n.listeners[0].Addr().String(), &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, func(*pb.Response) {})
	for deadline := time.Now().Add(20 * time.Second); served.Load() < 2; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the request arrived %d times", served.Load())
		}
	}
}

type uncounted struct{}

func (uncounted) LoggedIn(bool) error { return nil }
func (uncounted) Leave()              {}
