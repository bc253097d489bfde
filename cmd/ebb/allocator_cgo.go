//go:build cgo && linux

package main

import (
	"os"
	"syscall"
)

// If the build has cgo, Pebble takes its blocks from the C allocator, which by default takes a node far past --memory in two ways.
// Once it has freed a block of some MiB, it keeps such blocks for each thread. And a freed block is reused only in its own arena,
// so as the cache turns over, each of dozens of arenas grows to the most that it has ever held. See journal/the-large-undo.md.
var allocatorSettings = [][2]string{{"MALLOC_MMAP_THRESHOLD_", "131072"}, {"MALLOC_ARENA_MAX", "1"}}

// They are read only when a program starts. So a node starts again, with those that its user has not set.
func init() {
	var missing []string
	for _, s := range allocatorSettings {
		if _, set := os.LookupEnv(s[0]); !set {
			missing = append(missing, s[0]+"="+s[1])
		}
	}
	if len(missing) == 0 || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	if self, err := os.Executable(); err == nil {
		_ = syscall.Exec(self, os.Args, append(os.Environ(), missing...)) // without it the node still works
	}
}
