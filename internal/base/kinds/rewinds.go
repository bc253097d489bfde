package kinds

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Rewinds and their previews.
func init() {
	define[pb.Request_StartRewind](Kind{
		Sender: Users, Service: Member, Effect: effectOfStart,
		Check: func(req *pb.Request) error { return keys.CheckRewind(req.GetStartRewind()) },
	})
	define[pb.Request_GetRewind](Kind{
		Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed, Duration: durationOfGetRewind,
	})
	define[pb.Request_CancelRewind](Kind{Sender: Users, Service: Member, Effect: change, Check: checkedWhenServed})
	define[pb.Request_ListRewinds](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_PreviewRewind](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckPreview(req.GetPreviewRewind()) },
	})
	define[pb.Request_GetLeftKeys](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckGetLeftKeys(req.GetGetLeftKeys()) },
	})
	define[pb.Request_CountSlice](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkCountSlice, Duration: always(Long)})
	define[pb.Request_UseCache](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkUseCache, Duration: always(Long)})
	define[pb.Request_Stage](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect, Check: checkStage,
		Spans: func(req *pb.Request) []*pb.Span { return req.GetStage().GetSpans() },
		Narrow: func(req, part *pb.Request, spans []*pb.Span) { // only a fix's drop is sent to many ranges
			part.Op = &pb.Request_Stage{Stage: &pb.Stage{Job: req.GetStage().GetJob(), Spans: spans, Fix: &pb.FixPiece{Plan: req.GetStage().GetFix().GetPlan(), Drop: true}}}
		},
	})
	define[pb.Request_Mend](Kind{
		Sender: NodesOnly, Service: Range, Effect: noEffect, Check: checkMend,
		Spans: func(req *pb.Request) []*pb.Span { return []*pb.Span{req.GetMend().GetSpan()} },
	})
}

// effectOfStart allows for a request without a ticket, which only asks for one.
func effectOfStart(req *pb.Request) Effect {
	if req.GetStartRewind().GetTicket() == 0 {
		return NoEffect
	}
	return Change
}

func durationOfGetRewind(req *pb.Request) Duration {
	if req.GetGetRewind().GetWait() {
		return Long
	}
	return Brief
}

func checkCountSlice(req *pb.Request) error {
	c := req.GetCountSlice()
	isMalformed := func(s *pb.CountSlice_Source) bool { return !isSet(s.GetSpans()...) }
	return require(req, c.GetAfter() < c.GetUpTo() && c.UpTo <= c.At && len(c.Wanted) == len(c.WantedTimes) && !slices.ContainsFunc(c.Sources, isMalformed))
}

func checkUseCache(req *pb.Request) error {
	c := req.GetUseCache()
	return require(req, c != nil && (c.Put == nil || c.Put.Span != nil && isSet(c.Put.Span)) && (c.Slice == 0 || len(c.Wanted) == len(c.WantedTimes)))
}

func checkStage(req *pb.Request) error {
	return require(req, !isMalformedStage(req.GetStage()) && (!req.Wide || req.GetStage().GetFix().GetDrop()))
}

func isMalformedStage(s *pb.Stage) bool {
	return !isSet(s.GetSpans()...) || (s.Exceptions == nil) == (s.Fix == nil)
}

func checkMend(req *pb.Request) error {
	m := req.GetMend()
	return require(req, !req.Meta && m.GetSpan() != nil && isSet(m.Span) && !slices.ContainsFunc(m.Records, isMalformed))
}

// isMalformed reports whether the record of a span delete cannot be stored by itself.
func isMalformed(d *pb.SpanDelete) bool {
	return d.GetAt() <= 0 || slices.ContainsFunc(d.Parts, func(p *pb.SpanDelete_Part) bool { return !isSet(p.GetSpans()...) || p.Within != 0 })
}
