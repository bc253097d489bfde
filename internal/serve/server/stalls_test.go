package server

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The machine's own clocks see nothing of this stall. Only cluster time leaps.
func TestAStallEndsTheConnectionsThatWaitedThroughIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost time.Duration
		s := newStalls(func() int64 { return time.Now().Add(lost).UnixMicro() }, func() bool { return true })
		connect := func() (conn, other net.Conn) {
			conn, other = net.Pipe()
			return s.accept(conn), other
		}
		want := func(what string, conn net.Conn, wanted error) {
			t.Helper()
			if _, err := dateOf(conn.LocalAddr()); !errors.Is(err, wanted) {
				t.Errorf("%s: got %v, want %v", what, err, wanted)
			}
		}
		old, client := connect()
		native, nativeClient := connect()
		lost = stallGap - time.Second
		want("after a short stall", old, nil)

		lost += stallGap + time.Second
		want("after a long one", old, errStalled)
		backlog, _ := connect()
		want("accepted on waking", backlog, errStalled)
		time.Sleep(backlogTime)
		fresh, _ := connect()
		want("accepted later", fresh, nil)

		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the old connection gave %v", err)
		}
		go func() { _, _ = native.Write([]byte{1}) }()
		if _, err := nativeClient.Read(make([]byte, 1)); err != nil {
			t.Errorf("a connection whose requests have their own dates gave %v", err)
		}
	})
}

// Cluster time stands still until the node's loop has run, and a request may be read before that.
func TestAPauseOfTheProcessShowsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		conn = newStalls(func() int64 { return 1 }, func() bool { return true }).accept(conn)
		time.Sleep(stallGap + time.Second)
		if _, err := dateOf(conn.LocalAddr()); !errors.Is(err, errStalled) {
			t.Errorf("got %v", err)
		}
		time.Sleep(answerTime)
	})
}
