package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The listener is a proxy whose node is down: it takes each connection and drops it.
func TestClientDialsALostNodeLessAndLessOften(t *testing.T) {
	t.Parallel()
	l, pool := listen(t), newPool(t)
	var dials atomic.Int64
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			dials.Add(1)
			conn.Close()
		}
	}()
	const outage = 3 * time.Second
	for began := time.Now(); time.Since(began) < outage; time.Sleep(10 * time.Millisecond) {
		wantCode(t, do(pool, l.Addr().String(), get([]byte("k"))), pb.Code_UNREACHABLE)
	}
	if n := dials.Load(); n < 2 || n > int64(outage/redialAfter/2) {
		t.Errorf("it dialled %d times in %v", n, outage)
	}
}

// The listener takes connections and says nothing, as a node seems to whose network is full.
func TestClientOfManyNodesKeepsToOneSlowAttempt(t *testing.T) {
	t.Parallel()
	l, pool := listen(t), newPool(t)
	for range mostPatience / patienceShare {
		do(pool, listen(t).Addr().String(), &pb.Request{TimeoutMs: 1}) // a new client has yet to reach any of them
	}
	began := time.Now()
	pool.Send(l.Addr().String(), get([]byte("k")), func(*pb.Response) {})
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(began.Add(mostPatience / 2))
	_, _ = io.Copy(io.Discard, conn)
	if took := time.Since(began); took < mostPatience/2 {
		t.Errorf("it gave up after %v", took)
	}
}

// The node reads nothing for a while, as if behind a queue, and would never finish a second handshake.
func TestASilentConnectionIsUsedAgainOnceItAnswers(t *testing.T) {
	t.Parallel()
	service, address := startService(t, plenty, Caller{})
	var queued atomic.Bool
	drained := make(chan struct{})
	service.Accept = func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error) {
		if queued.Load() {
			<-t.Context().Done()
		}
		return Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			if string(req.GetGet().Keys[0]) == "queued" {
				queued.Store(true)
				<-drained
			}
			echo(req, done)
		}}, nil
	}
	pool := newPool(t)
	pool.inUse.Add(300) // for patience with a slow test machine
	answered(t, pool, address, get([]byte("before")))
	resp := do(pool, address, get([]byte("queued")))
	close(drained)
	wantCode(t, resp, pb.Code_INTERRUPTED)
	answered(t, pool, address, get([]byte("after")))
}

func TestALinkWaitsLongerForItsFirstBytesBehindAQueue(t *testing.T) {
	for _, dial := range []time.Duration{0, 9 * time.Second} {
		l, before := newLink(nil, Caller{}), now()
		l.welcomed(0, dial/3)
		after, at := now(), before
		for ; !l.silent.Load(); at += tick {
			l.check(at)
		}
		if at-before < dial+ackWithin || at-after > dial+2*time.Second {
			t.Errorf("after a handshake of %v it waited %v", dial, at-before)
		}
	}
}

func TestPacketsDoNotWaitLongForAConnection(t *testing.T) {
	l := newLink(nil, Caller{})
	l.send(new(pb.Packet), 0)
	l.emptied -= 2 * staleAfter
	if l.send(new(pb.Packet), 0); len(l.conn.queue) != 1 {
		t.Errorf("%d packets wait", len(l.conn.queue))
	}
}
