package rewind

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// How long the ranges need depends on their nodes' CPU and network, which the coordinator cannot foresee. Giving up on
// nodes that are only slow makes them slower, since every fence must then be lifted and logged again. So the ranges'
// time runs from their latest answers. It ends soon if one is down, and late if all are slow.

// lastMoment is how long before its deadline a call may give up.
const lastMoment = 150 * time.Millisecond

// timeLimit ends once the ranges have made no progress for as long as patience, or for as long as their progress took,
// if that is more: so much would be lost by starting again. Its times are monotonic.
type timeLimit struct {
	rt              sched.Runtime
	began, patience time.Duration
	// After latest it is no longer extended, so that a trickle of answers cannot hold traffic up for ever.
	latest time.Duration
	end    atomic.Int64
	// extended is notified when end moves.
	extended sched.Signal
}

func (c *coordinator) newTimeLimit() *timeLimit {
	l := &timeLimit{rt: c.rt, began: c.rt.Mono(), patience: c.patience(), extended: c.rt.NewSignal()}
	end := l.began + l.patience
	l.end.Store(int64(end))
	l.latest = end + time.Duration(c.ranges)*mostPerRange
	return l
}

func (l *timeLimit) left() time.Duration { return time.Duration(l.end.Load()) - l.rt.Mono() }

// noteProgress may be called by any task. It moves the end in steps, so a quick attempt never has to record one.
func (l *timeLimit) noteProgress() {
	now, end := l.rt.Mono(), l.end.Load()
	patience := max(l.patience, now-l.began)
	if later := now + patience; now < l.latest && later-time.Duration(end) >= patience/4 && l.end.CompareAndSwap(end, int64(later)) {
		l.extended.Notify()
	}
}

// askWithin is Router.Ask under a time limit. The ranges that run out of time after that has been extended are looked up and asked again.
func (c *coordinator) askWithin(ctx context.Context, limit *timeLimit, d *route.Division, q route.Question) (err error) {
	for again := []*pb.Span(nil); ; {
		end, late := limit.end.Load(), new(round)
		try, cancel := c.rt.WithTimeout(ctx, limit.left())
		if again != nil {
			d, err = c.cfg.Router.Divide(try, again)
		}
		if err == nil {
			err = c.cfg.Router.Ask(try, d, route.Question{Request: q.Request, Take: func(a route.Answer) error {
				if a.Err == nil {
					limit.noteProgress()
				} else if ctx.Err() == nil && c.rt.Remaining(try) <= lastMoment && limit.end.Load() != end {
					return late.take(a)
				}
				return q.Take(a)
			}})
		}
		if cancel(); err != nil || late.err == nil {
			return err
		}
		again = keys.Normalize(late.missed)
	}
}

// recordExtensions keeps the job's record up to date with the deadline of an attempt's fences, until ctx or the attempt ends.
// A range whose own fence is overdue reads it there, and waits on.
func (c *coordinator) recordExtensions(ctx context.Context, limit *timeLimit, fence *pb.Fence, deadline func() int64) {
	fencing := func(job *pb.Job) bool {
		return c.owns(job) && job.Phase == pb.Job_FENCING && job.Attempt == fence.Attempt
	}
	for limit.extended.Wait(ctx, sched.Forever) {
		job, err := c.change(ctx, fence.Job, func(job *pb.Job) { // if it fails, a range aborts the attempt
			if fencing(job) {
				job.FencingUntil = deadline()
			}
		})
		if err == nil && !fencing(job) {
			return
		}
	}
}
