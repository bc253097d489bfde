package socket

import (
	"net"
	"time"
)

// RoundTrip knows no time here.
func RoundTrip(*net.TCPConn) time.Duration { return 0 }
