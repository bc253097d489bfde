package route

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// oneGateway has the address "gateway", and stands before a node at "node".
type oneGateway struct{ dead bool }

func (g *oneGateway) Send(address string, req *pb.Request, done func(*pb.Response)) {
	resp := &pb.Response{Gateway: address == "gateway", Clock: epoch}
	if lookup := req.GetLookup(); lookup != nil {
		resp.Result = &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: 1}}
		if lookup.WithNodes {
			resp.GetLookup().Nodes = []*pb.Node{{Id: 1, Address: "node"}}
		}
	}
	if req.GetGetRewind() != nil {
		resp.Error = &pb.Error{Code: pb.Code_NOT_FOUND}
	}
	if resp.Gateway && g.dead {
		resp = refuse(pb.Code_UNREACHABLE)
	}
	done(resp)
}

func TestClientThatHasNamedNoKeyOutlivesItsGateway(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		gateway := new(oneGateway)
		f.r = New(Config{Runtime: f.rt, Network: gateway, Seeds: []string{"gateway"}, Timeout: f.r.cfg.Timeout})
		for _, gateway.dead = range []bool{false, true} {
			_, err := f.r.Any(f.ctx, &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}})
			f.succeeds(err)
		}
	})
}

func TestClientThatHasOnlyBeenRefusedOutlivesItsGateway(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		gateway := new(oneGateway)
		f.r = New(Config{Runtime: f.rt, Network: gateway, Seeds: []string{"gateway"}, Timeout: f.r.cfg.Timeout})
		for _, gateway.dead = range []bool{false, true} {
			_, err := f.r.Any(f.ctx, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: 1}}})
			f.fails(err, pb.Code_NOT_FOUND)
		}
	})
}

func TestCancelledCallBlamesNoRange(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		ctx, cancel := f.rt.WithCancel(f.ctx)
		cancel()
		err := f.get(ctx, key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "the caller"), "%v", err)
	})
}
