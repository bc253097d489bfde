package route

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// When a node dies, all the ranges of its share lose their leader at once. A call for each would be thousands of tasks that try
// again and again, on a node that has thousands of elections to hold. So ManyRanges or more go round their replicas as
// wide requests. Each node serves those that it now leads, and its refusals name the leaders of others.

const (
	// hopPause follows a node that has served no range. A slow node is left for as long as it took, up to maxPause.
	hopPause = 50 * time.Millisecond
	// forgiveEvery is the number of hops after which the nodes that were silent are tried again, since one may still lead.
	forgiveEvery = 8
)

// wideSearch is some ranges' progress from node to node.
type wideSearch struct {
	hops int
	// silent are the earlier nodes that gave no answer.
	silent []uint32

	// The rest is about the present node, which was first asked at began. It has no replica for misplaced of the ranges.
	node             uint32
	began            time.Duration
	answered, served bool
	misplaced        int
}

func (s wideSearch) at(node uint32, now time.Duration) wideSearch {
	return wideSearch{hops: s.hops, silent: s.silent, node: node, began: now}
}

func (s *wideSearch) note(result *pb.WideResult) {
	s.answered, s.served = true, s.served || result.Quiet > 0
	for _, part := range result.Parts {
		refusal := part.Response.GetError()
		if s.served = s.served || refusal == nil; refusal.GetCode() == pb.Code_WRONG_RANGE {
			s.misplaced++
		}
	}
}

// next returns a range's leader if that is news, or else the member after the present node, since they stand in that order. It is 0 if all are silent.
func (s *wideSearch) next(seg segment) uint32 {
	if leader := seg.Leader(); leader != 0 && leader != s.node && !slices.Contains(s.silent, leader) {
		return leader
	}
	members, from := seg.members(), 0
	for i, m := range members {
		if m.Node == s.node {
			from = i + 1
		}
	}
	for i := range members {
		if node := members[(from+i)%len(members)].Node; !slices.Contains(s.silent, node) {
			return node
		}
	}
	return 0
}

// searchOn pauses, and divides the spans that a node has not served among the nodes to try next.
// It returns nil if time is up, or if only a search for each range can help.
func (r *Router) searchOn(ctx context.Context, s wideSearch, spans []*pb.Span) *Division {
	if s.node == 0 && s.hops > 0 {
		return nil
	}
	if s.hops++; s.hops%forgiveEvery == 0 {
		s.silent = nil
	}
	if pause := min(r.rt.Mono()-s.began, maxPause); !s.answered {
		s.silent = append(slices.Clone(s.silent), s.node)
	} else if s.served {
		sched.Sleep(ctx, r.rt, pause/2)
	} else {
		sched.Sleep(ctx, r.rt, max(pause, hopPause))
	}
	if r.outOfTime(ctx) {
		return nil
	}
	d, err := r.divideAmong(ctx, spans, s.next)
	if err != nil {
		return nil
	}
	for _, share := range d.shares {
		share.search = s
	}
	return d
}

func (r *Router) outOfTime(ctx context.Context) bool {
	return ctx.Err() != nil || r.rt.Remaining(ctx) < lastTry
}

// noteLeader tells the directory that a node has served some spans.
func (r *Router) noteLeader(spans []*pb.Span, node uint32) {
	for _, span := range spans {
		for e := range r.dir.ranges.From(span.Start) {
			if seg := (segment{e, r.dir.ranges}); e.Known() && seg.Has(node) {
				seg.ledBy(node)
			}
			if keys.Encloses(&pb.Span{End: e.End()}, span) {
				break
			}
		}
	}
}
