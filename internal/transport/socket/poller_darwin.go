package socket

import (
	"net"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Poller does nothing on macOS, where nodes are run only for development. Every connection has its goroutines,
// and the loop has its own.
type Poller struct{ sched.Loop }

// NewPoller returns a poller.
func NewPoller(int) (*Poller, error) { return &Poller{sched.NewLoop(sched.Real)}, nil }

// Close does nothing.
func (*Poller) Close() {}

func (*Poller) adopt(net.Conn, Protocol, Options) Conn { return nil }
