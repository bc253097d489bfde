package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

// Counters.
func init() {
	define[pb.Request_LogCounters](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error {
			return require(req, req.GetLogCounters().GetRules() != nil && isSet(req.GetLogCounters().Spans...))
		},
		Spans: func(req *pb.Request) []*pb.Span { return req.GetLogCounters().GetSpans() },
		Narrow: func(req, part *pb.Request, spans []*pb.Span) {
			part.Op = &pb.Request_LogCounters{LogCounters: &pb.LogCounters{Spans: spans, Rules: req.GetLogCounters().GetRules()}}
		},
	})
}
