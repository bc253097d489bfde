package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Freezes.
func init() {
	define[pb.Request_AddFreeze](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckAddFreeze(req.GetAddFreeze()) },
	})
	define[pb.Request_ReleaseFreeze](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckFreezeName(req.GetReleaseFreeze().GetName()) },
	})
	define[pb.Request_ListFreezes](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Freeze](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return require(req, isSet(req.GetFreeze().GetSpans()...)) },
		Spans: func(req *pb.Request) []*pb.Span { return req.GetFreeze().GetSpans() },
		Narrow: func(req, part *pb.Request, spans []*pb.Span) {
			part.Op = &pb.Request_Freeze{Freeze: req.GetFreeze().Part(spans)}
		},
	})
}
