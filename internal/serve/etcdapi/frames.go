package etcdapi

import "encoding/binary"

// The parts of HTTP/2 (RFC 9113) that it takes to follow a connection's frames, and to put others between them.
const (
	clientPrefaceBytes = 24
	frameHeaderBytes   = 9

	frameData, frameHeaders, frameContinuation = 0, 1, 9
	flagEndHeaders                             = 4
)

// The payload tells the answer from those to gRPC's own pings.
const (
	ping    = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "ebb-date"
	pingAck = "\x00\x00\x08\x06\x01\x00\x00\x00\x00" + "ebb-date"
)

// goAway names the highest stream there can be, so the calls that have begun go on.
const goAway = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff\x00\x00\x00\x00"

// frames follows one direction of a connection. It judges nothing, for gRPC reads the same bytes.
type frames struct {
	// preface is how many bytes have yet to pass before the first frame.
	preface int
	// start has the first bytes of the present frame, of which passed have gone by.
	start  [len(ping)]byte
	passed int
	// mayFollow says that any frame may follow the last. The settings must come first, and nothing within a block of headers.
	mayFollow bool
}

// next passes over data up to the end of a frame at most. If it gets there, it returns the frame's first bytes.
func (f *frames) next(data []byte) (n int, ended []byte) {
	if f.preface > 0 {
		n = min(f.preface, len(data))
		f.preface -= n
		return n, nil
	}
	n = min(f.size()-f.passed, len(data))
	copy(f.start[min(f.passed, len(f.start)):], data[:n])
	if f.passed += n; f.passed < f.size() {
		return n, nil
	}
	ended, f.passed = f.start[:min(f.passed, len(f.start))], 0
	f.mayFollow = ended[3] != frameHeaders && ended[3] != frameContinuation || ended[4]&flagEndHeaders != 0
	return n, ended
}

// size returns the length of the present frame, as far as it is known.
func (f *frames) size() int {
	if f.passed < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + int(binary.BigEndian.Uint32(f.start[:])>>8)
}

// between reports whether another frame could be put in here.
func (f *frames) between() bool { return f.passed == 0 && f.mayFollow }
