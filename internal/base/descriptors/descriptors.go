// Package descriptors shares out the files and sockets that a process may have open, so that neither its
// clients nor its tables can take those that the log needs.
package descriptors

import "syscall"

// Shares is how many descriptors each use may have. What is left is for the log, for connections to other nodes, and
// for the tables that are being read or written.
type Shares struct{ Tables, Connections int }

const (
	mostConnections = 1 << 16
	mostLeft        = 2048
	// assumedLimit is for a system that will not say, and highestLimit for one that has none.
	assumedLimit, highestLimit = 1024, 1 << 20
)

// Of divides a limit.
func Of(limit int) Shares {
	connections := min(limit/2, mostConnections)
	return Shares{Tables: limit - connections - min(limit/4, mostLeft), Connections: connections}
}

// OfProcess divides this process's limit, which Go has raised as far as it may.
func OfProcess() Shares {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return Of(assumedLimit)
	}
	return Of(int(min(limit.Cur, highestLimit)))
}
