package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// inFakeTime runs a test whose clock moves only while all of its goroutines wait, so the machine's speed cannot show.
func inFakeTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - now()) // which is negative when a bubble starts
		test(t)
	})
}

// cable is a slow connection from a pool to a node, for use inFakeTime. Its buffers take any amount.
// The test fails if either end closes it.
type cable struct {
	pool    *Pool
	memory  *Memory
	address string
	carried atomic.Int64
}

func newCable(t *testing.T, config Config, memory int64, bytesPerSec int, caller Caller) *cable {
	w := &cable{pool: NewPool(config), memory: NewMemory(memory), address: "cable"}
	t.Cleanup(w.pool.Close)
	p := newPeer(w.pool, w.address)
	p.dialled.Store(true)
	p.up, p.watched = true, true // run does the ticking
	w.pool.peers.Store(w.address, p)
	go w.run(t, p, newSession(w.memory, caller, config.Node), bytesPerSec)
	return w
}

// run stands in for the two sockets and the watcher.
func (w *cable) run(t *testing.T, p *peer, s *session, bytesPerSec int) {
	const step = time.Millisecond
	ends := [2]*conn{p.conn, s.conn}
	var queued [2][]byte
	for elapsed := step; ; elapsed += step {
		select {
		case <-time.After(step):
		case <-t.Context().Done():
			return
		}
		for i, to := range ends {
			queued[i] = append(queued[i], output(ends[1-i])...)
			if n := min(len(queued[i]), bytesPerSec/int(time.Second/step)); n > 0 {
				if err := to.Receive(queued[i][:n]); err != nil {
					to.close(err)
				}
				queued[i] = queued[i][n:]
				w.carried.Add(int64(n))
			}
			if err := context.Cause(to.ctx); err != nil {
				t.Errorf("the connection closed: %v", err)
				p.disconnect(w.pool.refusal(w.address, err), true, false)
				return
			}
		}
		p.mu.Lock()
		waiting := len(p.calls) > 0 // a tick without calls would give the peer back to the watcher
		p.mu.Unlock()
		if waiting && elapsed%tick == 0 {
			p.tick()
		}
	}
}

func (w *cable) do(req *pb.Request) *pb.Response { return do(w.pool, w.address, req) }
