// Package schedtest runs code that takes a [sched.Runtime] in the virtual time of [testing/synctest].
//
// That time passes only while every goroutine of the test waits, so no deadline depends on how busy the machine is.
// Unlike the simulator it leaves goroutines real, and so suits code with threads of its own, such as Pebble.
// A goroutine that waits for a sync.Mutex, a socket or a file stops the clock.
package schedtest

import (
	"runtime"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Bubble is the runtime to use inside synctest.Test. The monotonic clock of [sched.Real] follows the kernel's even there.
var Bubble sched.Runtime = bubble{sched.Real}

type bubble struct{ sched.Runtime }

// booted is a day before every bubble's clock starts.
var booted = time.Date(1999, time.December, 31, 0, 0, 0, 0, time.UTC)

func (bubble) Mono() time.Duration { return time.Since(booted) }
func (bubble) Yield()              { runtime.Gosched() }
