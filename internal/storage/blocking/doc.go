// Package blocking is the machine's file system, for a process that cannot spare a processor to wait for the disk.
//
// A goroutine keeps its processor during a system call, together with the goroutines queued on it, until
// the runtime's monitor has seen the same call twice. On a busy process the monitor slows to a look every
// 10 ms, so it misses most syncs. A node of two cores is in a sync half of the time.
//
// So the calls that always wait for the disk give their processor away first, as the runtime's own do.
package blocking
