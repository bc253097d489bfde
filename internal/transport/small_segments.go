package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Where the MTU is wrong and nothing reports it, full-sized packets vanish. A connection then opens at once, and falls
// silent at its first long message, and so does each that replaces it. So the connection that is dialled just after one fell silent
// asks for small segments, which holds for both directions. If the silence had another cause, that costs only more packets.

const (
	// smallSegment fits the least MTU that IPv6 allows, which tunnels are built to carry.
	smallSegment = 1200
	// stallMemory is short, so that a node which was dead gets ordinary connections when it returns.
	stallMemory = time.Second
)

// noteEnd is told why a connection that the pool dialled has ended.
func (p *Pool) noteEnd(address string, cause error) {
	if errors.Is(cause, errSilent) {
		p.stalled.Store(address, now())
	}
}

// segmentControl returns the net.Dialer.Control for an address.
func (p *Pool) segmentControl(address string) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		at, stalled := p.stalled.Load(address)
		if !stalled || now()-at.(time.Duration) > stallMemory {
			p.stalled.CompareAndDelete(address, at)
			return nil
		}
		return raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment) // without it, the connection is an ordinary one
		})
	}
}
