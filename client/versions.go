package client

import (
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// versioned leaves out of requests the hints that a node of cluster version 2 would refuse as unknown fields,
// until a response has shown that the cluster has no such node.
type versioned struct {
	route.Network
	current atomic.Bool
}

func (n *versioned) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if n.current.Load() {
		n.Network.Send(address, req, done)
		return
	}
	// A try has a request and a transaction of its own, but shares any other operation.
	if t := req.GetTxn(); t != nil {
		t.Age = 0
	} else if get := req.GetGet(); get.GetClaim().GetLifeMs() != 0 {
		get = get.CloneVT()
		get.Claim.LifeMs, req.Op = 0, &pb.Request_Get{Get: get}
	}
	n.Network.Send(address, req, func(resp *pb.Response) {
		if resp.ClusterVersion >= pb.Version3 {
			n.current.Store(true)
		}
		done(resp)
	})
}
