package socket

import "net"

// Descriptor lends a socket's descriptor to a function, unless the socket has closed or has none.
type Descriptor interface{ Control(use func(fd int)) }

// Of returns the descriptor of a connection that has not been taken over.
func Of(conn *net.TCPConn) Descriptor { return bare{conn} }

type bare struct{ conn *net.TCPConn }

func (b bare) Control(use func(fd int)) {
	if raw, err := b.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
