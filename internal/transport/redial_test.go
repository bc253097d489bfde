package transport

import (
	"io"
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
	for range manyPeers + 1 {
		_, address := serve(t, 1<<20, Caller{Handle: echo})
		eventually(t, "a node answers", func() bool { return do(pool, address, get([]byte("k"))).Error == nil })
	}
	began := time.Now()
	pool.Send(l.Addr().String(), get([]byte("k")), func(*pb.Response) {})
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(began.Add(crowdTimeout / 2))
	_, _ = io.Copy(io.Discard, conn)
	if took := time.Since(began); took < crowdTimeout/2 {
		t.Errorf("it gave up after %v", took)
	}
}
