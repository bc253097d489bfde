package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

func listen(t testing.TB) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// serve starts a service with the given memory that treats every caller alike.
func serve(t testing.TB, memory int64, caller Caller) (*Memory, string) {
	t.Helper()
	service, address := startService(t, memory, caller)
	return service.Memory, address
}

// startService serves as a node does: on a poller, and with TLS for those who begin with it.
func startService(t testing.TB, memory int64, caller Caller) (*Service, string) {
	t.Helper()
	poller, err := socket.NewPoller(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	accept := func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error) { return caller, nil }
	service, l, config := NewService(ServiceConfig{Memory: NewMemory(memory), Accept: accept, Poller: poller}), listen(t), testTLS(t)
	t.Cleanup(service.Close)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				var secure *Secure
				head := make([]byte, len(Preface))
				if _, _ = io.ReadFull(conn, head); string(head) != Preface {
					secure, _ = SecureServer(reread{conn, io.MultiReader(bytes.NewReader(head), conn)}, config, false)
					_, _ = io.ReadFull(secure, make([]byte, len(Preface)))
				}
				service.Serve(conn.(*net.TCPConn), secure, uncounted{})
			}()
		}
	}()
	return service, l.Addr().String()
}

type reread struct {
	net.Conn
	from io.Reader
}

func (r reread) Read(buf []byte) (int, error) { return r.from.Read(buf) }

// greeted returns a client's connection on which a test writes the frames itself.
func greeted(t *testing.T, address string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
		err = greet(conn, &pb.Greeting{Versions: pb.BuildVersions()}, new(pb.Welcome))
	}
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

func newPool(t testing.TB) *Pool { return poolWith(t, nil) }

func poolWith(t testing.TB, secure *tls.Config) *Pool {
	pool := NewPool(Config{LargePackets: plenty, TLS: secure})
	t.Cleanup(pool.Close)
	return pool
}

// echo answers a Get with its first key as the value.
func echo(req *pb.Request, done func(*pb.Response)) {
	done(valueResponse(req.Id, req.GetGet().GetKeys()[0]))
}

func valueResponse(id uint64, value []byte) *pb.Response {
	return &pb.Response{Id: id, Result: &pb.Response_Get{Get: &pb.GetResult{Versions: []*pb.Version{{Value: value}}}}}
}

func get(key []byte) *pb.Request {
	return &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key}}}}
}

func do(pool *Pool, address string, req *pb.Request) *pb.Response {
	answer := make(chan *pb.Response, 1)
	pool.Send(address, req, func(resp *pb.Response) { answer <- resp })
	return <-answer
}

func wantCode(t *testing.T, resp *pb.Response, code pb.Code) {
	t.Helper()
	if resp.Error == nil || resp.Error.Code != code {
		t.Fatalf("got error %v (%v), want %v", resp.Error.GetCode(), resp.Error, code)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// route is a network that can be slow, or lose for good the connections that meet a cut.
//
// A test that needs a slow route to stay up does not run in parallel. Others' large buffers have the collector
// hold up every goroutine that allocates, its server's too, which then passes for dead.
type route struct {
	address          string
	cut, keepsFarEnd atomic.Bool
	bytesPerSec      int
	dials, carried   atomic.Int64
}

func newRoute(t *testing.T, to string, bytesPerSec int) *route {
	l := listen(t)
	w := &route{address: l.Addr().String(), bytesPerSec: bytesPerSec}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			w.dials.Add(1)
			far, err := net.Dial("tcp", to)
			if err == nil {
				context.AfterFunc(t.Context(), func() { far.Close() }) // or the server would wait for its handshake
			}
			if err != nil || w.cut.Load() {
				near.Close()
				continue
			}
			end := sync.OnceFunc(func() {
				if near.Close(); !w.keepsFarEnd.Load() {
					far.Close()
				}
			})
			var lost atomic.Bool
			go w.carry(near, far, &lost, end)
			go w.carry(far, near, &lost, end)
		}
	}()
	return w
}

func (w *route) carry(from, to net.Conn, lost *atomic.Bool, end func()) {
	defer end()
	buf := make([]byte, 8<<10)
	for {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if w.cut.Load() {
			lost.Store(true)
		}
		if w.bytesPerSec > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(w.bytesPerSec))
		}
		if !lost.Load() {
			w.carried.Add(int64(n))
			_, _ = to.Write(buf[:n])
		}
	}
}

type uncounted struct{}

func (uncounted) LoggedIn(bool) error { return nil }
func (uncounted) Leave()              {}
