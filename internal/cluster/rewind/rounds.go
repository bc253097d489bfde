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
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A round gives its ranges basePatience plus patiencePerRange for each of them to make progress: see timeLimit. Every second
	// attempt or arming that runs out of time adds as much again, up to maxStretch times, so a slow cluster gets there.
	basePatience     = time.Second
	patiencePerRange = 25 * time.Microsecond
	maxStretch       = 4
	// A round that ends with route.ManyRanges unanswered was too short for the nodes, however sound each range. The next
	// attempt then has four times the time that it would have needed, but at most mostPerRange for each range.
	mostPerRange = 5 * time.Millisecond
	// decisionTime is how much longer than its round a fence lasts before its range may abort the attempt.
	decisionTime = 500 * time.Millisecond
	// lookupTimeout bounds finding the ranges.
	lookupTimeout = 30 * time.Second
)

// Router reaches the ranges. *route.Router is one.
type Router interface {
	repair.Router
	Divide(ctx context.Context, spans []*pb.Span) (*route.Division, error)
	Ask(ctx context.Context, d *route.Division, q route.Question) error
}

func (c *coordinator) patience() time.Duration {
	stretch := min(1+max(c.timeouts, c.lateArms)/2, maxStretch)
	return max((basePatience+time.Duration(c.ranges)*patiencePerRange)*time.Duration(stretch), c.needed)
}

// ranOut notes that an attempt's time has ended in a round of fencing. One that few ranges answered tells little of the pace.
func (c *coordinator) ranOut(r *round) {
	if answered := r.answered(); c.ranges-answered >= route.ManyRanges {
		perRange := c.patience() / time.Duration(max(answered, c.ranges/16))
		c.needed = min(4*perRange, mostPerRange) * time.Duration(c.ranges)
	}
	c.timeouts++
}

// readLate notes that an attempt's time has ended in its last round. The next has more time, and less to read.
func (c *coordinator) readLate() {
	c.timeouts++
	c.pacing.noteLate()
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
	route.Tally
	mu sync.Mutex
	trouble
	// missed has the spans of the ranges that failed.
	missed []*pb.Span
	failed int
}

func (r *round) answered() int { return r.Ranges - r.failed }

// take records an answer.
func (r *round) take(a route.Answer) error {
	if _ = r.Take(a); a.Err == nil { // Take has no error
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed, r.failed = append(r.missed, a.Spans...), r.failed+a.Ranges
	// Of several, name the same one each time.
	if t := (trouble{err: a.Err, rangeID: a.Range.GetId()}); r.err == nil || !r.final() && (t.final() || t.rangeID < r.rangeID) {
		r.trouble = t
	}
	return nil
}

// unfence lifts the fences of an attempt that will never commit. A range that does not hear asks when its fence is overdue.
// That is too costly for very many, so it goes on while it makes headway.
func (c *coordinator) unfence(attempt uint64) {
	var missed []*pb.Span
	for {
		if r := c.sweep(&missed, resolving(&pb.Resolve{Id: pb.FenceID(c.job.Id, attempt), Outcome: &pb.Outcome{}})); min(r.answered(), r.failed) < route.ManyRanges {
			return
		}
	}
}

// sweep asks the ranges that the last sweep missed, or all of them if it missed none.
func (c *coordinator) sweep(missed *[]*pb.Span, request func(part []*pb.Span) *pb.Request) *round {
	r := c.ask(*missed, request)
	*missed = keys.Normalize(r.missed)
	return r
}

// ask sends a request to every range of some spans, or of all the job's if none are given. One that does not answer holds up no other.
func (c *coordinator) ask(spans []*pb.Span, request func(part []*pb.Span) *pb.Request) *round {
	r := new(round)
	d, err := c.divide(spans)
	if err == nil {
		err = c.askWithin(c.ctx, c.newTimeLimit(), d, route.Question{Request: request, Take: r.take})
	}
	if err != nil {
		r.trouble, r.missed = trouble{err: err}, spans
	}
	return r
}

// divide finds the ranges of some spans, or of all the job's. Those are found once for as long as traffic waits.
func (c *coordinator) divide(spans []*pb.Span) (d *route.Division, err error) {
	if len(spans) == 0 && c.division != nil && len(c.division.Spans) > 0 {
		return c.division, nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, lookupTimeout)
	defer cancel()
	if len(spans) > 0 {
		return c.cfg.Router.Divide(ctx, spans)
	}
	if d, err = c.cfg.Router.Divide(ctx, c.spans); err == nil {
		c.ranges = d.Ranges
	}
	return d, err
}
