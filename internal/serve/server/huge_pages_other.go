//go:build !linux || race

package server

// askForHugePages does nothing. Other systems take no such advice, and the race detector would fill its own memory for the whole heap.
func askForHugePages(int64) {}
