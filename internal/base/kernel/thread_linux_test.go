package kernel

import (
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func newThread(t *testing.T) *Thread {
	thread, err := NewThread()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := thread.Close(); err != nil {
			t.Error(err)
		}
	})
	return thread
}

// await returns an outcome once the thread's event counter has been raised.
func await(t *testing.T, thread *Thread) Outcome {
	for n := 0; n <= 0; { // a signal may interrupt the wait
		n, _ = unix.Poll([]unix.PollFd{{Fd: int32(thread.Event()), Events: unix.POLLIN}}, -1)
	}
	outcome, ended := thread.Ended()
	if _, again := thread.Ended(); !ended || again {
		t.Fatalf("after the event, the calls have ended: %t, and then: %t", ended, again)
	}
	return outcome
}

func TestThreadStopsAtTheFirstUnwantedResult(t *testing.T) {
	thread, pid := newThread(t), Call{Trap: unix.SYS_GETPID, Want: uintptr(unix.Getpid())}
	thread.Start(pid, Call{Trap: unix.SYS_FDATASYNC, A1: 1 << 30}, pid)
	if o := await(t, thread); o.Done != 1 || o.Errno != unix.EBADF {
		t.Errorf("after a failure, the outcome is %+v", o)
	}
	thread.Start(pid, pid, Call{Trap: unix.SYS_GETPID}, pid)
	if o := await(t, thread); o.Done != 2 || o.Errno != 0 {
		t.Errorf("after another result, the outcome is %+v", o)
	}
}

// scratch is on no stack.
var scratch uint64

// Collections stop the world and scan the thread's stack meanwhile.
func TestCallThatHangsHoldsNothingUp(t *testing.T) {
	thread := newThread(t)
	gate, err := unix.Eventfd(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(gate)
	for round := range uint32(20) {
		thread.Start(Call{Trap: unix.SYS_READ, A1: uintptr(gate), A2: uintptr(unsafe.Pointer(&scratch)), A3: 8, Want: 8})
		runtime.GC()
		_, ended := thread.Ended()
		if number, ok := thread.UnderWay(); ended || !ok || number != round+1 {
			t.Errorf("the call has ended: %t, and number %d is under way: %t", ended, number, ok)
		}
		if _, err := unix.Write(gate, []byte{1, 0, 0, 0, 0, 0, 0, 0}); err != nil {
			t.Fatal(err)
		}
		o := await(t, thread)
		if _, ok := thread.UnderWay(); ok || o.Done != 1 || o.Took <= 0 {
			t.Errorf("the outcome is %+v, and the call is under way: %t", o, ok)
		}
	}
}

// Linux reports no time slice before 6.12, and then there is nothing to compare.
func TestThreadHasTheShortestTimeSlice(t *testing.T) {
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	want := *usual
	if usual.Policy == unix.SCHED_NORMAL && usual.Runtime != 0 {
		want.Runtime = uint64(shortestTimeSlice)
	}
	thread := newThread(t)
	thread.Start(Call{Trap: unix.SYS_SCHED_GETATTR, A2: uintptr(unsafe.Pointer(&threadAttr)), A3: unix.SizeofSchedAttr})
	if o := await(t, thread); o.Done != 1 || threadAttr != want {
		t.Errorf("the thread has %+v (%+v), want %+v", threadAttr, o, want)
	}
}

// threadAttr is on no stack.
var threadAttr unix.SchedAttr
