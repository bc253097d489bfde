// Package socket moves bytes between connections and protocols that do no I/O of their own.
//
// A connection is driven either by a [Poller], or else by two goroutines of its own.
package socket

import (
	"errors"
	"net"
)

// Protocol is one end of a connection, as a state machine. None of its methods may block.
type Protocol interface {
	// Receive takes the next bytes, which are valid only during the call. An error closes the connection.
	// Calls come one at a time.
	Receive(data []byte) error
	// Output appends the next bytes to send. After a Flush it is called until it appends nothing, each time once
	// the kernel has taken all that came before. Calls come one at a time, but may run beside Receive.
	Output(buf []byte) []byte
	// Closed is called once, after the last Receive and Output. The error is io.EOF if the other end closed.
	Closed(err error)
}

// Conn is a connection that is being driven. Its methods never block, and are safe for concurrent use.
type Conn interface {
	// Start begins the calls of the protocol, with an Output. It must be called, once.
	Start()
	// Flush says that the protocol has output. It is cheap, and leaves the work to another moment, when there may be more.
	Flush()
	// FlushNow is Flush for a caller that expects nothing to follow. It may call Output itself, which saves waking a thread.
	FlushNow()
	// Pause stops reading until Resume. Called from Receive, it makes that call the last. Otherwise one more may come.
	// A reset is still noticed.
	Pause()
	Resume()
	// Behind reports whether the connection is waiting for this process: to read what has arrived, or to write what was already
	// waiting at the last call.
	Behind() bool
	// Control calls f with the descriptor, to ask the kernel about it. After an error, the answer may be about another.
	Control(f func(fd uintptr)) error
	// Close resets the connection, and drops whatever has not been sent. The first error is the one that Closed gets.
	Close(err error)
}

// ErrFinished has Close end the connection in order, after what the kernel has taken.
var ErrFinished = errors.New("the connection has served its purpose")

// Options say how a connection is driven.
type Options struct {
	// Poller, unless it is nil, drives a bare *net.TCPConn.
	Poller *Poller
	// Urgent marks a connection between nodes. It is read at once, even while clients' requests are left to gather.
	Urgent bool
	// MostRead, unless it is 0, bounds the bytes of one Receive.
	MostRead int
	// Ended, if set, is told that the other end will send no more, perhaps repeatedly. The connection then stays open.
	Ended func()
}

// New takes a connection over. It must have no deadline.
func New(conn net.Conn, protocol Protocol, options Options) Conn {
	if c := options.Poller.adopt(conn, protocol, options); c != nil {
		return c
	}
	return newPumped(conn, protocol, options)
}
