//go:build !linux

package server

// born has no answer on macOS, where a copy may keep its original's time of creation.
func born(string) int64 { return 0 }
