package server

import (
	"crypto/tls"
	"net"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// admitNative judges the greeting of a connection in Ebb's own protocol. Its role fixes what it can carry.
func (f *front) admitNative(from net.Addr, state *tls.ConnectionState, greeting *pb.Greeting) (transport.Caller, error) {
	audience := nodes
	if greeting.Role == pb.Greeting_CLIENT {
		audience = users
	}
	if f.gateway != nil && audience == nodes {
		return transport.Caller{}, pb.Errorf(pb.Code_WRONG_NODE, "%s is a gateway, and not a node", f.address)
	} else if f.gateway != nil && !f.ready() {
		return transport.Caller{}, errNotReady
	}
	session, login := f.guard.Login(state, greeting.Token)
	session = session.From(sourceOf(from.String(), "native"))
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
		f.guard.NoteRefusal(session, "connecting as a node", refusal)
		return transport.Caller{}, refusal
	}
	handle := session.Restrict(f.node.Handle)
	if audience == users && !pb.GateFix.OpenAt(greeting.Versions.GetNewest()) {
		handle = withoutFixes(handle)
	}
	if f.gateway != nil {
		return transport.Caller{Handle: handle, Refused: f.spend}, nil
	}
	switch greeting.Role {
	case pb.Greeting_NEIGHBOUR:
		// The dialler would keep a connection that takes its packets, and never look a stale name up again.
		if greeting.ToNode != 0 && greeting.ToAddress != f.address && greeting.ToNode != f.node.Router().Self() {
			return transport.Caller{}, pb.Errorf(pb.Code_WRONG_NODE, "%s leads to %s, which is not node %d", greeting.ToAddress, f.address, greeting.ToNode)
		}
		return f.asNeighbour(), nil
	case pb.Greeting_CLIENT:
		if session.IsNode() { // for anyone else, Restrict has seen to it
			handle = auth.FromClient(handle)
		}
		handle = session.Stamp(handle)
	}
	return transport.Caller{Handle: handle, Refused: f.spend}, nil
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
