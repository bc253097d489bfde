package rewind

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A range needs a fence only if the rewind could change one of its keys. Whether it could depends on the writes up to
// the commit timestamp, which must be above every fence. So fencing goes in rounds, and each proposes a timestamp.
// A range logs a fence, or names the one that it has, or else is spared: it promises that no write at or below the
// proposal concerns the rewind, and that none will.
//
//	round 1, at 100     fence 101   fence 103   spared      spared
//	round 2, at 104     has 101     has 103     spared      fence 105   a bad write arrived at 102
//	round 3, at 106     has 101     has 103     spared      has 105     no new fence, so the rewind commits at 106
//
// Every round asks every range, so the last alone proves the commit right. A marker in a spared range would change no
// answer, now or after any later rewind. Such a range also holds off the writes that would concern the rewind, in
// memory. That is only so that the second round is usually the last.

// sparingRounds is how many rounds may spare ranges. The one after fences them all, and so is the last.
const sparingRounds = 4

// fencing is the last round of fencing.
type fencing struct {
	round
	// commit is a timestamp at which the rewind may commit.
	commit int64
	// written has the part and the fence's stamp of each range that the plan must read again.
	written []repair.Reading
}

// fence locks the spans in every range that needs it. It gives up at the first refusal.
func (c *coordinator) fence(attempt uint64) *fencing {
	ctx, cancel := c.rt.WithTimeout(c.ctx, c.patience())
	defer cancel()
	id, deadline := pb.FenceID(c.job.Id, attempt), c.cfg.Clock.Now()+(c.patience()+decisionTime).Microseconds()
	fence := &pb.Fence{Job: c.job.Id, Attempt: attempt, To: c.job.To, OnlyTag: c.job.OnlyTag, Rule: c.job.Rule, Expires: c.staged.GetExpires()}
	since, concerned := c.job.To, []*pb.Span(nil)
	if c.plan != nil {
		since, concerned = c.plan.At(), c.plan.Concerned()
		deadline += c.patience().Microseconds() // its last round comes before the decision
	}
	c.cfg.Clock.Forward(since)
	for n := 0; ; n++ {
		r := &fencing{commit: c.cfg.Clock.Stamp()}
		err := c.cfg.Router.Ask(ctx, c.division, route.Question{Take: r.take, Request: func(part []*pb.Span) *pb.Request {
			lock := &pb.Lock{Id: id, Deadline: deadline, Age: int64(fence.Job), Spans: part, Fence: fence}
			prepare := &pb.Prepare{Lock: lock, Holding: true, Since: since}
			if n < sparingRounds {
				prepare.Spare = &pb.Spare{At: r.commit, Concerned: keys.Common(concerned, part)}
			}
			return &pb.Request{Pinned: true, Op: &pb.Request_Prepare{Prepare: prepare}}
		}})
		if r.err == nil {
			r.err = err
		}
		slices.SortFunc(r.written, func(a, b repair.Reading) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) })
		switch c.cfg.Clock.Forward(r.At); {
		case r.err != nil && ctx.Err() != nil:
			c.timeouts++
		case r.err != nil:
		case r.Stamped == r.Ranges: // none was spared, so any later timestamp will do
			r.commit = c.cfg.Clock.Stamp()
		case n >= sparingRounds:
			r.err = pb.Errorf(pb.Code_INTERNAL, "a range answered without logging a fence")
		case r.At >= r.commit:
			continue
		}
		return r
	}
}

func (r *fencing) take(a route.Answer) error {
	if a.Response.GetPrepare() != nil {
		r.mu.Lock()
		r.written = append(r.written, repair.Reading{Spans: a.Spans, At: a.Response.At})
		r.mu.Unlock()
	}
	_ = r.round.take(a) // it has no error
	return a.Err
}
