package route

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// An operation on very many ranges costs one request for each node. The directory divides the spans among the
// leaders. Each runs the operation in its ranges, and names only those that refuse it or have something to say.
//
// The directory is a hint, but the result is exact. A key is in one share, and a node accounts for every key of
// its share. Whatever it could not serve, because a range has split or its leader has moved or died, goes
// range by range through Do, which also corrects the directory. Very many look for their leaders together: see wide_search.go.

const (
	// A share takes no more ranges once it has this many spans or bytes of keys.
	shareSpans = 8192
	shareBytes = 1 << 20
	// allShares is how many shares are asked at once by default, and allRanges how many of one share's ranges.
	allShares = 1024
	allRanges = 1024
	// leastApart is the same for a question with a Width. Ranges whose leaders have moved must not cost a round trip each.
	leastApart = 16
	// ManyRanges are too many to ask one by one of a node that is only slow. That would slow it until it lost its leases.
	ManyRanges = 256
)

// Division is a set of spans, divided among the nodes that lead its ranges. It may serve for many questions,
// though they slow down as the ranges move.
type Division struct {
	Spans []*pb.Span
	// Ranges is how many the directory places them in.
	Ranges int
	shares []*share
}

// share is some ranges' whole parts of a set of spans. node leads them all, or is 0.
type share struct {
	node          uint32
	spans         []*pb.Span
	ranges, bytes int
	// search is how it came to this node, if another has failed to serve its ranges.
	search wideSearch
}

// Divide looks up the ranges of a set of spans.
func (r *Router) Divide(ctx context.Context, spans []*pb.Span) (*Division, error) {
	return r.divideAmong(ctx, spans, func(seg segment) uint32 { return seg.Leader() })
}

// divideAmong gives each range to the node that choose returns.
func (r *Router) divideAmong(ctx context.Context, spans []*pb.Span, choose func(segment) uint32) (*Division, error) {
	if !keys.IsSet(spans) {
		return nil, errNoSet
	}
	d, c, filling := &Division{Spans: spans}, cutter{r: r, rest: spans}, map[uint32]*share{}
	add := func(seg segment) {
		leader := choose(seg)
		s := filling[leader]
		if s == nil || len(s.spans) >= shareSpans || s.bytes >= shareBytes {
			s = &share{node: leader}
			filling[leader], d.shares = s, append(d.shares, s)
		}
		had := len(s.spans)
		s.spans = c.cut(seg, s.spans)
		for _, span := range s.spans[had:] {
			s.bytes += len(span.Start) + len(span.End)
		}
		s.ranges++
		d.Ranges++
	}
	for !c.done() {
		seg, err := c.locate(ctx)
		if err != nil {
			return nil, err
		}
		// The segments that follow need no search, for as long as each holds the next key.
		if add(seg); c.done() {
			break
		}
		for e := range r.dir.ranges.From(c.key()) {
			if c.done() || !e.Known() || !keys.Below(c.key(), e.End()) || e.Outdated() {
				break
			}
			add(segment{e, r.dir.ranges})
		}
	}
	return d, nil
}

// Question is an operation for every range of a Division.
type Question struct {
	// Request returns the request for some of the spans, which hold the whole part of each range that they meet.
	// It must be idempotent: a Page as of a timestamp, a Probe, a fence's Prepare, a Stage, a Resolve or a Freeze.
	Request func(spans []*pb.Span) *pb.Request
	// Take is given the answers, from many tasks at once. Its error ends the question.
	Take func(Answer) error
	// Width, if set, bounds the nodes that are asked at once, and so the memory that their answers take.
	Width int
}

// Answer is what one range has said, or what several have that had nothing to say but a timestamp.
type Answer struct {
	// Spans are the range's part, and Range is a hint. Neither is set for several ranges, unless they have run out of time together.
	Spans []*pb.Span
	Range *pb.Range
	// Response is nil if Err is set. For several ranges it has only At, the highest, and the sum of any pages of totals.
	Response *pb.Response
	// Err is a refusal, or says that the range did not answer before the context ended.
	Err error
	// Ranges is how many have answered, and Stamped how many of them with a Response.At.
	Ranges, Stamped int
}

// Ask puts a question to every range of a division. If it returns nil, each key has been in exactly one answer.
// A range that does not answer holds up no other node, and its own node's others for one try.
func (r *Router) Ask(ctx context.Context, d *Division, q Question) error {
	shares, a := allShares, asking{r, q, allRanges}
	if q.Width > 0 {
		shares, a.width = q.Width, max(leastApart, q.Width/min(q.Width, max(1, len(d.shares))))
	}
	return a.all(FanOut(ctx, len(d.shares)), d, shares)
}

// all asks the shares of a division, up to width at once.
func (a asking) all(ctx context.Context, d *Division, width int) error {
	return sched.FirstError(ctx, a.r.rt, len(d.shares), width, func(ctx context.Context, i int) error { return a.share(ctx, d.shares[i]) })
}

// asking is one call of Ask. width is how many of a share's ranges may be asked apart at once.
type asking struct {
	r *Router
	Question
	width int
}

