package server

import (
	"crypto/tls"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// admitNative judges the greeting of a connection in Ebb's own protocol. Its role fixes what it can carry.
func (f *front) admitNative(state *tls.ConnectionState, greeting *pb.Greeting) (transport.Caller, error) {
	audience := nodes
	if greeting.Role == pb.Greeting_CLIENT {
		audience = users
	}
	session, login := f.guard.Login(state, greeting.Token)
	refusal := audience.admit(session, login)
	if router := f.node.Router(); router != nil && greeting.Cluster != 0 && greeting.Cluster != router.Directory().Cluster() {
		switch {
		case refusal != nil: // clusters can share an authority, and this one's word on a login would be taken for the caller's own
			refusal = pb.Errorf(pb.Code_WRONG_NODE, "the node belongs to another cluster")
		case audience == nodes: // a client may ask who is here
			refusal = pb.Errorf(pb.Code_WRONG_NODE, "%s belongs to cluster %016x, not %016x", f.address, router.Directory().Cluster(), greeting.Cluster)
		}
	}
	if refusal != nil {
		return transport.Caller{}, refusal
	}
	handle := session.Restrict(f.node.Handle)
	switch greeting.Role {
	case pb.Greeting_NEIGHBOUR:
		return f.asNeighbour(), nil
	case pb.Greeting_PEER:
		handle = f.unlessOutgrown(greeting.Versions, handle)
	default:
		if session.IsNode() { // for anyone else, Restrict has seen to it
			handle = auth.FromClient(handle)
		}
	}
	return transport.Caller{Handle: handle, Refused: f.spend}, nil
}

// unlessOutgrown keeps users' data from a node whose build the cluster has passed. Such a node has left and hears
// of no removed user, yet the second release goes on serving etcd's clients. It may still learn why it is refused.
func (f *front) unlessOutgrown(theirs *pb.Versions, handle func(*pb.Request, func(*pb.Response))) func(*pb.Request, func(*pb.Response)) {
	return func(req *pb.Request, done func(*pb.Response)) {
		version := f.node.ClusterVersion()
		if version <= theirs.GetNewest() || req.Meta || req.GetGet() == nil && req.GetPage() == nil && req.GetTxn() == nil {
			handle(req, done)
			return
		}
		f.spend(req)
		done(&pb.Response{Id: req.Id, Error: pb.Errorf(pb.Code_INVALID, "the cluster is at version %d, and the node that asks runs at %s; stop that node", version, theirs.Format())})
	}
}

func (f *front) asNeighbour() transport.Caller {
	return transport.Caller{Deliver: f.node.Deliver, DeliverLarge: f.node.DeliverLarge}
}

// spend uses up the number of a try that never reaches the node.
func (f *front) spend(req *pb.Request) {
	if router := f.node.Router(); router != nil {
		_ = router.Admit(req) // it is refused either way
	}
}
