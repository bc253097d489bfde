package etcdapi

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// These tests cover what a real cluster cannot be made to do on cue. The rest are in test/etcd.

// script is a cluster of one range, which answers as it is told to.
type script func(*pb.Request) *pb.Response

func (s script) Send(_ string, req *pb.Request, done func(*pb.Response)) { done(s(req)) }

// routerOver returns a router that knows one node, with one range.
func routerOver(network route.Network) *route.Router {
	// The routers of sched.Real itself share channels, and one that is made in a synctest bubble must not leave it.
	router := route.New(route.Config{Runtime: struct{ sched.Runtime }{sched.Real}, Network: network})
	router.Directory().SetCluster(1)
	router.Directory().SetNodes([]*pb.Node{{Id: 1, Address: "node"}})
	router.Directory().Learn(&pb.Route{Range: &pb.Range{Id: 2, Span: keys.All(), Generation: 1, Members: []*pb.Member{{Node: 1}}}, Leader: 1})
	return router
}

func (s script) call(t *testing.T, timeout time.Duration) *call {
	router := routerOver(s)
	session, _ := auth.NewGuard(nil, nil).Login(nil, "")
	user, _ := session.User()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	c := &call{
		Service: &Service{node: runningNode{}, port: openPort{}, guard: auth.NewGuard(nil, nil)}, ctx: auth.WithSession(ctx, session), router: router, user: user, expires: math.MaxInt64,
		loan: &loan{memory: transport.NewMemory(256 << 20), conn: new(acceptedConn)},
	}
	c.loan.conn.heard.Store(math.MaxInt64)
	c.hello.Store(new(pb.HelloResult))
	return c
}

type runningNode struct{ Node }

func (runningNode) Policy() *pb.Policy { return &pb.Policy{Began: 1} }

func (runningNode) HearKeepers(context.Context) {}

type openPort struct{}

func (openPort) DateOf(context.Context) (int64, error) { return 0, nil }
func (openPort) LoggedIn(context.Context) error        { return nil }

func failure(code pb.Code) *pb.Response {
	// The npm client logs in and sends the call again if it finds these words anywhere in a message.
	return pb.Failure(pb.Errorf(code, "%v", rpctypes.ErrInvalidAuthToken))
}

func wantDataLoss(t *testing.T, what string, err error) {
	t.Helper()
	if err == nil {
		t.Fatalf("%s: no error", what)
	}
	if err = Refusal(err); status.Code(err) != codes.DataLoss || strings.Contains(err.Error(), "etcdserver") {
		t.Errorf("%s: %v", what, err)
	}
}

func TestNoErrorHidesAWriteThatMayHaveHappened(t *testing.T) {
	const patience = 100 * time.Millisecond
	put := &etcd.PutRequest{Key: []byte("k"), PrevKv: true}
	for number, name := range pb.Code_name {
		code := pb.Code(number)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for what, first := range map[string]*pb.Response{
				"after an interrupted try": failure(pb.Code_INTERRUPTED),
				"after a bug":              failure(pb.Code_INTERNAL),
				"after a commit":           {Result: &pb.Response_Txn{Txn: &pb.TxnResult{Succeeded: true, At: 10, ReadAt: 9}}},
			} {
				var tried atomic.Bool
				c := script(func(req *pb.Request) *pb.Response {
					if req.GetTxn() != nil && !tried.Swap(true) {
						return first
					}
					return failure(code)
				}).call(t, patience)
				if _, err := c.put(put); tried.Load() {
					wantDataLoss(t, what, err)
				}
			}
		})
	}
}

func TestARevisionThatWasGivenOutIsNeverInTheFuture(t *testing.T) {
	const now = 1000
	for revision, wantFuture := range map[int64]bool{now: false, now + 1: true} {
		answers := []*pb.Response{failure(pb.Code_FUTURE), failure(pb.Code_FUTURE), {Result: &pb.Response_Get{Get: &pb.GetResult{At: revision, Versions: []*pb.Version{{}}}}}}
		c := script(func(req *pb.Request) *pb.Response {
			if req.GetGet() == nil {
				return &pb.Response{At: now}
			}
			answer := answers[0]
			answers = slices.Delete(answers, 0, 1)
			return answer
		}).call(t, time.Minute)
		if _, err := c.get(&etcd.RangeRequest{Key: []byte("k"), Revision: revision}); pb.Is(err, pb.Code_FUTURE) != wantFuture || !wantFuture && err != nil {
			t.Errorf("at %d: %v", revision, err)
		}
	}
}
