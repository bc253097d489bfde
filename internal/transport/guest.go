package transport

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/pb"
)

// A guest is another protocol's unary call on the Service's server. It shares the Service's memory.

// strangerRation is what a connection may send once it has tried to log in, until it has succeeded.
// gRPC has one limit on the size of every method's messages, and it is far too high for strangers.
const strangerRation = 256 << 10

var errRationSpent = errors.New("too many bytes from a caller who has not logged in")

// Loan is the memory that a guest holds. It is for one goroutine.
type Loan struct {
	s               *Service
	conn            *acceptedConn
	request, answer int64

	message proto.Message
	refusal *pb.Error
}

// Receive decodes a guest's request into m, using the decoder that gRPC gave its handler. The error
// is an *pb.Error if the request is refused for its size. The loan must be repaid in any case.
func (s *Service) Receive(ctx context.Context, decode func(any) error, m proto.Message, loggedIn bool) (*Loan, error) {
	l := &Loan{s: s, conn: connIn(ctx), message: m}
	if loggedIn {
		l.conn.known.Store(true)
	} else {
		l.conn.rationed.Store(true)
	}
	if err := decode(l); err != nil {
		return l, err
	}
	if l.refusal != nil {
		return l, l.refusal
	}
	return l, nil
}

func (l *Loan) decode(data []byte) error {
	if l.request, l.refusal = l.s.admit(Caller{}, 1, len(data)); l.refusal != nil {
		return nil
	}
	if len(data) > 2*maxParts && countParts(data, l.message.ProtoReflect().Descriptor()) > maxParts {
		l.refusal = errTooManyParts
		return nil
	}
	return proto.Unmarshal(data, l.message)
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

// Answer returns what the handler of a call that has succeeded should hand to gRPC.
// A large answer stays on the budget until it has left.
func (l *Loan) Answer(m proto.Message) (any, error) {
	l.conn.known.Store(true)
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
	l.s.requests.give(l.request)
	l.s.responses.give(l.answer)
}
