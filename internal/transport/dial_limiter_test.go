package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestClientsOfOneProcessTakeTurnsToGreetANode(t *testing.T) {
	const clients = addressWidth + 10
	var greeted atomic.Int64
	resumed := make(chan struct{})
	service, address := startService(t, plenty, Caller{})
	service.Accept = func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error) {
		greeted.Add(1)
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
		return Caller{Handle: echo}, nil
	}
	pools := make([]*Pool, clients)
	for i := range pools {
		pools[i] = newPool(t)
		pools[i].Send(address, get([]byte("k")), func(*pb.Response) {})
	}
	eventually(t, "the places are full, and some wait", func() bool {
		for _, pool := range pools {
			pool.Send(address, get([]byte("k")), func(*pb.Response) {})
		}
		for _, pool := range pools {
			if p, found := pool.peers.Load(address); !found || !p.(*peer).dialled.Load() {
				return false
			}
		}
		limiter, found := clientDials.Load(address)
		return found && len(limiter.(dialLimiter)) == addressWidth && greeted.Load() >= addressWidth
	})
	_, other := serve(t, plenty, Caller{Handle: echo})
	answered(t, pools[0], other, get([]byte("k")))
	close(resumed)
	for _, pool := range pools {
		answered(t, pool, address, get([]byte("k")))
	}
}

func TestAFullDialLimiterAdmitsOneForEachThatLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const width, waiting, hold = 4, 3, time.Minute
		limiter, leaves := make(dialLimiter, width), make(chan func(), width+waiting)
		for range width + waiting {
			go func() { leaves <- limiter.enter(t.Context(), hold) }()
		}
		inside := func(when string, want int) {
			if synctest.Wait(); len(leaves) != want {
				t.Fatalf("%s, %d are inside, and not %d", when, len(leaves), want)
			}
		}
		inside("at first", width)
		leave := <-leaves
		leave()
		leave()
		inside("after one has left twice", width)
		time.Sleep(hold)
		inside("once their time is up", width+waiting-1)
	})
}
