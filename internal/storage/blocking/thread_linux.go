//go:build amd64 || arm64

package blocking

import (
	"os"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

// Thread makes one Write at a time, while its owner goes on. A nil one takes none.
type Thread struct {
	thread *kernel.Thread
	// write is under way, and is kept alive here.
	write *Write
}

// NewThread gives watch an event counter, which is raised as each write ends. It returns nil if that is refused, or there can be no thread.
func NewThread(watch func(event int) (ok bool)) *Thread {
	thread, err := kernel.NewThread()
	if err != nil {
		return nil
	}
	if !watch(thread.Event()) {
		_ = thread.Close()
		return nil
	}
	return &Thread{thread: thread}
}

// Start reports whether it has taken a write. It goes straight to the file's descriptor, past any wrappers.
func (t *Thread) Start(w *Write) bool {
	if t == nil || w.File.Fd() == vfs.InvalidFd {
		return false
	}
	fd := w.File.Fd()
	write := func(p Piece) kernel.Call {
		size := uintptr(len(p.Data))
		return kernel.Call{Trap: unix.SYS_PWRITE64, A1: fd, A2: uintptr(unsafe.Pointer(unsafe.SliceData(p.Data))), A3: size, A4: uintptr(p.Offset), Want: size}
	}
	t.write = w
	t.thread.Start(write(w.Pieces[0]), write(w.Pieces[1]), kernel.Call{Trap: unix.SYS_FDATASYNC, A1: fd})
	return true
}

// Ended returns the write that was started, once, when the thread is done with it. Until then it returns nil, and never waits.
func (t *Thread) Ended() (w *Write, took time.Duration) {
	if t == nil || t.write == nil {
		return nil, 0
	}
	outcome, ended := t.thread.Ended()
	if !ended {
		return nil, 0
	}
	w, t.write = t.write, nil
	if w.synced = outcome.Done >= len(w.Pieces); outcome.Done == len(w.Pieces) {
		w.err = os.NewSyscallError("fdatasync", outcome.Errno)
	}
	return w, outcome.Took
}

// UnderWay numbers the write that the disk has yet to finish, if there is one. Any goroutine may call it.
func (t *Thread) UnderWay() (number uint32, ok bool) {
	if t == nil {
		return 0, false
	}
	return t.thread.UnderWay()
}

// Close waits until the thread is done with its write, and ends it.
func (t *Thread) Close() error {
	if t == nil {
		return nil
	}
	for t.Ended(); t.write != nil; t.Ended() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(t.thread.Event()), Events: unix.POLLIN}}, -1)
	}
	return t.thread.Close()
}