func (a asking) share(ctx context.Context, s *share) error {
	if s.node == 0 && s.ranges < ManyRanges || s.ranges == 1 {
		return a.apart(ctx, s.spans)
	}
	rest, missed := s.spans, []*pb.Span(nil)
	left, timeout := s.ranges, tryTimeout // left counts the ranges that are in either, as far as the directory knows
	search := s.search.at(s.node, a.r.rt.Mono())
	for len(rest) > 0 && s.node != 0 {
		req, began := a.Request(rest), a.r.rt.Mono()
		req.Wide, req.TimeoutMs = true, uint32(timeout.Milliseconds())
		resp, _ := a.node(ctx, s, rest, req) // if there is a reason, the ranges will give it
		result := resp.GetWide()
		if result == nil && left >= ManyRanges && timeout == tryTimeout && a.r.rt.Mono()-began >= timeout && req.GetPage() == nil {
			timeout *= 4 // a node that has gone is noticed sooner
			continue
		}
		if result == nil || len(result.Resume) > 0 && bytes.Compare(result.Resume, rest[0].Start) <= 0 {
			break
		}
		search.note(result)
		refused, err := a.take(rest, resp.At, result)
		if err != nil {
			return err
		}
		left -= int(result.Quiet) + len(result.Parts) - min(len(refused), len(result.Parts))
		if missed = append(missed, refused...); len(result.Resume) == 0 {
			rest = nil
		}
		rest = keys.Clip(rest, &pb.Span{Start: result.Resume})
	}
	spans := keys.Normalize(append(missed, rest...))
	many := ManyRanges
	if s.search.hops > 0 { // the share is one of many pieces, which would add up to as many calls
		many, a.width = leastApart, leastApart
		a.r.noteLeader(keys.Subtract(s.spans, spans), s.node)
	}
	if len(spans) > 0 && left-search.misplaced >= many && a.Request(spans).GetPage() == nil {
		if d := a.r.searchOn(ctx, search, spans); d != nil {
			return a.all(ctx, d, allShares)
		}
	}
	if len(spans) > 0 && left >= many && a.r.outOfTime(ctx) {
		sched.Sleep(ctx, a.r.rt, lastTry)
		late := pb.Errorf(pb.Code_UNAVAILABLE, "%s", unanswered(ctx, fmt.Sprintf("%d ranges of node %d", left, s.node)))
		return a.Take(Answer{Spans: spans, Range: a.r.dir.find(spans[0].Start).Range(), Err: late, Ranges: left})
	}
	return a.apart(ctx, spans)
}

// take passes on a node's answers, and returns the spans that must be asked for again.
func (a asking) take(asked []*pb.Span, at int64, result *pb.WideResult) (missed []*pb.Span, err error) {
	var routes []*pb.Route
	defer func() { a.r.dir.Learn(routes...) }()
	for _, part := range result.Parts {
		spans, refusal := keys.Clip(asked, part.Bounds), part.Response.GetError()
		switch routes = append(routes, refusal.GetRoutes()...); {
		case len(spans) == 0 || part.Response == nil:
			return nil, pb.Errorf(pb.Code_INTERNAL, "a node answered for keys that it was not asked about")
		case refusal == nil:
			err = a.takeOne(spans, nil, part.Response, nil)
		case mayPass(refusal):
			missed = append(missed, spans...)
		default:
			err = a.takeOne(spans, a.r.dir.find(spans[0].Start).Range(), nil, refusal)
		}
		if err != nil {
			return nil, err
		}
	}
	if result.Quiet > 0 {
		several := &pb.Response{At: at}
		if result.Sum != nil {
			several.Result = &pb.Response_Page{Page: result.Sum}
		}
		err = a.Take(Answer{Response: several, Ranges: int(result.Quiet), Stamped: int(result.Stamped)})
	}
	return missed, err
}

// mayPass reports whether Do would try again after a range's refusal.
func mayPass(refusal *pb.Error) bool {
	return slices.Contains([]pb.Code{pb.Code_NOT_LEADER, pb.Code_WRONG_RANGE, pb.Code_UNAVAILABLE, pb.Code_INTERRUPTED, pb.Code_OVERLOADED}, refusal.Code)
}

func (a asking) takeOne(spans []*pb.Span, rg *pb.Range, resp *pb.Response, err error) error {
	return a.Take(Answer{Spans: spans, Range: rg, Response: resp, Err: err, Ranges: 1, Stamped: int(min(resp.GetAt(), 1))})
}

// apart asks each range of some spans by itself.
func (a asking) apart(ctx context.Context, spans []*pb.Span) error {
	// Each divides a part again if it is given WRONG_RANGE, so it must never see an error of Take's.
	var refused atomic.Pointer[error]
	err := a.r.Each(ctx, spans, a.width, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
		resp, err := a.r.Do(ctx, a.Request(part))
		if pb.Is(err, pb.Code_WRONG_RANGE) {
			return err
		}
		if err := a.takeOne(part, rg, resp, err); err != nil {
			refused.CompareAndSwap(nil, &err)
			return errAbandoned
		}
		return nil
	})
	if refusal := refused.Load(); refusal != nil {
		return *refusal
	}
	return err
}

// Tally totals the answers to a question. Its fields may be read once Ask has returned.
type Tally struct {
	mu sync.Mutex
	// At is the highest timestamp.
	At              int64
	Ranges, Stamped int
	// Err is the first refusal.
	Err error
}

// Take is a Question's Take that goes on after a refusal.
func (t *Tally) Take(a Answer) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.At, t.Ranges, t.Stamped = max(t.At, a.Response.GetAt()), t.Ranges+a.Ranges, t.Stamped+a.Stamped
	if t.Err == nil {
		t.Err = a.Err
	}
	return nil
}

// TakeAll is one that stops at the first.
func (t *Tally) TakeAll(a Answer) error {
	_ = t.Take(a) // it has no error
	return a.Err
}
