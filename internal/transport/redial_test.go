package transport

import (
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
