package socket

import "net"

// Quiet changes nothing here, where system calls must go through the C library.
func Quiet(conn net.Conn) net.Conn { return conn }
