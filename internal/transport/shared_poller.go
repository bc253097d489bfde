package transport

import (
	"runtime"
	"sync"

	"github.com/ebbkv/ebb/internal/transport/socket"
)

// sharedPoller drives the connections of all the clients in a process. With goroutines and buffers of its own, each
// connection would take four times the memory, and an answer would cost a second system call and a goroutine's wake-up.
var sharedPoller struct {
	sync.Mutex
	poller *socket.Poller
	users  int
}

// sharedCores read far more than any network brings. Each has a buffer of 256 KiB.
const sharedCores = 8

// NewClientPool returns a pool for a program that is not a node. It must be closed.
func NewClientPool(config Config) *Pool {
	s := &sharedPoller
	s.Lock()
	defer s.Unlock()
	if s.poller == nil {
		s.poller, _ = socket.NewPoller(min(runtime.GOMAXPROCS(0), sharedCores)) // without one, each connection has its goroutines
	}
	config.Poller, s.users = s.poller, s.users+1
	p := NewPool(config)
	p.release = sync.OnceFunc(func() {
		s.Lock()
		defer s.Unlock()
		if s.users--; s.users == 0 && s.poller != nil {
			s.poller.Close()
			s.poller = nil
		}
	})
	return p
}
