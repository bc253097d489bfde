package rewind

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A range needs a fence only if the rewind could change one of its keys. Any other is spared: it logs nothing and stops
// no reader, since a marker there would change no answer, now or after any later rewind. But a write could give the
// rewind work there at any moment up to the commit timestamp, which must be above every fence. So there are two rounds,
// as for a current read across ranges. In the first a spared range holds its writers off, in memory. In the second it is
// told the timestamp, confirms that nothing got through, and lets them go. If it cannot confirm that, it logs a fence.
//
//	hold               fence 101   fence 103   held       held, until its leader dies and a write lands
//	confirm 104        has 101     has 103     confirms   fence 105
//	hold               has 101     has 103     held       has 105
//	confirm 106        has 101     has 103     confirms   has 105        no fence is above 106, so that is the commit

// sparingRounds is the most rounds that may spare ranges. The one after fences them all, and so is the last.
const sparingRounds = 6

// fencing is the last round of fencing.
type fencing struct {
	round
	// commit is a timestamp at which the rewind may commit.
	commit int64
	// written has the part and the fence's stamp of each range that the plan must read again.
	written []repair.Reading
	// named has the spans of the ranges that have answered by themselves with a fence, and nameCount counts those.
	named     []*pb.Span
	nameCount int
	// conflict is the first range to refuse with one. That cuts the other calls short, and their silence is not the cause.
	conflict trouble
}

// fence locks the spans in every range that needs it. It gives up at the first refusal.
// If the first sweep is not the last, meanwhile is given the ranges that it has fenced and that must be read again.
func (c *coordinator) fence(attempt uint64, meanwhile func([]repair.Reading)) *fencing {
	ctx, cancel := c.rt.WithCancel(c.ctx)
	recording := sched.NewGroup(c.rt)
	defer recording.Wait()
	defer cancel()
	c.interrupt.Store(&cancel)
	id, started, limit, toDecide := pb.FenceID(c.job.Id, attempt), c.rt.Mono(), c.newTimeLimit(), decisionTime
	fence := &pb.Fence{Job: c.job.Id, Attempt: attempt, To: c.job.To, OnlyTag: c.job.OnlyTag, Rule: c.job.Rule, Expires: c.staged.GetExpires(), Remembered: true}
	since, concerned := c.job.To, []*pb.Span(nil)
	watched := c.unseen.upTo
	if c.plan != nil {
		since, concerned = c.plan.At(), c.plan.Concerned()
		toDecide += c.patience() // its last round comes before the decision
	} else if c.fix != nil { // which has already left out the ranges that it could spare
		s := c.fix.staging
		fence.Rule, fence.Plan, fence.Expires, since, watched = nil, s.Plan, s.Expires, s.At, s.At
		toDecide += c.patience()
	}
	c.cfg.Clock.Forward(since)
	deadline := func() int64 { return c.cfg.Clock.Now() + (limit.left() + toDecide).Microseconds() }
	recording.Go(func() {
		c.recordExtensions(ctx, limit, fence, deadline)
		cancel()
	})
	for n, began := 0, int64(0); ; n++ {
		// Where rounds are slow, one that fences every range must still fit.
		r, sparing := new(fencing), c.fix == nil && n < sparingRounds && c.timeouts < 2 && (n%2 == 1 || c.rt.Mono()-started < c.patience()/3)
		if n%2 == 0 {
			began = c.cfg.Clock.Now()
		} else {
			r.commit = c.cfg.Clock.Stamp()
		}
		err := c.askWithin(ctx, limit, c.division, route.Question{Take: r.take, Request: func(part []*pb.Span) *pb.Request {
			lock := &pb.Lock{Id: id, Deadline: deadline(), Age: int64(fence.Job), Spans: part, Fence: fence}
			prepare := &pb.Prepare{Lock: lock, Holding: true, Since: since, Watched: watched}
			if sparing {
				prepare.Spare = &pb.Spare{At: r.commit, Began: began, Concerned: keys.Common(concerned, part)}
			}
			return &pb.Request{Pinned: true, Op: &pb.Request_Prepare{Prepare: prepare}}
		}})
		if r.err == nil {
			r.err = err
		}
		slices.SortFunc(r.written, func(a, b repair.Reading) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) })
		switch c.cfg.Clock.Forward(r.At); {
		case r.err != nil && (ctx.Err() != nil || limit.left() <= 0):
			c.ranOut(&r.round)
		case r.err != nil:
		case r.Stamped == r.Ranges: // none was spared, so any later timestamp will do
			r.commit = c.cfg.Clock.Stamp()
		case !sparing:
			r.err = pb.Errorf(pb.Code_INTERNAL, "a range answered without logging a fence")
		case r.At >= r.commit:
			if n == 0 {
				meanwhile(r.written)
			}
			continue
		}
		return r
	}
}

func (r *fencing) take(a route.Answer) error {
	if a.Stamped > 0 && a.Spans != nil {
		r.mu.Lock()
		if r.named, r.nameCount = append(r.named, a.Spans...), r.nameCount+1; a.Response.GetPrepare().GetWritten() {
			r.written = append(r.written, repair.Reading{Spans: a.Spans, At: a.Response.At})
		}
		r.mu.Unlock()
	}
	if _ = r.round.take(a); a.Err == nil { // take has no error
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conflict.err == nil && pb.Is(a.Err, pb.Code_CONFLICT) {
		r.conflict = trouble{err: a.Err, rangeID: a.Range.GetId()}
	}
	if r.conflict.err != nil && pb.Is(r.err, pb.Code_UNAVAILABLE) {
		r.trouble = r.conflict
	}
	return a.Err
}

// fencedSpans returns the spans that have a fence, or nil if it must be assumed of all.
func (r *fencing) fencedSpans() []*pb.Span {
	if r.nameCount < r.Stamped || r.Stamped == r.Ranges {
		return nil
	}
	return keys.Normalize(r.named)
}
