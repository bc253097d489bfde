package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// unread returns how much has been written to a pipe or a socket, and not yet taken by its other end.
func unread(fd int, mode os.FileMode) (int, error) {
	if mode&os.ModeSocket != 0 {
		return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
	}
	var stat unix.Stat_t
	err := unix.Fstat(fd, &stat)
	return int(stat.Size), err
}
