// Package blocking is the machine's file system, for a process that cannot spare a processor to wait for the disk.
//
// A busy node of two cores is in a sync half of the time. So the calls that always wait for the disk give their
// processor away first: see package kernel.
package blocking
