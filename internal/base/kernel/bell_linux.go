package kernel

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/knob"
)

// Bell is a signal that goes through Go's poller, so that ringing it wakes no second thread. The goroutine that waits
// runs once the ringer's thread is free.
type Bell struct {
	file          *os.File
	raw           syscall.RawConn
	rung, waiting atomic.Bool
	one, count    uint64
	write         func(uintptr)
	poll          func(uintptr) bool
}

var bells sync.Map

// NewBell returns one that works until ctx ends.
func NewBell(ctx context.Context) *Bell {
	fd, _ := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	b := &Bell{file: os.NewFile(uintptr(fd), "bell"), one: 1}
	b.raw, _ = b.file.SyscallConn()
	b.write = func(fd uintptr) { _, _, _ = syscall.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&b.one)), 8) }
	b.poll = func(uintptr) bool { return b.rung.Swap(false) }
	context.AfterFunc(ctx, func() { _ = b.file.Close() })
	return b
}

// Notify rings the bell.
func (b *Bell) Notify() {
	if b.rung.Swap(true) || !b.waiting.Load() {
		return
	}
	if knob.On('b') {
		_ = b.raw.Control(b.write)
		bells.Store(b, true)
	} else {
		_ = b.file.SetReadDeadline(time.Unix(0, 1))
	}
}

// NoticeBells wakes in the ordinary way those whose bells have been rung.
func NoticeBells() {
	bells.Range(func(key, _ any) bool {
		if bells.Delete(key); key.(*Bell).rung.Load() {
			_ = key.(*Bell).file.SetReadDeadline(time.Unix(0, 1))
		}
		return true
	})
}

// Wait ignores its timeout.
func (b *Bell) Wait(ctx context.Context, _ time.Duration) bool {
	b.waiting.Store(true)
	defer b.waiting.Store(false)
	for b.raw.Read(b.poll) != nil {
		if ctx.Err() != nil {
			return false
		}
		_ = b.file.SetReadDeadline(time.Time{})
	}
	return true
}
