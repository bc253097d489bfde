package etcdapi

import (
	"context"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

const (
	// maxStrangerRequest bounds the request of a caller who has not logged in.
	maxStrangerRequest = 1 << 10
	maxWatchRequest    = 16 << 10
	// A call that has yet to say how long its request is counts as one of openCallBytes.
	openCallBytes = 2 << 10
	// pieceBytes is how much of a request must arrive to count as progress.
	pieceBytes = 16 << 10
	// maxParts bounds the messages in a request. A transaction has one for each compare, and two for each operation.
	maxParts = 8 * maxOps
)

// rawStream is gRPC's own stream. Its public API reads a request whole before anything can refuse it.
// The size is in the message's prefix, though.
type rawStream interface {
	ReadMessageHeader(prefix []byte) error
	Read(n int) (mem.BufferSlice, error)
}

func rawStreamIn(ctx context.Context) (rawStream, error) {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(rawStream)
	if !ok {
		return nil, pb.Errorf(pb.Code_INTERNAL, "this version of gRPC does not show the size of a request")
	}
	return stream, nil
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
	stream, err := rawStreamIn(ctx)
	if err != nil {
		return l, err
	}
	size, err := l.readSize(ctx, stream, loggedIn)
	switch {
	case err != nil:
		return l, err
	case loggedIn:
		var refusal *pb.Error
		if l.request, refusal = memory.Admit(ctx, size); refusal != nil {
			return l, refusal
		}
	case size > maxStrangerRequest:
		return l, pb.Errorf(pb.Code_LIMIT, "a login may have at most %d bytes", maxStrangerRequest)
	}
	return l, l.readMessage(ctx, stream, size, m)
}

// receiveNext reads the next request of a Watch call, however long that takes to begin. It is too small to need a loan.
func receiveNext(ctx context.Context, memory *transport.Memory, m proto.Message) error {
	stream, err := rawStreamIn(ctx)
	if err != nil {
		return err
	}
	var prefix messagePrefix
	if err := stream.ReadMessageHeader(prefix[:]); err != nil {
		return err
	}
	size, err := prefix.size()
	if err != nil {
		return err
	}
	if size > maxWatchRequest {
		return pb.Errorf(pb.Code_LIMIT, "a request to watch may have at most %d bytes", maxWatchRequest)
	}
	return (&loan{memory: memory, conn: connIn(ctx)}).readMessage(ctx, stream, size, m)
}

func (l *loan) readMessage(ctx context.Context, stream rawStream, size int, m proto.Message) error {
	data, err := l.readBody(ctx, stream, size)
	if err != nil {
		return err
	}
	defer data.Free()
	buf := data.MaterializeToBuffer(transport.Buffers)
	defer buf.Free()
	return decode(buf.ReadOnlyData(), m)
}

func (l *loan) readSize(ctx context.Context, stream rawStream, loggedIn bool) (int, error) {
	if loggedIn { // the port bounds the calls of others
		grant, refusal := l.memory.Admit(ctx, openCallBytes)
		if refusal != nil {
			return 0, refusal
		}
		defer l.memory.Release(grant)
	}
	defer l.conn.watchRequest(ctx, l.memory, new(atomic.Uint64))()
	var prefix messagePrefix
	if err := stream.ReadMessageHeader(prefix[:]); err != nil {
		return 0, unreceived(err)
	}
	return prefix.size()
}

// messagePrefix is what gRPC puts before each message.
type messagePrefix [5]byte

func (prefix messagePrefix) size() (int, error) {
	if prefix[0] != 0 {
		return 0, pb.Errorf(pb.Code_INVALID, "compressed requests are not supported")
	}
	return int(min(binary.BigEndian.Uint32(prefix[1:]), math.MaxInt32)), nil // an int may have 32 bits
}

func (l *loan) readBody(ctx context.Context, stream rawStream, size int) (data mem.BufferSlice, _ error) {
	var pieces atomic.Uint64
	defer l.conn.watchRequest(ctx, l.memory, &pieces)()
	for ; size > 0; size -= pieceBytes {
		piece, err := stream.Read(min(size, pieceBytes))
		if err != nil {
			data.Free()
			return nil, unreceived(err)
		}
		data = append(data, piece...)
		pieces.Add(1)
	}
	return data, nil
}

// decode bounds a request's parts and their depth before it decodes any. A transaction can contain itself.
func decode(data []byte, m proto.Message) error {
	if transport.CountParts(data, m.ProtoReflect().Descriptor(), maxParts) > maxParts {
		return pb.Errorf(pb.Code_INVALID, "the request is malformed, is nested too deeply, or has more than %d parts; a branch may have %d operations", maxParts, maxOps)
	}
	if err := proto.Unmarshal(data, m); err != nil {
		return pb.Errorf(pb.Code_INVALID, "the request cannot be read: %v", err)
	}
	return nil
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

// Answer hands the answer to gRPC. That takes a large one at once, however slow the caller is,
// so the answer counts as held until gRPC gives the buffer back or the connection ends.
func (l *loan) Answer(stream grpc.ServerStream, m proto.Message) error {
	if l.answer < transport.SmallResponse {
		return stream.SendMsg(m)
	}
	size := proto.Size(m)
	buf := transport.Buffers.Get(size)
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buf)[:0], m); err != nil {
		return err
	}
	hold := func(bytes int) {
		l.conn.backlog.Add(int64(bytes))
		l.memory.HoldAnswer(int64(bytes))
	}
	hold(size)
	unwatch := l.conn.watchAnswer(l.memory)
	release := sync.OnceFunc(func() { unwatch(); hold(-size) })
	stop := context.AfterFunc(l.conn.ctx, release)
	done := func() { stop(); release() }
	l.Repay() // the encoding has taken the place of all that
	err := stream.SendMsg(mem.NewBuffer(buf, watchedPool{transport.Buffers, done}))
	// gRPC leaves to the collector an answer that a reset has overtaken. It gives back those that it had queued by then.
	if err != nil || stream.Context().Err() != nil {
		done()
	}
	return err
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
	l.request, l.answer = transport.Grant{}, 0
}
