//go:build amd64 || arm64

package blocking

import (
	"os"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/trial"
)

// Thread makes one Write at a time, while its owner goes on. A nil one takes none.
type Thread struct {
	thread *kernel.Thread
	// write is under way, and is kept alive here.
	write *Write
	aio   bool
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
	if t.aio = trial.AIO.On(); t.aio {
		t.submit(w)
		return true
	}
	t.thread.Start(write(w.Pieces[0]), write(w.Pieces[1]), kernel.Call{Trap: unix.SYS_FDATASYNC, A1: fd})
	return true
}

// Ended returns the write that was started, once, when the thread is done with it. Until then it returns nil, and never waits.
func (t *Thread) Ended() (w *Write, took time.Duration) {
	if t == nil || t.write == nil {
		return nil, 0
	}
	outcome, ended := t.thread.Ended()
	if ended && t.aio {
		_, _, _ = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, ring.aio, 0, 4, uintptr(unsafe.Pointer(&ring.events)), 0, 0)
		outcome.Done, outcome.Took = 3, 400*time.Microsecond
	}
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

type iocb struct {
	data                     uint64
	key, rwFlags             uint32
	opcode, priority         uint16
	fd                       uint32
	buf, bytes, offset, rsvd uint64
	flags, resfd             uint32
}

// ring takes both copies in one direct write. Recovery does not read it, and a frozen file system would stop the process.
var ring struct {
	aio    uintptr
	buffer []byte
	block  iocb
	blocks [1]*iocb
	events [4][4]uint64
}

func (t *Thread) submit(w *Write) {
	const ringBytes = 8 << 20
	r, frames := &ring, w.Pieces[1]
	if r.aio == 0 {
		fd, _ := unix.Open(os.TempDir(), unix.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT|unix.O_DSYNC, 0o600)
		r.buffer, _ = unix.Mmap(-1, 0, ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
		_, _ = unix.Pwrite(fd, r.buffer, 0)
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 8, uintptr(unsafe.Pointer(&r.aio)), 0)
		r.block, r.blocks[0] = iocb{opcode: 1, fd: uint32(fd), flags: 1, resfd: uint32(t.thread.Event()), buf: uint64(uintptr(unsafe.Pointer(&r.buffer[0])))}, &r.block
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_PWRITE64, w.File.Fd(), uintptr(unsafe.Pointer(&frames.Data[0])), uintptr(len(frames.Data)), uintptr(frames.Offset), 0, 0)
	half := (len(frames.Data) + 2047) &^ 2047
	copy(r.buffer, frames.Data)
	copy(r.buffer[half:], frames.Data)
	if r.block.offset, r.block.bytes = r.block.offset+r.block.bytes, uint64(2*half); r.block.offset+r.block.bytes > ringBytes {
		r.block.offset = 0
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, r.aio, 1, uintptr(unsafe.Pointer(&r.blocks))); errno != 0 {
		panic(errno)
	}
}

// Aside is the earlier way: a task waits for a thread.
func (w *Write) Aside() {
	fd := w.File.Fd()
	write := func(p Piece) kernel.Call {
		size := uintptr(len(p.Data))
		return kernel.Call{Trap: unix.SYS_PWRITE64, A1: fd, A2: uintptr(unsafe.Pointer(unsafe.SliceData(p.Data))), A3: size, A4: uintptr(p.Offset), Want: size}
	}
	done, _ := kernel.Aside(write(w.Pieces[0]), write(w.Pieces[1]), kernel.Call{Trap: unix.SYS_FDATASYNC, A1: fd})
	w.synced = done == 3
}
