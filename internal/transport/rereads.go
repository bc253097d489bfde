package transport

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// An answer's size is known only once it has been read, and a read whose answer then finds no room is soon sent again.
// If every try were read, a caller that had fallen behind would keep the node making answers to drop, with the CPU
// that it needs to send the others. So a session remembers the sizes of those that it has dropped, and
// such a read is not served again until room has been set aside for it.

// maxRereads bounds the sizes that one session remembers.
const maxRereads = 4096

// rereads is what a session knows of the long answers that it has dropped since its caller last caught up.
type rereads struct {
	// reserved is the room that is set aside for the reads that are being served.
	reserved atomic.Int64
	// count is the length of sizes, so that reads need no lock while it is 0.
	count atomic.Int32
	// clock is that of the last dropped answer. A client takes a refusal that has none for a sign that it cannot reach the node.
	clock atomic.Int64

	mu    sync.Mutex
	sizes map[uint64]int64 // by fingerprint
}

// asRead returns the request if it is a get or a page, and otherwise nil.
func asRead(req *pb.Request) *pb.Request {
	if req.GetGet() == nil && req.GetPage() == nil {
		return nil
	}
	return req
}

var fingerprintSeed = maphash.MakeSeed()

// fingerprint is the same for all the tries of a get or a page.
func fingerprint(read *pb.Request) uint64 {
	op := &pb.Request{Op: read.Op}
	return maphash.Bytes(fingerprintSeed, appendMessage(nil, op, op.SizeVT()))
}

func (r *rereads) note(read *pb.Request, size int64) {
	key := fingerprint(read)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sizes == nil || len(r.sizes) == maxRereads {
		r.sizes = map[uint64]int64{}
	}
	r.sizes[key] = size
	r.count.Store(int32(len(r.sizes)))
}

// sizeOf returns the size of the read's dropped answer, or 0. If the caller has caught up, all are forgotten.
func (r *rereads) sizeOf(read *pb.Request, caughtUp bool) int64 {
	key := fingerprint(read)
	r.mu.Lock()
	defer r.mu.Unlock()
	if caughtUp {
		r.sizes = nil
		r.count.Store(0)
	}
	return r.sizes[key]
}

// owed returns the bytes that wait for the caller, or soon will.
func (s *session) owed() int64 { return s.conn.backlog.Load() + s.rereads.reserved.Load() }

// reserveAnswer sets room aside for a read whose answer has been dropped before, and none for any other.
func (s *session) reserveAnswer(read *pb.Request) (reserved int64, ok bool) {
	if read == nil || s.rereads.count.Load() == 0 {
		return 0, true
	}
	owed := s.owed()
	size := s.rereads.sizeOf(read, owed == 0)
	if size == 0 || !s.memory.RoomToAnswer(size, owed) {
		return 0, size == 0
	}
	s.rereads.reserved.Add(size)
	return size, true
}

// keepsAnswer reports whether there is room for a read's answer. One that has far outgrown its reservation is judged afresh.
func (s *session) keepsAnswer(read *pb.Request, size, reserved, clock int64) bool {
	if size < SmallResponse {
		return true
	}
	var ahead int64
	if size > 2*reserved {
		ahead = s.owed() - reserved
	}
	kept := s.memory.RoomToAnswer(size, ahead)
	if !kept && size > maxFrame {
		s.rereads.clock.Store(clock)
		s.rereads.note(read, size)
	}
	return kept
}
