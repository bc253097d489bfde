//go:build cgo && linux

package main

import (
	"os"
	"syscall"
)

// If the build has cgo, Pebble takes its blocks from the C allocator. Once that has freed a block of
// some MiB, it keeps such blocks for each thread, and large values take a node hundreds of MiB past
// --memory. A fixed threshold stops that, but is read only when a program starts. So a node starts again.
func init() {
	const threshold = "MALLOC_MMAP_THRESHOLD_"
	if _, set := os.LookupEnv(threshold); set || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	if self, err := os.Executable(); err == nil {
		_ = syscall.Exec(self, os.Args, append(os.Environ(), threshold+"=131072")) // without it the node still works
	}
}
