package transport

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Caller is the node as one authenticated stream sees it.
type Caller struct {
	// Handle serves a request and calls done once, with the request's id set. It never blocks.
	// It gives up the response: the memory of a page's rows is used again once they are sent.
	Handle func(req *pb.Request, done func(*pb.Response))
	// Refused, if set, is told of a request that found no memory. Its sender is told that it had no
	// effect, so a copy of it that comes later must have none either. It never blocks.
	Refused func(*pb.Request)
	// Deliver takes a packet, and never blocks. It is nil unless the caller may send them.
	Deliver func(*pb.Packet)
	// DeliverLarge goes with Deliver. It returns when the packet no longer takes up memory.
	DeliverLarge func(context.Context, *pb.Packet)

	node bool
}

func (c Caller) refused(req *pb.Request) {
	if c.Refused != nil {
		c.Refused(req)
	}
}

// Service answers Pools.
type Service struct {
	accept func(context.Context) (Caller, error)
	// The memory held by requests being served, and by responses that callers have yet to take.
	// They are apart so that callers who do not read cannot stop the others from writing.
	requests, responses budget
	// Large requests have memory of their own, so that none shuts out the small ones.
	clientGate, nodeGate, packetGate *gate
	refused                          atomic.Uint64
}

// NewService returns a service that holds at most about memory bytes for small requests and for
// responses, three quarters as much again for large requests, and half as much for large packets. It calls
// accept for each stream before reading from it; an error, which should be a gRPC status, ends the stream.
func NewService(memory int64, accept func(context.Context) (Caller, error)) *Service {
	s := &Service{accept: accept, clientGate: newGate(memory / 2), nodeGate: newGate(memory / 4), packetGate: newGate(memory / 2)}
	s.requests.limit, s.responses.limit = memory/2, memory/2
	return s
}

// Held returns the bytes now held for callers and for large packets.
func (s *Service) Held() int64 {
	return s.requests.used.Load() + s.responses.used.Load() + s.clientGate.held.Load() + s.nodeGate.held.Load() + s.packetGate.held.Load()
}

// Refused returns how many requests have been refused for want of memory.
func (s *Service) Refused() uint64 { return s.refused.Load() }

// NewServer returns a gRPC server that offers the service. Others may be registered beside it.
// Its connections must have passed through Accepted.
func (s *Service) NewServer(options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(ioBuffer),
		grpc.WriteBufferSize(4 * ioBuffer),
		grpc.MaxRecvMsgSize(MaxRequest),
		grpc.MaxConcurrentStreams(4096),
		grpc.MaxHeaderListSize(16 << 10),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: 2 * idleAfter, Time: time.Minute, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
	// Call is served as a stream, which is the same on the wire, because gRPC reads the whole
	// of a unary request before anything can refuse it.
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: pb.Ebb_ServiceDesc.ServiceName,
		Streams: []grpc.StreamDesc{
			{StreamName: "Pipe", Handler: s.handler(s.pipe), ClientStreams: true, ServerStreams: true},
			{StreamName: "Call", Handler: s.handler(s.call), ServerStreams: true},
			{StreamName: "Packets", Handler: s.handler(s.packets), ClientStreams: true, ServerStreams: true},
		},
	}, nil)
	return server
}

func (s *Service) handler(serve func(grpc.ServerStream, Caller) error) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		if err := meetCaller(stream); err != nil {
			return err
		}
		caller, err := s.accept(stream.Context())
		if err != nil {
			return err
		}
		caller.node = caller.Deliver != nil && len(metadata.ValueFromIncomingContext(stream.Context(), nodeHeader)) > 0
		return serve(stream, caller)
	}
}

// smallResponse is the size below which a response is never refused.
const smallResponse = 4 << 10

// hold reserves memory for a response until it is sent. If there is none, or the caller is not
// reading, a read's large answer is dropped for a refusal; any other may report a write, and is kept.
func (s *Service) hold(resp *pb.Response, reading bool) (*pb.Response, int64) {
	const overhead = 256
	size := int64(resp.SizeVT() + overhead)
	if size < smallResponse || resp.GetGet() == nil && resp.GetPage() == nil {
		s.responses.used.Add(size)
		return resp, size
	}
	if reading && s.responses.take(size, 0) {
		return resp, size
	}
	s.refused.Add(1)
	return s.hold(&pb.Response{Id: resp.Id, Clock: resp.Clock, Error: errOverloaded}, reading)
}

func (s *Service) packets(stream grpc.ServerStream, caller Caller) error {
	if caller.Deliver == nil {
		return status.Error(codes.PermissionDenied, "only nodes may send packets")
	}
	if size, ok := numberIn(stream.Context(), sizeHeader); ok {
		return s.largePacket(stream, caller, size)
	}
	ended := make(chan error, 1)
	go func() {
		for {
			packet := new(pb.Packet)
			if err := stream.RecvMsg(packet); err != nil {
				ended <- err
				return
			}
			caller.Deliver(packet)
		}
	}()
	for {
		if err := stream.SendMsg(new(pb.Responses)); err != nil {
			return err
		}
		select {
		case <-connOf(stream).ackDue:
		case err := <-ended:
			return err
		}
	}
}
