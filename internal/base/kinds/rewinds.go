package kinds

import (
	"slices"
	"sort"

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
		Narrow: func(req, part *pb.Request, spans []*pb.Span) {
			part.Op = &pb.Request_Stage{Stage: NarrowedStage(req.GetStage(), spans)}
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
	s := req.GetStage()
	return require(req, !isMalformedStage(s) && (!req.Wide || s.Fix == nil || s.Fix.Drop))
}

// NarrowedStage returns what a fix's drop, or a rewind's pieces, have for some of their spans. If that is one piece, it is an ordinary Stage.
func NarrowedStage(s *pb.Stage, spans []*pb.Span) *pb.Stage {
	if s.Fix != nil {
		return &pb.Stage{Job: s.Job, Spans: spans, Fix: &pb.FixPiece{Plan: s.Fix.Plan, Drop: true}}
	}
	part, rest := &pb.Stage{Job: s.Job, Attempt: s.Attempt, Expires: s.Expires, Spans: spans, Exceptions: s.Exceptions}, s.Pieces
	for _, span := range spans {
		rest = rest[sort.Search(len(rest), func(i int) bool { return keys.Below(span.Start, rest[i].Spans[0].End) }):]
		for ; len(rest) > 0 && keys.Overlap(rest[0].Spans[0], span); rest = rest[1:] {
			part.Pieces = append(part.Pieces, rest[0])
		}
	}
	if len(part.Pieces) == 1 {
		part.Exceptions, part.Pieces = part.Pieces[0].Exceptions, nil
	}
	return part
}

func isMalformedStage(s *pb.Stage) bool {
	if len(s.GetPieces()) > 0 {
		isOdd := func(piece *pb.Stage) bool {
			return len(piece.GetSpans()) != 1 || !isSet(piece.Spans...) || piece.Exceptions == nil
		}
		return !isSet(s.Spans...) || s.Exceptions != nil || s.Fix != nil || slices.ContainsFunc(s.Pieces, isOdd)
	}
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
