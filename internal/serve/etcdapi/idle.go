package etcdapi

import (
	"encoding/binary"
	"io"
)

const (
	frameSettings, framePing, frameWindowUpdate = 4, 6, 8
	flagAck                                     = 1

	// noSettings greets a client and changes nothing. gRPC sends its own later, and acknowledges the client's.
	noSettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	// maxGreeting bounds what is kept for gRPC to read.
	maxGreeting = 256
)

// AwaitCall stands in for the server on a new connection until the client sends more than its greeting and pings.
// It returns the bytes that the server must read first.
func AwaitCall(conn io.ReadWriter) (head []byte, err error) {
	read := func(n int) []byte {
		head = append(head, make([]byte, n)...)
		if err == nil {
			_, err = io.ReadFull(conn, head[len(head)-n:])
		}
		return head[len(head)-n:]
	}
	_, err = io.WriteString(conn, noSettings)
	for read(clientPrefaceBytes); err == nil; {
		start := len(head)
		header := read(frameHeaderBytes)
		size, kind := int(binary.BigEndian.Uint32(header)>>8), header[3]
		switch {
		case kind == framePing && header[4] == 0 && size == len(ping)-frameHeaderBytes:
			if read(size); err == nil {
				head[start+4] = flagAck
				_, err = conn.Write(head[start:])
			}
			head = head[:start]
		case (kind == frameSettings || kind == frameWindowUpdate) && len(head)+size <= maxGreeting:
			read(size)
		default:
			return head, err
		}
	}
	return nil, err
}
