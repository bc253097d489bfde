package socket

import "net"

// HungUp never knows here that the peer has closed the connection. Only a read shows that.
func HungUp(*net.TCPConn) bool { return false }
