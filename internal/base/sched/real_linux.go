package sched

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

// Mono does not use Go's own monotonic clock, which stops while the machine sleeps and would stretch a lease.
func (machine) Mono() time.Duration {
	now, errno := kernel.Clock(unix.CLOCK_BOOTTIME)
	if errno != 0 {
		panic("sched: reading the monotonic clock: " + errno.Error())
	}
	return now
}
