package sched

import "golang.org/x/sys/unix"

// On macOS this clock keeps counting while the machine sleeps.
const suspendAwareClock = unix.CLOCK_MONOTONIC_RAW
