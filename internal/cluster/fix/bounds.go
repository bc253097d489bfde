package fix

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The plan reads only the fix's own keys, so it should stage no others. The ranges do not rely on that. Each piece brings the
// spans of the job's record, and its range refuses a version outside them. A fix may have 100,000 spans, so a request has only its own part.

// stageWithin returns what the round's pieces have in common, with the spans that they may write.
func (p *pass) stageWithin(spans []*pb.Span) *pb.Stage {
	stage := bare(p.stage)
	if p.Policy().Allows(pb.GateFixBounds) {
		stage.Fix.Bounds = &pb.FixBounds{Spans: spans}
	}
	return stage
}

// narrowed returns an empty piece for some keys.
func narrowed(round *pb.Stage, hull *pb.Span) *pb.Stage {
	piece := bare(round)
	if bounds := round.Fix.Bounds; bounds != nil {
		piece.Fix.Bounds = &pb.FixBounds{Spans: keys.Overlapping(bounds.Spans, hull)}
	}
	piece.Spans = []*pb.Span{hull}
	return piece
}

func bare(round *pb.Stage) *pb.Stage {
	return &pb.Stage{Job: round.Job, Expires: round.Expires, Fix: &pb.FixPiece{Plan: round.Fix.Plan, Round: round.Fix.Round, Fenced: round.Fix.Fenced}}
}

// boundsOf returns those of the fix's spans that have a request's keys.
func (s Spec) boundsOf(work *pb.FixWork) []*pb.Span {
	if len(work.Components) == 0 {
		return keys.Overlapping(s.Spans, keys.Hull(work.Spans))
	}
	var found []*pb.Span
	for _, g := range work.Components {
		for w := range writesOf(g) {
			if w.kind != pb.Write_ADD && (len(found) == 0 || !keys.Contains(found[len(found)-1], w.key)) {
				found = append(found, keys.Overlapping(s.Spans, keys.Point(w.key))...)
			}
		}
	}
	return keys.Normalize(found)
}
