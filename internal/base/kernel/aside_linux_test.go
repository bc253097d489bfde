package kernel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAsideStopsAtTheFirstUnwantedResult(t *testing.T) {
	pid := Call{Trap: unix.SYS_GETPID, Want: uintptr(unix.Getpid())}
	if done, errno := Aside(pid, Call{Trap: unix.SYS_FDATASYNC, A1: 1 << 30}, pid); done != 1 || errno != unix.EBADF {
		t.Errorf("after a failure, %d calls are done, with the error %v", done, errno)
	}
	if done, errno := Aside(pid, pid, Call{Trap: unix.SYS_GETPID}, pid); done != 2 || errno != 0 {
		t.Errorf("after another result, %d calls are done, with the error %v", done, errno)
	}
}

// No caller may be woken with another's result, or before its own. Collections scan the threads' stacks meanwhile.
func TestAsideBesideNoticesAndCollections(t *testing.T) {
	var callers sync.WaitGroup
	var ended atomic.Bool
	go func() {
		for n := 0; !ended.Load(); n++ {
			if NoticeAside(); n%1000 == 0 {
				runtime.GC()
			}
			runtime.Gosched()
		}
	}()
	pid := Call{Trap: unix.SYS_GETPID, Want: uintptr(unix.Getpid())}
	for range 4 {
		callers.Go(func() {
			for n := range 500 {
				if done, _ := Aside([]Call{pid, pid, pid, pid}[:1+n%4]...); done != 1+n%4 {
					t.Errorf("%d calls of %d are done", done, 1+n%4)
				}
			}
		})
	}
	callers.Wait()
	ended.Store(true)
}
