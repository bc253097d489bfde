package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A current read holds writers off, and takes turns with the node's other reads. So it ends as soon as its caller has gone.

func init() {
	serveInline[pb.Request_CancelInstant](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		c := req.GetCancelInstant()
		if cancel, found := m.node.abandonable.Load(readName{c.GetClient(), c.GetSequence(), req.User}); found {
			(*cancel.(*context.CancelFunc))()
		}
		reply(&pb.Response{})
	})
}

type readName struct {
	client, sequence uint64
	user             string
}

// untilAbandoned returns the context in which to serve a request.
func (n *Node) untilAbandoned(ctx context.Context, req *pb.Request) (_ context.Context, forget func()) {
	name := readName{req.Call.GetClient(), req.Call.GetSequence(), req.User}
	if req.GetInstant() == nil || req.Call == nil {
		return ctx, func() {}
	}
	ctx, cancel := n.cfg.Runtime.WithCancel(ctx)
	n.abandonable.Store(name, &cancel)
	return ctx, func() {
		n.abandonable.CompareAndDelete(name, &cancel)
		cancel()
	}
}
