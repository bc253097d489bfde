package search

import (
	"runtime"
	"syscall"
)

// giveWay lowers a goroutine's priority for good, on a machine with few cores. go test runs the models beside the black-box
// test, whose cluster needs two cores to keep to its time limits. A search has none, and would take one of the two.
func giveWay() {
	const fewCores, niceness = 4, 15
	if runtime.GOMAXPROCS(0) <= fewCores {
		runtime.LockOSThread()                                     // on Linux a priority is a thread's, and this one now ends with the goroutine
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, niceness) // the search is right at any priority
	}
}
