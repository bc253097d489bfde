package transport

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// maxCallBacklog is how many bytes of Calls' responses may wait for one connection.
const maxCallBacklog = 64 << 20

// call is the node's end of one Call.
func (s *Service) call(stream grpc.ServerStream, caller Caller) error {
	announced, ok := numberIn(stream.Context(), sizeHeader)
	if !ok || announced > MaxRequest {
		announced = 1 << 20
	}
	arrived := now()
	memory, refusal := s.admit(stream.Context(), caller, announced)
	defer func() { s.release(memory) }()
	// A large request has yet to be sent. Any other is here already, and is read even to be refused.
	if announced > largeRequest {
		if refusal != nil {
			return stream.SendMsg(&pb.Response{Error: refusal})
		}
		if err := stream.SendHeader(metadata.Pairs(roomHeader, "yes")); err != nil {
			return err
		}
	}
	req := new(pb.Request)
	in := incoming{message: req, strict: !caller.node}
	if err := stream.RecvMsg(&in); err != nil {
		return err
	}
	if refusal = cmp.Or(refusal, in.refusal, in.checkKnown(req)); refusal == nil && in.bytes > announced {
		s.release(memory)
		memory, refusal = s.admit(stream.Context(), caller, in.bytes)
	}
	if refusal != nil {
		caller.refused(req)
		return stream.SendMsg(&pb.Response{Error: refusal})
	}
	if spent := uint32((now() - arrived).Milliseconds()); req.TimeoutMs > 0 {
		// The caller's time ran while the request waited and was read.
		req.TimeoutMs -= min(spent, req.TimeoutMs-1)
	}
	answer := make(chan *pb.Response, 1)
	caller.Handle(req, func(resp *pb.Response) { answer <- resp })
	return s.sendHeld(stream, <-answer)
}

// numberIn returns the value of a caller's header, if that is a count.
func numberIn(ctx context.Context, name string) (int, bool) {
	header := metadata.ValueFromIncomingContext(ctx, name)
	if len(header) != 1 {
		return 0, false
	}
	n, err := strconv.Atoi(header[0])
	return n, err == nil && n >= 0
}

// sendHeld sends a Call's response. gRPC takes it at once, however slow the caller is, so it
// counts as held until gRPC gives the buffer back or the connection ends.
func (s *Service) sendHeld(stream grpc.ServerStream, resp *pb.Response) error {
	conn := connOf(stream)
	resp, size := s.hold(resp, conn.backlog.Load() < maxCallBacklog)
	buf := buffers.Get(resp.SizeVT())
	encode(resp, *buf)
	rows.Recycle(resp.GetPage().GetRows())
	return stream.SendMsg(s.heldBuffer(conn, buf, size))
}

// heldBuffer wraps an encoded response, for which size bytes of the budget have been taken.
func (s *Service) heldBuffer(conn *acceptedConn, buf *[]byte, size int64) mem.Buffer {
	conn.backlog.Add(size)
	release := sync.OnceFunc(func() {
		conn.backlog.Add(-size)
		s.responses.give(size)
	})
	stop := context.AfterFunc(conn.ctx, release)
	return mem.NewBuffer(buf, watchedPool{buffers, func() { stop(); release() }})
}

// watchedPool tells when a buffer comes back.
type watchedPool struct {
	*bufferPool
	returned func()
}

func (p watchedPool) Put(buf *[]byte) {
	p.bufferPool.Put(buf)
	p.returned()
}
