package route

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// exploreWait is how long a wide request waits for the ranges that have replaced one that split.
	// Without them it finds the boundaries from refusals, which is right but takes a round trip each.
	exploreWait = 100 * time.Millisecond
	// fewSpans is the most single keys that are not worth that wait.
	fewSpans = 8
)

var errNoSet = pb.Errorf(pb.Code_INVALID, "spans must be sorted and disjoint, and none may be empty")

// part is the share of a set of spans that the directory places in one range.
type part struct {
	rg    *pb.Range
	spans []*pb.Span
}

// cutter divides a set of spans into parts, in key order, looking up routes only as it needs them.
// The parts tile the set by construction: each starts at the key where the one before ended.
type cutter struct {
	r *Router
	// What is left is the keys of rest from the key from onward.
	rest []*pb.Span
	from []byte
}

func (c *cutter) done() bool { return len(c.rest) == 0 }

// key returns the first key that is left.
func (c *cutter) key() []byte {
	if key := c.rest[0].Start; bytes.Compare(key, c.from) > 0 {
		return key
	}
	return c.from
}

// cut takes what is left within a segment that holds the first key, and appends it to spans.
func (c *cutter) cut(seg segment, spans []*pb.Span) []*pb.Span {
	bounds := seg.Span()
	if bytes.Compare(bounds.Start, c.from) < 0 {
		bounds.Start = c.from
	}
	for c.from = bounds.End; !c.done() && keys.Below(c.rest[0].Start, c.from); c.rest = c.rest[1:] {
		if spans = append(spans, keys.Intersect(c.rest[0], bounds)); !keys.Encloses(&pb.Span{End: c.from}, c.rest[0]) {
			break
		}
	}
	return spans
}

// locate returns the segment of the first key that is left, having asked once for those that have replaced it.
func (c *cutter) locate(ctx context.Context) (segment, error) {
	for {
		seg, err := c.r.locate(ctx, c.key())
		if err != nil || !seg.Outdated() {
			return seg, err
		}
		bounds := &pb.Span{Start: c.key(), End: seg.End()}
		if spans := keys.Overlapping(c.rest, bounds); len(spans) <= fewSpans && keys.IsPoint(spans[0]) || seg.trouble().explored.Swap(true) {
			return seg, nil
		}
		w := &lookupRequest{span: bounds, wide: true, done: c.r.rt.NewSignal()}
		c.r.repairs.add(w)
		w.done.Wait(ctx, exploreWait)
	}
}

func (c *cutter) next(ctx context.Context) (part, error) {
	seg, err := c.locate(ctx)
	if err != nil {
		return part{}, err
	}
	return part{seg.Range(), c.cut(seg, nil)}, nil
}

// divide returns all the parts of a set.
func (r *Router) divide(ctx context.Context, set []*pb.Span) ([]part, error) {
	var parts []part
	for c := (cutter{r: r, rest: set}); !c.done(); {
		p, err := c.next(ctx)
		if err != nil {
			return nil, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// Each calls f for each range's part of a set of spans, on at most width tasks, starting them in key
// order. A part for which f returns WRONG_RANGE is divided again, so the parts for which f has
// returned nil tile the set if Each returns nil. After any other error it starts no more, waits for
// those that are running, and returns that error. rg is a hint, and may be the parent of the true range.
func (r *Router) Each(ctx context.Context, spans []*pb.Span, width int, f func(ctx context.Context, rg *pb.Range, part []*pb.Span) error) error {
	if !keys.IsSet(spans) {
		return errNoSet
	}
	parts, err := r.divide(ctx, spans)
	if err != nil {
		return err
	}
	o := &fanOut{r: r, ctx: FanOut(ctx, len(parts)), f: f, width: max(width, 1), workers: 1, others: sched.NewGroup(r.rt)}
	o.push(parts)
	o.work()
	o.others.Wait()
	return o.err
}

// fanOut is one call of Each.
type fanOut struct {
	r      *Router
	ctx    context.Context
	f      func(context.Context, *pb.Range, []*pb.Span) error
	width  int
	others *sched.Group

	mu      sync.Mutex
	stack   []part // the next to start is last
	workers int
	err     error
}

// push puts parts ahead of those that wait, and starts workers for all but the caller's next.
func (o *fanOut) push(parts []part) {
	slices.Reverse(parts)
	o.mu.Lock()
	o.stack = append(o.stack, parts...)
	more := max(min(o.width-o.workers, len(o.stack)-1), 0)
	o.workers += more
	o.mu.Unlock()
	for range more {
		o.others.Go(o.work)
	}
}

// pop records the last part's error and returns the next part, unless the worker should end.
func (o *fanOut) pop(err error) (part, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err == nil {
		o.err = err
	}
	if o.err != nil || len(o.stack) == 0 {
		o.workers--
		return part{}, false
	}
	p := o.stack[len(o.stack)-1]
	o.stack = o.stack[:len(o.stack)-1]
	return p, true
}

func (o *fanOut) work() {
	var err error
	for p, ok := o.pop(nil); ok; p, ok = o.pop(err) {
		if err = o.f(o.ctx, p.rg, p.spans); err != nil && pb.Is(err, pb.Code_WRONG_RANGE) {
			var parts []part
			parts, err = o.r.redivide(o.ctx, p, pb.AsError(err))
			o.push(parts)
		}
	}
}

// redivide divides a part that a range has refused. If the directory has nothing new to offer, it
// pauses, so that the caller's loop cannot spin.
func (r *Router) redivide(ctx context.Context, p part, refusal *pb.Error) ([]part, error) {
	r.dir.Learn(refusal.Routes...)
	parts, err := r.divide(ctx, p.spans)
	if len(parts) == 1 && parts[0].rg.Generation == p.rg.Generation && !sched.Sleep(ctx, r.rt, sched.Jitter(r.rt, probePause)) {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "%s (%s)", unanswered(ctx, describe(p.rg)), refusal.Message)
	}
	return parts, err
}
