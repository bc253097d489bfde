package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	define[pb.Request_TakenBack](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return require(req, isSet(req.GetTakenBack().GetSpans()...)) },
		Spans: func(req *pb.Request) []*pb.Span { return req.GetTakenBack().GetSpans() },
	})
	define[pb.Request_CheckNoTrace](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error {
			c := req.GetCheckNoTrace()
			return require(req, isSet(c.GetSpans()...) && len(c.GetTrace()) == keys.HashBytes)
		},
		Spans: func(req *pb.Request) []*pb.Span { return req.GetCheckNoTrace().GetSpans() },
	})
}
