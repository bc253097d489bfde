package sched

import (
	"time"

	"golang.org/x/sys/unix"
)

// Mono reads the clock that on macOS keeps counting while the machine sleeps.
func (machine) Mono() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic("sched: reading the monotonic clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
