package transport

import (
	"sync"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

func TestAPeerIsNotBlamedWhileThePollerIsBehind(t *testing.T) {
	_, address := serve(t, 1<<30, Caller{Handle: echo})
	poller, err := socket.NewPoller(1)
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	pool := NewPool(Config{Poller: poller})
	defer pool.Close()
	if resp := do(pool, address, get([]byte("a"))); resp.Error != nil {
		t.Fatal(resp.Error)
	}

	// Each worker that takes this up first leaves it for the next.
	occupied, free := make(chan struct{}, 16), make(chan struct{})
	release := sync.OnceFunc(func() { close(free) })
	defer release()
	var occupy func()
	occupy = func() {
		select {
		case <-free:
		default:
			poller.Share(occupy)
			occupied <- struct{}{}
			<-free
		}
	}
	poller.Share(occupy)
	<-occupied

	// Only a lone call is written by its caller.
	const calls = 3
	answers := make(chan *pb.Response, calls)
	for range calls {
		pool.Send(address, get([]byte("b")), func(resp *pb.Response) { answers <- resp })
	}
	p, _ := pool.peers.Load(address)
	for range 2 * (deadAfter + 2*maxLag) / tick {
		p.(*peer).tick()
	}
	release()
	for range calls {
		if resp := <-answers; resp.Error != nil {
			t.Error(resp.Error)
		}
	}
}
