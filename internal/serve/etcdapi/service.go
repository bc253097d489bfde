// Package etcdapi serves etcd's v3 KV and Watch protocols over a node's router, for clients in any language.
//
// A revision is a timestamp. Every KV call is compiled to a plan (plan.go), which checks it, and
// its caller's rights, before anything runs. The plan's writes and compares are one pb.Txn (run.go).
// Its reads follow, as of the timestamp that the transaction saw, with the writes that come before
// them in the branch laid over the top (read.go). What cannot be done as etcd does it is refused
// by name. docs/etcd.md lists the differences.
package etcdapi

import (
	"context"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

const (
	// defaultTimeout bounds a call without a deadline. It outlasts a failover many times.
	defaultTimeout = 15 * time.Second
	// maxMargin is the most time kept back from a deadline so that the answer arrives before it. A
	// client that times out by itself learns nothing, and the npm one then sends its write again.
	maxMargin = 250 * time.Millisecond
	// minLife keeps a short deadline from passing only because the node's clock moves in steps.
	minLife = time.Second

	// A node that stops interrupts its calls after finishLimit, and they have answerLimit to say whether they may have written.
	finishLimit = defaultTimeout
	answerLimit = 3 * time.Second
)

// Node is what the service needs of the node that it runs on.
type Node interface {
	Handle(req *pb.Request, done func(*pb.Response))
	// Router is nil until the node has joined a cluster.
	Router() *route.Router
	Policy() *pb.Policy
	Status(ctx context.Context) (*pb.NodeStatus, error)
	Erasures() keys.Erasures
	// HearKeepers has the next reads of the present follow every acknowledged write, in whichever range.
	HearKeepers(ctx context.Context)
}

// Port is what the service needs of the connection that a call came on.
type Port interface {
	// DateOf returns the cluster time at which the call arrived, or an error if that cannot be known.
	DateOf(context.Context) (int64, error)
	// LoggedIn is told of a login that the server has not seen. Its error refuses the login after all.
	LoggedIn(context.Context) error
}

// Service is the part of etcd's API that a node offers.
type Service struct {
	node   Node
	guard  *auth.Guard
	memory *transport.Memory
	port   Port

	hello      atomic.Pointer[pb.HelloResult] // set once the node has joined
	remainders remainders
	watches    *watchHub
	userHubs   userHubs
	// watcherBytes is the cost of all the watchers.
	watcherBytes atomic.Int64
	// serving ends once the node can wait no longer for its calls.
	serving   context.Context
	interrupt context.CancelFunc
}

// Register adds the service to a server from NewServer. The server must check each call's login, and put its auth.Session in its context.
func Register(server *grpc.Server, node Node, guard *auth.Guard, memory *transport.Memory, port Port) *Service {
	s := &Service{node: node, guard: guard, memory: memory, port: port, watches: newWatchHub(context.Background(), node)}
	s.serving, s.interrupt = context.WithCancel(context.Background())
	for name, methods := range map[string][]grpc.StreamDesc{
		etcd.KV_ServiceDesc.ServiceName: {
			method(s, "Range", (*call).get),
			method(s, "Put", (*call).put),
			method(s, "DeleteRange", (*call).deleteRange),
			method(s, "Txn", (*call).txn),
			method(s, "Compact", (*call).compact),
		},
		etcd.Watch_ServiceDesc.ServiceName:       {{StreamName: "Watch", Handler: s.serveWatch, ServerStreams: true, ClientStreams: true}},
		etcd.Cluster_ServiceDesc.ServiceName:     {method(s, "MemberList", (*call).memberList)},
		etcd.Maintenance_ServiceDesc.ServiceName: {method(s, "Status", (*call).status), method(s, "Alarm", (*call).alarm)},
		etcd.Auth_ServiceDesc.ServiceName:        {method(s, "Authenticate", (*call).authenticate)},
	} {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: name, Streams: methods}, nil)
	}
	return s
}

// Finish waits until the server has drained: every client has been told to go elsewhere, and has had its answers.
// gRPC gives up on a client that does not reply within 5 s.
func (s *Service) Finish(drained <-chan struct{}) {
	s.watches.stop()
	for _, limit := range []time.Duration{finishLimit, answerLimit} {
		select {
		case <-drained:
			return
		case <-time.After(limit):
			s.interrupt()
		}
	}
}

// call is one RPC in progress.
type call struct {
	*Service
	ctx    context.Context
	router *route.Router
	user   *auth.User // nil if the caller has not logged in, which only Authenticate allows
	loan   *loan
	// expires is the call's deadline in cluster time.
	expires int64
	// erased counts the erased spans that it has left out.
	erased atomic.Int64
}

// method wraps a handler in what every RPC needs: memory, a deadline, and etcd's words for errors.
// It serves the call as a stream of one message each way, to see what becomes of the answer.
func method[T any, Req interface {
	*T
	proto.Message
}, Resp proto.Message](s *Service, name string, serve func(*call, Req) (Resp, error)) grpc.StreamDesc {
	handler := func(_ any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		req, c := Req(new(T)), &call{Service: s, router: s.node.Router()}
		_, anonymous := any(req).(*etcd.AuthenticateRequest)
		var err error
		if c.user, err = auth.SessionOf(ctx).Acting(); err != nil && !anonymous {
			return Refusal(err)
		}
		c.loan, err = receive(ctx, s.memory, req, c.user != nil)
		defer c.loan.Repay()
		if err != nil {
			return report(ctx, err)
		}
		if c.router == nil {
			return rpctypes.ErrGRPCNoLeader
		}
		date, err := s.port.DateOf(ctx)
		if err != nil {
			return report(ctx, err)
		}
		allowed := timeAllowed(ctx)
		c.expires = date + max(allowed, minLife).Microseconds()
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(ctx, allowed)
		defer cancel()
		defer context.AfterFunc(s.serving, cancel)()
		if c.user != nil && c.user.Name != "" {
			c.ctx = asCaller(route.WithUser(c.ctx, c.user.Name))
		}
		resp, err := serve(c, req)
		if err != nil {
			err = s.guard.UnlessStale(err)
			s.guard.NoteRefusal(auth.SessionOf(ctx), name, err)
			return report(ctx, err)
		}
		return c.loan.Answer(stream, resp)
	}
	return grpc.StreamDesc{StreamName: name, Handler: handler}
}

func timeAllowed(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return defaultTimeout
	}
	left := time.Until(deadline)
	return left - min(left/10, maxMargin)
}

// header returns the header of a whole response.
func (c *call) header(revision int64) *etcd.ResponseHeader {
	hello := c.hello.Load()
	if hello == nil {
		answer := make(chan *pb.Response, 1)
		c.node.Handle(&pb.Request{Op: &pb.Request_Hello{Hello: new(pb.Hello)}}, func(resp *pb.Response) { answer <- resp })
		if hello = (<-answer).GetHello(); hello.GetCluster() != 0 {
			c.hello.Store(hello)
		}
	}
	return &etcd.ResponseHeader{ClusterId: hello.GetCluster(), MemberId: uint64(hello.GetNode().GetId()), Revision: revision}
}
