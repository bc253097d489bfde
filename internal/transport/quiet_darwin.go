package transport

import "net"

// quiet changes nothing here, where system calls must go through the C library.
func quiet(conn net.Conn) net.Conn { return conn }
