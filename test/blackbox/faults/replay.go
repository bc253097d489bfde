package faults

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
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
	played := &player{pieces: t.pieces, began: time.Now()}
	if len(t.pieces) > 0 && bytes.HasPrefix(t.pieces[0].bytes, []byte(preface)) && greetAfresh(conn, played) != nil {
		return
	}
	go io.Copy(io.Discard, conn) //nolint:errcheck // it ends with the connection
	if _, err := io.Copy(conn, played); err == nil {
		time.Sleep(time.Second) // so that the requests are not cancelled
	}
}

// player reads a tape at its own pace.
type player struct {
	pieces []piece
	began  time.Time
}

func (p *player) Read(buffer []byte) (int, error) {
	if len(p.pieces) == 0 {
		return 0, io.EOF
	}
	next := &p.pieces[0]
	time.Sleep(next.after - time.Since(p.began))
	n := copy(buffer, next.bytes)
	if next.bytes = next.bytes[n:]; len(next.bytes) == 0 {
		p.pieces = p.pieces[1:]
	}
	return n, nil
}

// preface begins a connection without TLS.
const preface = transport.Preface + "\r\n"

// greetAfresh plays a tape's handshake, but answers the new connection's challenge in place of the old one's.
// The node would otherwise take none of the requests, and its guards against their copies would go untested.
func greetAfresh(conn net.Conn, played io.Reader) error {
	_ = conn.SetDeadline(time.Now().Add(longestDelay))
	defer conn.SetDeadline(time.Time{}) //nolint:errcheck // the next write fails too
	if _, err := io.CopyN(conn, played, int64(len(preface))); err != nil {
		return err
	}
	return cmp.Or(
		copyFrame(conn, played),       // the greeting
		copyFrame(io.Discard, conn),   // the welcome
		copyFrame(conn, conn),         // the challenge
		copyFrame(io.Discard, played), // the old answer
	)
}

// copyFrame copies a byte for a frame's kind, three for the length of its body, and the body.
func copyFrame(to io.Writer, from io.Reader) error {
	var header [4]byte
	if _, err := io.ReadFull(io.TeeReader(from, to), header[:]); err != nil {
		return err
	}
	_, err := io.CopyN(to, from, int64(binary.BigEndian.Uint32(header[:])&(1<<24-1)))
	return err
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
