package transport

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A guest is another protocol's unary call on the Service's server. It shares the Service's memory.

// maxStrangerRequest bounds the request of a caller who has not logged in.
const maxStrangerRequest = 1 << 10

// rawStream is gRPC's own stream. Its public API reads a request whole before anything can refuse it, and a
// guest's caller does not announce the size as Ebb's does. The size is in the message's prefix, though.
type rawStream interface {
	ReadMessageHeader(prefix []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// Loan is the memory that a guest holds. It is for one goroutine.
type Loan struct {
	s       *Service
	conn    *acceptedConn
	request grant
	answer  int64
}

// Receive reads a guest's request into m, in place of the decoder that gRPC gives a handler, unless
// there is no room for it. The loan must be repaid even after an error.
func (s *Service) Receive(ctx context.Context, m proto.Message, loggedIn bool) (*Loan, error) {
	l := &Loan{s: s, conn: connIn(ctx)}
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
		if l.request, refusal = s.admit(ctx, Caller{}, size); refusal != nil {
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
	return l, decode(data, func(data []byte) error {
		if hasTooManyParts(data, m) {
			return errTooManyParts
		}
		if err := proto.Unmarshal(data, m); err != nil {
			return pb.Errorf(pb.Code_INVALID, "the request cannot be read: %v", err)
		}
		return nil
	})
}

// unreceived is for a request whose bytes stopped coming. That says nothing against the request, so it may be sent again.
func unreceived(err error) error {
	return pb.Errorf(pb.Code_UNAVAILABLE, "the request did not arrive in full: %v", err)
}

// Grow reserves memory for an answer that is being put together.
func (l *Loan) Grow(bytes int) error {
	n := int64(bytes)
	if most := max(keys.MaxTxnBytes, l.s.responses.limit); l.answer+n > most {
		return pb.Errorf(pb.Code_LIMIT, "with this node's memory an answer may take up %d MiB: ask for fewer keys", most>>20)
	}
	if l.answer+n < smallResponse {
		l.s.responses.used.Add(n)
	} else if l.conn.backlog.Load() >= maxCallBacklog || !l.s.responses.take(n, 0) {
		l.s.refused.Add(1)
		return errOverloaded
	}
	l.answer += n
	return nil
}

// Answer returns what the handler should hand to gRPC. A large answer stays on the budget until it has left.
func (l *Loan) Answer(m proto.Message) (any, error) {
	if l.answer < smallResponse {
		return m, nil
	}
	size := proto.Size(m)
	buf := buffers.Get(size)
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buf)[:0], m); err != nil {
		return nil, err
	}
	l.s.responses.used.Add(int64(size))
	return l.s.heldBuffer(l.conn, buf, int64(size)), nil
}

// Repay gives the memory back.
func (l *Loan) Repay() {
	l.s.release(l.request)
	l.s.responses.give(l.answer)
}
