package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A frame is a byte for its kind, three for the length of its body, and the body.
const (
	headerBytes = 4
	// maxFrame is the longest body. A longer message travels in chunks.
	maxFrame = 64 << 10
)

type kind byte

const (
	kindGreeting kind = iota + 1 // a pb.Greeting
	kindWelcome                  // a pb.Welcome
	kindMessage                  // a whole request, response or packet
	kindPing                     // asks for a pong
	kindPong                     // shows that bytes arrive

	kindBegin  // a pb.Transfer, to which the next chunks belong
	kindChunk  // eight bytes of the sender's clock, and part of a message
	kindCredit // the clock of the first chunk since the last credit, and four bytes for the size of those chunks

	// These have a pb.Transfer too.
	kindOffer    // asks for room
	kindGrant    // gives it
	kindDone     // the offer is refused, its message has been dealt with, or the answer that has begun is not wanted
	kindWithdraw // the rest of a granted or begun message will not come

	kindChallenge // ends a handshake without TLS: a pb.Transfer with a random id, which the dialler sends back

	kindMark // ends a write: a credit.Mark, with four bytes for each field but one for each of the last two
)

const stampBytes, creditBytes = 8, 12

var errProtocol = errors.New("the other end broke the protocol")

func breach(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errProtocol, fmt.Sprintf(format, args...))
}

func appendHeader(buf []byte, k kind, size int) []byte {
	return binary.BigEndian.AppendUint32(buf, uint32(k)<<24|uint32(size))
}

func readHeader(data []byte) (k kind, size int) {
	return kind(data[0]), int(binary.BigEndian.Uint32(data) & (1<<24 - 1))
}

// splitter cuts a stream of bytes into frames.
type splitter struct {
	partial *[]byte // the start of a frame, if the last bytes ended in one
}

// split calls take with each frame that data completes. The body is only lent.
func (s *splitter) split(data []byte, take func(k kind, body []byte) error) error {
	for len(data) > 0 {
		held := data
		if s.partial != nil {
			held = *s.partial
		}
		k, need := kind(0), headerBytes
		if len(held) >= headerBytes {
			var size int
			if k, size = readHeader(held); size > maxFrame {
				return breach("a frame of %d bytes", size)
			}
			need += size
		}
		if s.partial == nil && len(data) >= need {
			if err := take(k, data[headerBytes:need:need]); err != nil {
				return err
			}
			data = data[need:]
			continue
		}
		if s.partial == nil {
			s.partial = Buffers.Get(0)
		}
		n := min(need-len(*s.partial), len(data))
		s.partial = Buffers.reserve(s.partial, need)
		*s.partial, data = append(*s.partial, data[:n]...), data[n:]
		if err := s.takeIfWhole(take); err != nil {
			return err
		}
	}
	return nil
}

func (s *splitter) takeIfWhole(take func(kind, []byte) error) error {
	held := s.partial
	if len(*held) < headerBytes {
		return nil
	}
	k, size := readHeader(*held)
	if len(*held) < headerBytes+size {
		return nil
	}
	s.partial = nil
	defer Buffers.Put(held)
	return take(k, (*held)[headerBytes:])
}
