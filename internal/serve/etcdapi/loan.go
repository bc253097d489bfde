package etcdapi

import (
	"context"
	"encoding/binary"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// maxStrangerRequest bounds the request of a caller who has not logged in.
const maxStrangerRequest = 1 << 10

// rawStream is gRPC's own stream. Its public API reads a request whole before anything can refuse it.
// The size is in the message's prefix, though.
type rawStream interface {
	ReadMessageHeader(prefix []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// loan is the part of the node's memory that a call holds. It is for one goroutine.
type loan struct {
	memory  *transport.Memory
	conn    *acceptedConn
	request transport.Grant
	answer  int64
}

// receive reads a call's request into m, in place of the decoder that gRPC gives a handler, unless
// there is no room for it. The loan must be repaid even after an error.
func receive(ctx context.Context, memory *transport.Memory, m proto.Message, loggedIn bool) (*loan, error) {
	l := &loan{memory: memory, conn: connIn(ctx)}
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(rawStream)
	if !ok {
		return l, pb.Errorf(pb.Code_INTERNAL, "this version of gRPC does not show the size of a request")
	}
	var prefix [5]byte
	if err := stream.ReadMessageHeader(prefix[:]); err != nil {
		return l, unreceived(err)
	}
	compressed, size := prefix[0] != 0, int(binary.BigEndian.Uint32(prefix[1:]))
	switch {
	case compressed:
		return l, pb.Errorf(pb.Code_INVALID, "compressed requests are not supported")
	case loggedIn:
		var refusal *pb.Error
		if l.request, refusal = memory.Admit(ctx, size); refusal != nil {
			return l, refusal
		}
	case size > maxStrangerRequest:
		return l, pb.Errorf(pb.Code_LIMIT, "a login may have at most %d bytes", maxStrangerRequest)
	}
	data, err := stream.Read(size)
	if err != nil {
		return l, unreceived(err)
	}
	defer data.Free()
	buf := data.MaterializeToBuffer(transport.Buffers)
	defer buf.Free()
	if refusal := transport.CheckParts(buf.ReadOnlyData(), m); refusal != nil {
		return l, refusal
	}
	if err := proto.Unmarshal(buf.ReadOnlyData(), m); err != nil {
		return l, pb.Errorf(pb.Code_INVALID, "the request cannot be read: %v", err)
	}
	return l, nil
}

// unreceived is for a request whose bytes stopped coming. That says nothing against the request, so it may be sent again.
func unreceived(err error) error {
	return pb.Errorf(pb.Code_UNAVAILABLE, "the request did not arrive in full: %v", err)
}

// Grow reserves memory for an answer that is being put together.
func (l *loan) Grow(bytes int) error {
	n := int64(bytes)
	if most := l.memory.LargestAnswer(); l.answer+n > most {
		return pb.Errorf(pb.Code_LIMIT, "with this node's memory an answer may take up %d MiB: ask for fewer keys", most>>20)
	}
	if l.answer+n >= transport.SmallResponse && !l.memory.RoomToAnswer(n, l.conn.backlog.Load()) {
		return transport.ErrNoMemory
	}
	l.memory.HoldAnswer(n)
	l.answer += n
	return nil
}

// Answer returns what the handler should hand to gRPC. That takes a large answer at once, however slow the
// caller is, so the answer counts as held until gRPC gives the buffer back or the connection ends.
func (l *loan) Answer(m proto.Message) (any, error) {
	if l.answer < transport.SmallResponse {
		return m, nil
	}
	size := proto.Size(m)
	buf := transport.Buffers.Get(size)
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buf)[:0], m); err != nil {
		return nil, err
	}
	hold := func(bytes int) {
		l.conn.backlog.Add(int64(bytes))
		l.memory.HoldAnswer(int64(bytes))
	}
	hold(size)
	release := sync.OnceFunc(func() { hold(-size) })
	stop := context.AfterFunc(l.conn.ctx, release)
	return mem.NewBuffer(buf, watchedPool{transport.Buffers, func() { stop(); release() }}), nil
}

// watchedPool tells when a buffer comes back.
type watchedPool struct {
	mem.BufferPool
	returned func()
}

func (p watchedPool) Put(buf *[]byte) {
	p.BufferPool.Put(buf)
	p.returned()
}

// Repay gives the memory back.
func (l *loan) Repay() {
	l.memory.Release(l.request)
	l.memory.HoldAnswer(-l.answer)
}
