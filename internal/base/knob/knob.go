// Package knob has trials take turns of a quarter of a second, the same on every node, and records the CPU of each turn.
package knob

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var current atomic.Pointer[string]

// On reports whether the present turn has a trial, which is named by a letter.
func On(letter rune) bool { c := current.Load(); return c != nil && strings.ContainsRune(*c, letter) }

func init() {
	turns := strings.Fields(os.Getenv("TRY"))
	if len(turns) == 0 {
		return
	}
	f, _ := os.OpenFile(os.Getenv("TRY_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	go func() {
		const each = 250 * time.Millisecond
		for {
			n := time.Now().UnixNano() / int64(each)
			c := &turns[uint64(n)*0x9E3779B97F4A7C15>>40%uint64(len(turns))]
			current.Store(c)
			procs := 2
			if On('p') {
				procs = 1
			}
			runtime.GOMAXPROCS(procs)
			var a, b syscall.Rusage
			_ = syscall.Getrusage(0, &a)
			time.Sleep(time.Until(time.Unix(0, (n+1)*int64(each))))
			_ = syscall.Getrusage(0, &b)
			fmt.Fprintln(f, n, *c, b.Utime.Nano()+b.Stime.Nano()-a.Utime.Nano()-a.Stime.Nano(), b.Nvcsw-a.Nvcsw)
		}
	}()
}
