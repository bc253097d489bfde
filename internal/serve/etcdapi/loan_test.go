package etcdapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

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
		ctx := grpcpeer.NewContext(grpc.NewContextWithServerTransportStream(t.Context(), stream), &grpcpeer.Peer{Addr: acceptedAddr{conn: new(acceptedConn)}})
		loan, err := receive(ctx, transport.NewMemory(1<<20), new(pb.Span), true)
		if loan.Repay(); !pb.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", stream, err, want)
		}
	}
}

// droppingStream is gRPC's stream when the caller's reset overtakes the answer: it keeps the buffer for good.
type droppingStream struct {
	grpc.ServerStream
	ctx   context.Context
	reset context.CancelFunc
}

func (s droppingStream) Context() context.Context { return s.ctx }

func (s droppingStream) SendMsg(any) error {
	s.reset()
	return nil
}

func TestAnAnswerThatAResetOvertookHoldsNoMemory(t *testing.T) {
	memory := transport.NewMemory(64 << 20)
	l := &loan{memory: memory, conn: Accepted(context.Background(), nil).(*acceptedConn)}
	ctx, reset := context.WithCancel(t.Context())
	value := make([]byte, 1<<20)
	if l.Grow(len(value)) != nil || l.Answer(droppingStream{ctx: ctx, reset: reset}, &etcd.PutRequest{Value: value}) != nil {
		t.Fatal("the answer was refused")
	}
	if l.Repay(); memory.Held() != 0 {
		t.Errorf("%d bytes are still held", memory.Held())
	}
}

// silentStream announces a request, if it has a size, and sends no more.
type silentStream struct {
	grpc.ServerTransportStream
	ctx  context.Context
	size uint32
}

func (s silentStream) ReadMessageHeader(prefix []byte) error {
	if binary.BigEndian.PutUint32(prefix[1:], s.size); s.size == 0 {
		<-s.ctx.Done()
	}
	return s.ctx.Err()
}

func (s silentStream) Read(int) (mem.BufferSlice, error) {
	<-s.ctx.Done()
	return nil, s.ctx.Err()
}

func TestARequestThatStopsArrivingLosesItsMemory(t *testing.T) {
	for _, size := range []uint32{0, 100, 4 << 20} {
		synctest.Test(t, func(t *testing.T) {
			memory, began := transport.NewMemory(64<<20), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ctx = Begin(grpcpeer.NewContext(ctx, &grpcpeer.Peer{Addr: acceptedAddr{conn: new(acceptedConn)}}))
			loan, err := receive(grpc.NewContextWithServerTransportStream(ctx, silentStream{ctx: ctx, size: size}), memory, new(etcd.PutRequest), true)
			if loan.Repay(); !pb.Is(err, pb.Code_UNAVAILABLE) || time.Since(began) > 3*time.Second || memory.Held() != 0 {
				t.Errorf("%d bytes: %v after %v, with %d held", size, err, time.Since(began), memory.Held())
			}
		})
	}
}

func TestARequestWaitsForItsTurnUnlessMemoryIsShort(t *testing.T) {
	for size, want := range map[uint32]time.Duration{0: time.Minute, 20 << 10: time.Minute, 12 << 20: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			conn, began := new(acceptedConn), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			defer watch(func() { conn.reads.Add(1) })() // other calls' bytes
			ctx = Begin(grpcpeer.NewContext(ctx, &grpcpeer.Peer{Addr: acceptedAddr{conn: conn}}))
			stream := silentStream{ctx: ctx, size: size}
			loan, _ := receive(grpc.NewContextWithServerTransportStream(ctx, stream), transport.NewMemory(64<<20), new(etcd.PutRequest), true)
			if loan.Repay(); time.Since(began).Round(5*time.Second) != want {
				t.Errorf("%d bytes were awaited for %v, want %v", size, time.Since(began), want)
			}
		})
	}
}

func nested(depth int) []byte {
	txn := new(etcd.TxnRequest)
	for range depth {
		txn = &etcd.TxnRequest{Success: []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestTxn{RequestTxn: txn}}}}
	}
	data, _ := proto.Marshal(txn)
	return data
}

func TestNestingIsBoundedBeforeItIsDecoded(t *testing.T) {
	groups := append(bytes.Repeat([]byte{15<<3 | 3}, 1000), bytes.Repeat([]byte{15<<3 | 4}, 1000)...)
	for name, data := range map[string][]byte{"transactions": nested(1000), "groups": groups, "empty compares": bytes.Repeat([]byte{1<<3 | 2, 0}, 100_000)} {
		if txn := new(etcd.TxnRequest); !pb.Is(decode(data, txn), pb.Code_INVALID) || proto.Size(txn) > 0 {
			t.Errorf("%s were decoded", name)
		}
	}
	if err := decode(nested(3), new(etcd.TxnRequest)); err != nil {
		t.Errorf("a shallow one must be decoded, to be refused by name: %v", err)
	}
}
