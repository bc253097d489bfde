//go:build !linux

package ballast

// KeptForRoot returns 0, since there is a ballast only on Linux.
func KeptForRoot(string) uint64 { return 0 }
