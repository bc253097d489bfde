package etcdapi

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// partialStream gives a request of one byte, or fails before its header or its body.
type partialStream struct {
	grpc.ServerTransportStream
	headerErr, bodyErr error
}

func (s partialStream) ReadMessageHeader(prefix []byte) error {
	prefix[4] = 1
	return s.headerErr
}

func (s partialStream) Read(int) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer{0xff}}, s.bodyErr
}

func TestOnlyACallerThatSentNonsenseIsInvalid(t *testing.T) {
	for stream, want := range map[partialStream]pb.Code{
		{headerErr: context.DeadlineExceeded}: pb.Code_UNAVAILABLE,
		{bodyErr: context.DeadlineExceeded}:   pb.Code_UNAVAILABLE,
		{}:                                    pb.Code_INVALID,
	} {
		ctx := grpcpeer.NewContext(grpc.NewContextWithServerTransportStream(t.Context(), stream), &grpcpeer.Peer{Addr: acceptedAddr{}})
		loan, err := receive(ctx, transport.NewMemory(1<<20), new(pb.Span), true)
		if loan.Repay(); !pb.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", stream, err, want)
		}
	}
}
