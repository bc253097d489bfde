package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Reads, and the steps by which a read of several ranges finds its timestamp.
func init() {
	define[pb.Request_Get](Kind{
		Sender: Users, Service: Range, Effect: noEffect, Check: checkGet,
		Key:    func(req *pb.Request) []byte { return req.GetGet().Keys[0] },
		Spans:  spansOfGet,
		Extent: func(req *pb.Request) (Extent, error) { return ExtentOfGet(req.GetGet()) },
	})
	define[pb.Request_Page](Kind{
		Sender: Users, Service: Range, Effect: noEffect, Check: checkPage,
		Spans:  func(req *pb.Request) []*pb.Span { return req.GetPage().GetSpans() },
		Narrow: narrowPage,
	})
	define[pb.Request_Instant](Kind{
		Sender: Users, Service: Member, Effect: noEffect, Duration: always(AsksEveryNode),
		Check: func(req *pb.Request) error { return keys.CheckSpans(req.GetInstant().GetSpans()) },
	})
	define[pb.Request_CancelInstant](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Probe](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error { return require(req, isSet(req.GetProbe().GetSpans()...)) },
		Spans: func(req *pb.Request) []*pb.Span { return req.GetProbe().GetSpans() },
		Narrow: func(req, part *pb.Request, spans []*pb.Span) {
			p := req.GetProbe()
			part.Op = &pb.Request_Probe{Probe: &pb.Probe{
				Spans: spans, Arm: p.GetArm(), Requested: p.GetRequested(), WrittenAfter: p.GetWrittenAfter(), Through: p.GetThrough(), Limit: p.GetLimit(),
			}}
		},
	})
	define[pb.Request_Hold](stepOnSpans((*pb.Request).GetHold))
	define[pb.Request_Release](stepOnSpans((*pb.Request).GetRelease))
}

// Requests to the meta range come from nodes, and are not held to users' limits.
func checkGet(req *pb.Request) error {
	if req.Meta {
		return require(req, len(req.GetGet().GetKeys()) > 0)
	}
	return keys.CheckGet(req.GetGet())
}

func spansOfGet(req *pb.Request) []*pb.Span {
	spans := make([]*pb.Span, len(req.GetGet().Keys))
	for i, key := range req.GetGet().Keys {
		spans[i] = keys.Point(key)
	}
	return spans
}

// ExtentOfGet is ExtentOf for a get that is not yet in a request.
func ExtentOfGet(get *pb.Get) (Extent, error) {
	if ks := get.GetKeys(); len(ks) > 0 {
		return Extent{First: ks[0], Last: ks[len(ks)-1]}, nil
	}
	return extentOfSet(nil)
}

func checkPage(req *pb.Request) error {
	page := req.GetPage()
	if req.Meta {
		return require(req, isSet(page.GetSpans()...) && page.Query != nil)
	}
	return keys.CheckPage(page)
}

// narrowPage divides only a read as of a timestamp, since each range would pick its own for a current one.
// narrowPage needs one timestamp for all ranges, unless the page only asks whether any of them has something.
func narrowPage(req, part *pb.Request, spans []*pb.Span) {
	if page := req.GetPage(); page.GetAt() > 0 || page.GetLimit() == 1 && (page.GetChosen() != nil || page.GetVacant() != nil) {
		part.Op = &pb.Request_Page{Page: &pb.Page{Spans: spans, At: page.At, Limit: page.Limit, Query: page.Query}}
	}
}
