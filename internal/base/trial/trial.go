// Package trial notes when a node does what, so that slow requests can be laid beside that.
package trial

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	Dir   = os.Getenv("EBB_TRIAL_DIR")
	knobs = strings.Split(os.Getenv("EBB_TRIAL"), ",")
	mu    sync.Mutex
	buf   bytes.Buffer
)

func On(knob string) bool { return slices.Contains(knobs, knob) }

// Slot changes every 400 ms, in every process at once.
func Slot(t time.Time) int { return int(uint64(t.UnixMilli()/250) * 0x9e3779b97f4a7c15 >> 40 % 3) }

// Since notes something that has just ended, if it took long enough.
func Since(kind string, began time.Time, least time.Duration) {
	if took := time.Since(began); took >= least {
		Note(kind, began, took)
	}
}

func Note(kind string, began time.Time, took time.Duration) {
	if Dir != "" {
		mu.Lock()
		fmt.Fprintln(&buf, kind, began.UnixMicro(), took.Microseconds())
		mu.Unlock()
	}
}

// Start notes collections and page faults, and saves the notes.
func Start() {
	if Dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprintf("%s/%d.events", Dir, os.Getpid()))
	go func() {
		var s debug.GCStats
		var u syscall.Rusage
		for range time.Tick(200 * time.Millisecond) {
			n, faults := s.NumGC, u.Minflt
			if debug.ReadGCStats(&s); s.NumGC > n {
				Note("mark", s.LastGC.Add(-50*time.Millisecond), 50*time.Millisecond)
				Note("sweep", s.LastGC.Add(10*time.Millisecond), 150*time.Millisecond)
			}
			if _ = syscall.Getrusage(0, &u); u.Minflt-faults > 1000 {
				Note("faults", time.Now().Add(-200*time.Millisecond), 200*time.Millisecond)
			}
			mu.Lock()
			out := bytes.Clone(buf.Bytes())
			buf.Reset()
			mu.Unlock()
			_, _ = f.Write(out)
		}
	}()
}
