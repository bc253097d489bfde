package rewind

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

const (
	// width is how many ranges are asked at once. Traffic waits for the slowest, so it should be all of them.
	width = 4096
	// A round gives its ranges basePatience plus patiencePerRange for each of them to answer. Every second
	// attempt that runs out of time adds as much again, up to maxStretch times, so a slow cluster gets there.
	basePatience     = time.Second
	patiencePerRange = 250 * time.Microsecond
	maxStretch       = 4
	// decisionTime is how much longer than its round a fence lasts before its range may abort the attempt.
	decisionTime = 500 * time.Millisecond
	// sweepTimeout bounds a whole sweep, finding the ranges included.
	sweepTimeout = 30 * time.Second
)

func (c *coordinator) patience() time.Duration {
	return (basePatience + time.Duration(c.ranges)*patiencePerRange) * time.Duration(min(1+c.timeouts/2, maxStretch))
}

// trouble is why a round did not reach every range.
type trouble struct {
	err     error
	rangeID uint64      // 0 if the ranges could not be found
	account *pb.Account // of a refusal
}

// final reports whether the same request would always be refused.
func (t trouble) final() bool {
	return slices.Contains([]pb.Code{pb.Code_TOO_OLD, pb.Code_INVALID, pb.Code_LIMIT, pb.Code_REFUSED, pb.Code_NOT_FOUND}, pb.AsError(t.err).Code)
}

func (t trouble) detail() string {
	if t.rangeID == 0 || t.final() {
		return t.err.Error()
	}
	return fmt.Sprintf("waiting for range %d: %v", t.rangeID, t.err)
}

// round gathers the answers to one request from each range of some spans.
type round struct {
	mu sync.Mutex
	trouble
	ranges int
	missed []*pb.Span
	// fenced has the part and the stamp of each fence.
	fenced []repair.Reading
}

// note records one range's answer, unless that only asks for the part to be divided.
func (r *round) note(rg *pb.Range, part []*pb.Span, err error) {
	if pb.Is(err, pb.Code_WRONG_RANGE) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ranges++
	if err == nil {
		return
	}
	r.missed = append(r.missed, part...)
	// Of several, name the same one each time.
	if t := (trouble{err: err, rangeID: rg.GetId()}); r.err == nil || !r.final() && (t.final() || t.rangeID < r.rangeID) {
		r.trouble = t
	}
}

// fence locks the spans in every range, and moves the clock to their stamps. It gives up at the first refusal.
func (c *coordinator) fence(attempt uint64) *round {
	ctx, cancel := c.rt.WithTimeout(c.ctx, c.patience())
	defer cancel()
	id, deadline := pb.FenceID(c.job.Id, attempt), c.cfg.Clock.Now()+(c.patience()+decisionTime).Microseconds()
	fence := &pb.Fence{Job: c.job.Id, Attempt: attempt, To: c.job.To, OnlyTag: c.job.OnlyTag, Rule: c.job.Rule, Expires: c.staged.GetExpires()}
	if c.plan != nil { // its last round comes before the decision
		deadline += c.patience().Microseconds()
	}
	c.cfg.Clock.Forward(fence.To)
	r := new(round)
	err := c.cfg.Router.Each(ctx, c.spans, width, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
		lock := &pb.Lock{Id: id, Deadline: deadline, Age: int64(fence.Job), Spans: part, Fence: fence}
		resp, err := c.cfg.Router.Do(ctx, &pb.Request{Pinned: true, Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock, Holding: true}}})
		if stamp := resp.GetPrepare().GetStamp(); stamp > 0 {
			c.cfg.Clock.Forward(stamp)
			r.mu.Lock()
			r.fenced = append(r.fenced, repair.Reading{Spans: part, At: stamp})
			r.mu.Unlock()
		} else if err == nil {
			err = pb.Errorf(pb.Code_INTERNAL, "the range answered without logging a fence")
		}
		r.note(rg, part, err)
		return err
	})
	if r.err == nil {
		r.err = err
	}
	if r.err != nil && ctx.Err() != nil {
		c.timeouts++
	}
	return r
}

// unfence lifts the fences of an attempt that will never commit. A range that does not hear asks when its fence is overdue.
func (c *coordinator) unfence(attempt uint64) {
	c.ask(c.spans, c.resolve(attempt, &pb.Outcome{}))
}

func (c *coordinator) resolve(attempt uint64, outcome *pb.Outcome) func([]*pb.Span) *pb.Request {
	id := pb.FenceID(c.job.Id, attempt)
	return func(part []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id, Spans: part, Outcome: outcome}}}
	}
}

// sweep asks the ranges that the last sweep missed, or all of them if it missed none.
func (c *coordinator) sweep(missed *[]*pb.Span, request func(part []*pb.Span) *pb.Request) *round {
	spans := *missed
	if len(spans) == 0 {
		spans = c.spans
	}
	r := c.ask(spans, request)
	*missed = keys.Normalize(r.missed)
	return r
}

// ask sends a request to every range of spans. One that does not answer holds up no other.
func (c *coordinator) ask(spans []*pb.Span, request func(part []*pb.Span) *pb.Request) *round {
	ctx, cancel := c.rt.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	r := new(round)
	err := c.cfg.Router.Each(ctx, spans, width, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
		ctx, cancel := c.rt.WithTimeout(ctx, c.patience())
		defer cancel()
		_, err := c.cfg.Router.Do(ctx, request(part))
		if r.note(rg, part, err); pb.Is(err, pb.Code_WRONG_RANGE) {
			return err
		}
		return nil
	})
	if err != nil {
		r.trouble, r.missed = trouble{err: err}, spans
	}
	return r
}
