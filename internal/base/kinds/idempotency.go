package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

func init() {
	define[pb.Request_TakenBack](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return require(req, isSet(req.GetTakenBack().GetSpans()...)) },
		Spans: func(req *pb.Request) []*pb.Span { return req.GetTakenBack().GetSpans() },
	})
}
