//go:build linux

package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// The floor is a server that answers every request on the thread that read it, and does nothing else. No store can
// cost less. The rate that it holds is the generator's limit.
const (
	floorFlag                 = "-be-the-floor"
	floorRequest, floorAnswer = 64, 300 // bytes
)

// runFloor runs the chosen scenarios of package rates on three such servers.
func (t *trial) runFloor(ctx context.Context, chosen []string) error {
	var c commands
	defer c.Stop()
	connect, err := t.startFloor(ctx, &c)
	if err != nil {
		return err
	}
	target := t.target(&c, connect)
	for _, s := range rates.Scenarios {
		if slices.Contains(chosen, s.Name) && s.Name != "shared" && s.Name != "few" { // its connections carry one request at a time
			err = errors.Join(err, s.Run(target, ctx))
		}
	}
	return err
}

func (t *trial) startFloor(ctx context.Context, c *commands) (connector, error) {
	addresses, err := freeAddresses(nodes)
	if err = errors.Join(err, t.newData(0)); err != nil {
		return nil, err
	}
	for i, address := range addresses {
		c.lines[i] = append(t.pinned(i), t.system.binary, floorFlag, address)
	}
	return func(clients int) (traffic.Server, func(), error) {
		dialled := 0
		conns, closeAll, err := rates.OpenAll(clients*nodes, func() (*floorConn, error) {
			conn := &floorConn{}
			dialled++
			return conn, await(ctx, func(context.Context) (err error) {
				conn.Conn, err = net.Dial("tcp", addresses[dialled%nodes])
				return err
			})
		})
		return floorClients(conns), closeAll, err
	}, c.startAll()
}

type floorConn struct {
	net.Conn
	mu     sync.Mutex
	buffer [floorAnswer]byte
}

type floorClients []*floorConn

func (floorClients) Inside(traffic.Request) bool { return false }

func (f floorClients) Do(context.Context, traffic.Request) error {
	c := f[rand.IntN(len(f))]
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := c.Write(c.buffer[:floorRequest]); err != nil {
		return err
	}
	_, err := io.ReadFull(c, c.buffer[:])
	return err
}

// serveFloor makes three raw system calls for a lone request, of which Go's scheduler learns nothing.
func serveFloor(address netip.AddrPort) error {
	runtime.LockOSThread()
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	poller, pollerErr := unix.EpollCreate1(0)
	watch := func(fd int) error {
		return unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
	}
	if err := errors.Join(err, pollerErr,
		unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), // which connections inherit
		unix.Bind(listener, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}),
		unix.Listen(listener, unix.SOMAXCONN), watch(listener)); err != nil {
		return err
	}
	var events [128]unix.EpollEvent
	var buffer [floorAnswer]byte
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), ^uintptr(0), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("epoll_pwait", errno)
		}
		for _, e := range events[:n] {
			if int(e.Fd) == listener {
				conn, _, err := unix.Accept(listener)
				if err = errors.Join(err, watch(conn)); err != nil {
					return err
				}
			} else if got, _, _ := unix.RawSyscall(unix.SYS_READ, uintptr(e.Fd), uintptr(unsafe.Pointer(&buffer)), floorRequest); got == floorRequest {
				_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(e.Fd), uintptr(unsafe.Pointer(&buffer)), floorAnswer)
			} else {
				_ = unix.Close(int(e.Fd))
			}
		}
	}
}
