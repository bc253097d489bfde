package kernel

import (
	"errors"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A goroutine that waits for the disk wakes a thread as it starts, and the runtime's monitor as each call returns. A node
// syncs its log hundreds of times a second. So those calls are left to a thread that, as far as the runtime knows, is in
// one long call. No goroutine waits for it: it raises an event counter, which a poller can watch among its sockets.

// Call is a system call of up to four arguments. Its caller must keep alive what they point to, which must not be on a stack.
type Call struct {
	Trap, A1, A2, A3, A4 uintptr
	// Want is the result with which the next call goes ahead.
	Want uintptr
}

// Outcome says how many of some calls had the wanted result, the error of the next if that had one, and how long they all took.
type Outcome struct {
	Done  int
	Errno syscall.Errno
	Took  time.Duration
}

// Thread makes calls for one owner, who goes on meanwhile.
type Thread struct {
	// asked and answered are event counters. They also order the two sides' use of the fields below.
	asked, answered int
	exited          chan struct{}

	calls        [4]Call
	count        int
	outcome      Outcome
	began, ended unix.Timespec
	// The counters are written from one, and read into the other two.
	one, question, answer uint64
	// starts and ends count the lists of calls. The thread sets ends plainly: package atomic may grow the stack under the race detector.
	starts, ends uint32
}

// NewThread returns a thread that must be closed.
func NewThread() (*Thread, error) {
	asked, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	answered, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(err, unix.Close(asked))
	}
	t := &Thread{asked: asked, answered: answered, one: 1, exited: make(chan struct{})}
	go func() {
		defer close(t.exited)
		defer shortenTimeSlice()()
		t.run()
	}()
	return t, nil
}

// shortestTimeSlice is the least that Linux allows.
const shortestTimeSlice = 100 * time.Microsecond

// shortenTimeSlice has the calling goroutine keep its thread, which then gets a core as soon as it wakes. Otherwise, each time that the
// disk answers, it may wait milliseconds for a busy thread's slice to end. Its share of the cores is the same. Linux before 6.12 ignores this.
func shortenTimeSlice() (undo func()) {
	runtime.LockOSThread()
	attr, err := unix.SchedGetAttr(0, 0)
	set := func(slice time.Duration) {
		if err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(0, attr, 0) // a refusal costs only time
		}
	}
	set(shortestTimeSlice)
	return func() {
		set(0)
		runtime.UnlockOSThread()
	}
}

// Event returns the counter that is raised once Ended has an outcome.
func (t *Thread) Event() int { return t.answered }

// Start has one to four calls made in order, until one has a result that is not wanted. Ended must have reported the last such list.
func (t *Thread) Start(calls ...Call) {
	t.count = copy(t.calls[:], calls)
	atomic.AddUint32(&t.starts, 1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(t.asked), uintptr(unsafe.Pointer(&t.one)), 8)
}

// Ended reports the outcome of the calls, once. It never waits.
func (t *Thread) Ended() (_ Outcome, ended bool) {
	if _, _, errno := syscall.RawSyscall(unix.SYS_READ, uintptr(t.answered), uintptr(unsafe.Pointer(&t.answer)), 8); errno != 0 {
		return Outcome{}, false
	}
	t.outcome.Took = time.Duration(t.ended.Nano() - t.began.Nano())
	return t.outcome, true
}

// UnderWay numbers the list of calls that the thread has yet to finish, if there is one. Any goroutine may call it.
func (t *Thread) UnderWay() (number uint32, ok bool) {
	number = atomic.LoadUint32(&t.starts)
	return number, number != atomic.LoadUint32(&t.ends)
}

// Close ends the thread. Ended must have reported the last calls.
func (t *Thread) Close() error {
	t.Start()
	<-t.exited
	return errors.Join(unix.Close(t.asked), unix.Close(t.answered))
}

// run has no processor until it returns, so it must not grow its stack, allocate or write a pointer.
//
//go:nosplit
//go:norace
func (t *Thread) run() {
	entersyscallblock()
	for o := &t.outcome; ; {
		if _, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(t.asked), uintptr(unsafe.Pointer(&t.question)), 8, 0, 0, 0); errno != 0 {
			continue
		}
		if t.count == 0 {
			break
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&t.began)), 0, 0, 0, 0)
		for o.Done, o.Errno = 0, 0; o.Done < t.count; {
			c := &t.calls[o.Done&3]
			result, _, errno := syscall.RawSyscall6(c.Trap, c.A1, c.A2, c.A3, c.A4, 0, 0)
			if errno == 0 && result == c.Want {
				o.Done++
			} else if errno != syscall.EINTR {
				o.Errno = errno
				break
			}
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&t.ended)), 0, 0, 0, 0)
		t.ends++
		_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, uintptr(t.answered), uintptr(unsafe.Pointer(&t.one)), 8, 0, 0, 0)
	}
	exitsyscall()
}
