package server

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

func sendOnce(config transport.Config, address string, req *pb.Request) *pb.Response {
	pool, answer := transport.NewPool(config), make(chan *pb.Response, 1)
	defer pool.Close()
	pool.Send(address, req, func(resp *pb.Response) { answer <- resp })
	return <-answer
}

func TestEachRoleRefusesWhoItShould(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	hello, commit := &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{}}}
	for _, c := range callers(t, ours) {
		for _, test := range []struct {
			asPeer bool
			req    *pb.Request
			served bool
		}{{false, hello, c.rank <= users}, {false, commit, false}, {true, hello, c.rank == nodes}, {true, commit, c.rank == nodes}} {
			c.config.Node = test.asPeer
			err := sendOnce(c.config, f.address, test.req).Error
			for tries := 0; test.served && err.GetCode() == pb.Code_UNREACHABLE && tries < 10; tries++ { // the machine is busy
				err = sendOnce(c.config, f.address, test.req).Error
			}
			if (err == nil) != test.served {
				t.Errorf("%T by %s, as a peer: %t: got %v", test.req.Op, c.name, test.asPeer, err)
			}
		}
	}
	if _, err := f.admitNative(new(net.TCPAddr), new(tls.ConnectionState), &pb.Greeting{Role: pb.Greeting_NEIGHBOUR, Token: ours.rootToken()}); err != auth.ErrNotANode { //nolint:errorlint // it is bare
		t.Errorf("root as a neighbour: got %v", err)
	}
	if err := sendOnce(transport.Config{}, startFront(t, nil).address, commit).Error; err.GetCode() != pb.Code_DENIED {
		t.Errorf("a client's commit without logins: got %v", err)
	}
}

func TestAnotherClustersNeighbourIsRefused(t *testing.T) {
	node := slowNode{router: route.New(route.Config{Runtime: sched.Real})}
	node.router.Directory().SetCluster(1)
	f := &front{frontConfig: frontConfig{node: node}, guard: auth.NewGuard(nil, nil)}
	for cluster, welcome := range map[uint64]bool{1: true, 2: false} {
		if _, err := f.admitNative(new(net.TCPAddr), nil, &pb.Greeting{Role: pb.Greeting_NEIGHBOUR, Cluster: cluster}); (err == nil) != welcome {
			t.Errorf("from cluster %d: got %v", cluster, err)
		}
	}
}

func TestFirstReleaseIsToldToUpgrade(t *testing.T) {
	conn := must(grpc.NewClient(startFront(t, nil).address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	err := conn.Invoke(t.Context(), "/ebb.v1.Ebb/Call", new(emptypb.Empty), new(emptypb.Empty))
	if status.Code(err) != codes.Unauthenticated || !strings.Contains(err.Error(), "the caller has release 0.1.0") {
		t.Errorf("its call ended with %v", err)
	}
}
