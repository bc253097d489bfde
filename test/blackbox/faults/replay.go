package faults

import (
	"io"
	"math"
	"net"
	"slices"
	"time"
)

const (
	// A taped connection is carried for passFor. What it sends for swallowFor more is only taped, and then it is broken.
	passFor    = time.Second
	swallowFor = 300 * time.Millisecond
	// longestDelay is the most that a tape waits to be played.
	longestDelay = 2 * time.Minute
)

// tape is what a connection sent, from its first byte.
type tape struct {
	began  time.Time
	pieces []piece
}

type piece struct {
	after time.Duration
	bytes []byte
}

// take keeps a piece, and reports whether to pass it on too.
func (t *tape) take(bytes []byte) (pass bool) {
	t.pieces = append(t.pieces, piece{time.Since(t.began), slices.Clone(bytes)})
	return time.Since(t.began) < passFor
}

// play sends a tape on a connection of its own, at its own pace, and drops the answers.
func (n *network) play(t *tape, delay time.Duration, address string) {
	select {
	case <-n.closed:
		return
	case <-time.After(delay):
	}
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	go io.Copy(io.Discard, conn) //nolint:errcheck // it ends with the connection
	began := time.Now()
	for _, p := range t.pieces {
		time.Sleep(p.after - time.Since(began))
		if _, err := conn.Write(p.bytes); err != nil {
			return
		}
	}
	time.Sleep(time.Second) // so that the requests are not cancelled
}

// replay has a node get the start of some new connections a second time, from a moment to minutes later. The last
// of their requests arrive only then. With TLS, a node takes none of it.
func (l *lane) replay(nodes []int) error {
	delay := time.Duration(float64(longestDelay) * math.Pow(l.rand.Float64(), 3))
	l.cluster.network.setTaping(func(f Flow) (time.Duration, bool) {
		return delay, slices.Contains(nodes, f.To) && (f.Dialler != Clients || !l.cluster.SpareClients)
	})
	l.cluster.network.reset()
	time.Sleep(passFor)
	l.cluster.network.setTaping(nil)
	return nil
}

// delay holds up what is sent on the connections that a node has at this moment, while other faults come and go. New ones are let be.
func (l *lane) delay(nodes []int) error {
	began, lasts := time.Now(), 5*time.Second+l.upTo(15*time.Second)
	release := l.cluster.network.hold(func(f Flow) bool { return f.To == nodes[0] && f.Dialler == f.From && f.Opened.Before(began) })
	l.lasting.Go(func() {
		time.Sleep(lasts)
		release()
	})
	return nil
}
