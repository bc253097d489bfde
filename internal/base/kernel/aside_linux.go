package kernel

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each return from a call that waits wakes the runtime's monitor thread, even if the call was made by Slow. A node
// syncs its log hundreds of times a second, and the monitor then took a twelfth of its CPU. So such calls can be left to a
// thread that, as far as the runtime knows, never returns from its first call. The goroutine that wants them waits as for a socket.

// sideThread makes the calls of one goroutine at a time.
type sideThread struct {
	// asked and answered are event counters. Only the second is in Go's poller.
	asked, answered uintptr
	file            *os.File
	raw             syscall.RawConn
	poll            func(uintptr) bool

	calls       [4]Call
	count, done int
	errno       syscall.Errno
	// The counters are written from one, and read into the other two.
	one, question, answer uint64
	// unnoticed is set after an answer, and cleared by whoever sees to it that the caller wakes. It is only a hint, and the
	// thread sets it plainly: package atomic may grow the stack under the race detector.
	unnoticed uint32
	busy      atomic.Bool
}

// sideThreads last as long as the process, and are as many as have ever been wanted at once. The list is only ever replaced.
var (
	sideThreads atomic.Pointer[[]*sideThread]
	adding      sync.Mutex
)

func allSideThreads() []*sideThread {
	if all := sideThreads.Load(); all != nil {
		return *all
	}
	return nil
}

// takeSideThread returns one that it has made busy, or nil.
func takeSideThread() *sideThread {
	for _, t := range allSideThreads() {
		if t.busy.CompareAndSwap(false, true) {
			return t
		}
	}
	t := newSideThread()
	if t != nil {
		adding.Lock()
		defer adding.Unlock()
		sideThreads.Store(new(append(slices.Clone(allSideThreads()), t)))
	}
	return t
}

// NoticeAside wakes the callers of Aside whose calls have ended. While all its processors are busy, Go looks at its poller
// only every 10 ms. So a goroutine that keeps one busy should call this before it yields.
func NoticeAside() {
	for _, t := range allSideThreads() {
		if atomic.LoadUint32(&t.unnoticed) != 0 && atomic.SwapUint32(&t.unnoticed, 0) != 0 {
			_ = t.file.SetReadDeadline(time.Unix(0, 1))
		}
	}
}

// Aside makes up to four calls in order, until one has a result that is not wanted. It returns how many had the wanted one,
// and the error of the next, if that had one. If no thread can be set up, it makes none and returns no error.
func Aside(calls ...Call) (done int, errno syscall.Errno) {
	t := takeSideThread()
	if t == nil {
		return 0, 0
	}
	defer t.busy.Store(false)
	t.count = copy(t.calls[:], calls)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, t.asked, uintptr(unsafe.Pointer(&t.one)), 8)
	for t.raw.Read(t.poll) != nil { // it fails only through NoticeAside, perhaps for an earlier call
		_ = t.file.SetReadDeadline(time.Time{})
	}
	atomic.StoreUint32(&t.unnoticed, 0)
	return t.done, t.errno
}

func newSideThread() *sideThread {
	asked, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	answered, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		_ = unix.Close(asked)
		return nil
	}
	t := &sideThread{asked: uintptr(asked), answered: uintptr(answered), file: os.NewFile(uintptr(answered), "side thread"), one: 1}
	if t.raw, err = t.file.SyscallConn(); err != nil || t.file.SetReadDeadline(time.Time{}) != nil { // Go's poller has not taken it
		_, _ = unix.Close(asked), t.file.Close()
		return nil
	}
	t.busy.Store(true)
	t.poll = func(fd uintptr) bool {
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&t.answer)), 8)
		return errno == 0
	}
	go t.run()
	return t
}

// run has no processor, so it must not grow its stack, allocate or write a pointer.
//
//go:nosplit
//go:norace
func (t *sideThread) run() {
	entersyscallblock()
	for {
		if _, _, errno := syscall.RawSyscall6(unix.SYS_READ, t.asked, uintptr(unsafe.Pointer(&t.question)), 8, 0, 0, 0); errno != 0 {
			continue
		}
		for t.done, t.errno = 0, 0; t.done < t.count; {
			c := &t.calls[t.done&3]
			result, _, errno := syscall.RawSyscall6(c.Trap, c.A1, c.A2, c.A3, c.A4, 0, 0)
			if errno == 0 && result == c.Want {
				t.done++
			} else if errno != syscall.EINTR {
				t.errno = errno
				break
			}
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, t.answered, uintptr(unsafe.Pointer(&t.one)), 8, 0, 0, 0)
		t.unnoticed = 1
	}
}
