package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// localBytes bounds the requests that localNetwork serves. Memory for those is never awaited.
const localBytes = 256 << 10

// localNetwork carries the requests of the HTTP API's users. Gets, lists and small transactions for this node skip its connection to itself,
// and pass the same checks. It keeps and modifies the requests.
type localNetwork struct {
	*transport.Pool
	address string
	memory  *transport.Memory
	handle  auth.Handler
}

func (f *front) newLocalNetwork() *localNetwork {
	return &localNetwork{f.onBehalf, f.address, f.requests, auth.FromClient(f.guard.Self().Restrict(f.node.Handle))}
}

var errNoAnswer = pb.Errorf(pb.Code_INTERRUPTED, "no answer in time")

func (n *localNetwork) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if address != n.address || req.Relay || !isCommon(req) || !n.serve(req, done) {
		n.Pool.Send(address, req, done)
	}
}

// isCommon is true of requests whose answers the API counts against its memory as they arrive, as a session would.
func isCommon(req *pb.Request) bool {
	page := req.GetPage()
	return req.GetTxn() != nil || len(req.GetGet().GetKeys()) == 1 || page.GetRows() != nil && page.Limit > 0
}

// serve reports whether there was room for the request.
func (n *localNetwork) serve(req *pb.Request, done func(*pb.Response)) bool {
	size := req.SizeVT()
	if size > localBytes {
		return false
	}
	grant, refusal := n.memory.Admit(context.Background(), size)
	if refusal != nil {
		return false
	}
	var ended atomic.Bool
	// A node whose disk has stalled does not answer, and the call must move on to the next leader.
	timeout := time.AfterFunc(time.Duration(req.TimeoutMs)*time.Millisecond, func() {
		if !ended.Swap(true) {
			done(pb.Failure(errNoAnswer))
		}
	})
	n.handle(req, func(resp *pb.Response) {
		n.memory.Release(grant)
		if timeout.Stop(); !ended.Swap(true) {
			done(resp)
		}
	})
	return true
}
