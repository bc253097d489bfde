package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
)

// A link with a wrong MTU loses full packets, and a TLS handshake has several. Such a link would then look dead
// to all that needs a new connection, while an old one went on carrying heartbeats, and nobody could tell the cause.
//
// So a node whose handshake stalls also tries one in lockstep: in small pieces, each acknowledged before the
// next is sent, so that nothing on the way can join them. Then a link is as narrow with TLS as without.

// LockstepPreface begins a connection whose TLS handshake goes in lockstep.
const LockstepPreface = "EBL"

// lockstepPiece fits, with all headers, in the 576 bytes that every IP host must accept.
const lockstepPiece = 480

// lockstep is a connection that carries bytes in acknowledged pieces. The two ends must take turns.
type lockstep struct {
	net.Conn
	unread []byte
}

func (c *lockstep) Write(data []byte) (n int, err error) {
	for piece := range slices.Chunk(data, lockstepPiece) {
		if _, err := c.Conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(piece))), piece...)); err != nil {
			return n, err
		}
		if _, err := io.ReadFull(c.Conn, make([]byte, 1)); err != nil {
			return n, err
		}
		n += len(piece)
	}
	return n, nil
}

func (c *lockstep) Read(buf []byte) (int, error) {
	if len(c.unread) == 0 {
		if err := c.readPiece(); err != nil {
			return 0, err
		}
	}
	n := copy(buf, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *lockstep) readPiece() error {
	var head [2]byte
	if _, err := io.ReadFull(c.Conn, head[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint16(head[:])
	if size == 0 || size > lockstepPiece {
		return errors.New("the other end does not keep in step")
	}
	piece := make([]byte, size)
	if _, err := io.ReadFull(c.Conn, piece); err != nil {
		return err
	}
	c.unread = piece
	_, err := c.Conn.Write([]byte{0})
	return err
}
