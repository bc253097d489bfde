package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

const clusterID = 7

// oneNode answers a gateway's own requests at once, and keeps its callers' for the test.
type oneNode struct {
	process *world.Process
	version uint32
	held    []func(*pb.Response)
	dialled map[string]bool
}

func (n *oneNode) Send(address string, req *pb.Request, done func(*pb.Response)) {
	now := 1e15 + n.process.Mono().Microseconds()
	resp := &pb.Response{Clock: now, Date: now, ClusterVersion: n.version}
	switch n.dialled[address] = true; {
	case req.GetLookup() != nil:
		resp.Result = &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: clusterID, Nodes: []*pb.Node{{Id: 1, Address: "n1"}}}}
	case req.GetGetPolicy() != nil:
		resp.Result = &pb.Response_Policy{Policy: &pb.Policy{Began: 1}}
	case req.GetHello() == nil:
		n.held = append(n.held, done)
		return
	}
	done(resp)
}

func withGateway(t *testing.T, version uint32, test func(g *Gateway, n *oneNode)) {
	w := world.New(1)
	n := &oneNode{process: w.NewProcess(&world.Clock{}), version: version, dialled: map[string]bool{}}
	if err := w.Run(n.process, 1e6, func() {
		g := Start(Config{Runtime: n.process, Network: n, Endpoints: []string{"n1"}, Room: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		n.process.Sleep(time.Second)
		test(g, n)
		g.Close()
	}); err != nil {
		t.Fatal(err)
	}
}

// refusal returns the error with which a request is answered at once, or nil if it is passed on.
func refusal(g *Gateway, req *pb.Request) (e *pb.Error) {
	g.Handle(req, func(resp *pb.Response) { e = resp.Error })
	return e
}

func get(token string) *pb.Request {
	return &pb.Request{Node: 1, Token: token, Op: &pb.Request_Get{Get: new(pb.Get)}}
}

func TestOneUserCannotTakeAnothersRoom(t *testing.T) {
	withGateway(t, uint32(pb.GateGateway), func(g *Gateway, n *oneNode) {
		fill := func(token string) (passed int) {
			for ; refusal(g, get(token)) == nil && passed < 10_000; passed++ {
			}
			return passed
		}
		flood, second := fill("flood"), fill("second")
		if flood > 520 || second < flood/2-1 || refusal(g, get("third")) != nil {
			t.Errorf("in room for 1,000 requests, a flood took %d and the next user %d, or a third got none", flood, second)
		}
		for _, done := range n.held {
			done(new(pb.Response))
		}
		if again := fill("flood"); again != flood {
			t.Errorf("once all were answered, the flood could send %d, and not %d", again, flood)
		}
	})
}

func TestCopyOfATryThatWasNotDeliveredIsNotPassedOn(t *testing.T) {
	withGateway(t, uint32(pb.GateGateway), func(g *Gateway, n *oneNode) {
		try := func(serial uint64, age time.Duration) *pb.Request {
			return &pb.Request{Node: 1, Serial: serial, Op: &pb.Request_Txn{Txn: &pb.Txn{Client: 1, Sent: g.router.Date() - age.Microseconds()}}}
		}
		undelivered := func(req *pb.Request) (code pb.Code) {
			g.Handle(req, func(resp *pb.Response) { code = resp.Error.GetCode() })
			n.held[len(n.held)-1](pb.Failure(pb.Errorf(pb.Code_UNREACHABLE, "no connection")))
			return code
		}
		if code := undelivered(try(1, 0)); code != pb.Code_UNREACHABLE || refusal(g, try(1, 0)) == nil {
			t.Errorf("the try ended as %v, or its copy was passed on", code)
		}
		if code := undelivered(try(2, time.Minute)); code != pb.Code_INTERRUPTED {
			t.Errorf("a try that is too old to be remembered ended as %v", code)
		}
	})
}

func TestCallerCannotHaveItDialAStranger(t *testing.T) {
	withGateway(t, uint32(pb.GateGateway), func(g *Gateway, n *oneNode) {
		req := get("")
		if req.Relay, req.Via = true, "stranger"; refusal(g, req) == nil || n.dialled["stranger"] {
			t.Error("it was passed on")
		}
	})
}

func TestItServesNothingBeforeTheUpgradeEnds(t *testing.T) {
	withGateway(t, uint32(pb.GateGateway)-1, func(g *Gateway, n *oneNode) {
		before := refusal(g, get("a"))
		n.version++
		n.process.Sleep(time.Second)
		if after := refusal(g, get("a")); before.GetCode() != pb.Code_UNREACHABLE || after != nil {
			t.Errorf("got %v, and after the upgrade %v", before, after)
		}
	})
}
