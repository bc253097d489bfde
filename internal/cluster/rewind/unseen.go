package rewind

import (
	"context"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A plain rewind discards whatever is in its spans when it commits, which may be long after someone has confirmed its preview.
// So the coordinator of one that has a Seen counts what has been written since: before each attempt, and again inside its fence.
// The spans of a list hold other keys too, so each range picks out the listed ones by the pieces that it has staged. Those may
// have expired, but the attempt then takes no fence, and the next counts afresh.

// unseen is what has been written since the job's preview, up to a timestamp.
type unseen struct {
	repair.Written
	upTo int64
	// fenced counts the further writes that the latest attempt found inside its fence.
	fenced uint64
}

// checkUnseen refuses a job that would by now do much more than its preview showed.
func (c *coordinator) checkUnseen(ctx context.Context) error {
	if c.job.Seen == nil {
		return nil
	}
	if c.job.List == nil {
		return c.countUnseen(ctx)
	}
	// This count goes from key to key, so it must leave few for the one inside the fence.
	return c.converge(ctx, following{spans: c.spans, round: func() error { return c.countUnseen(ctx) }})
}

func (c *coordinator) countUnseen(ctx context.Context) error {
	from := max(c.unseen.upTo, c.job.Seen.At)
	c.cfg.Clock.Forward(from)
	now := c.cfg.Clock.Now()
	if err := c.plans.Count(ctx, &c.unseen.Written, from, c.staged, repair.Reading{Spans: c.spans, At: now}); err != nil {
		return err
	}
	c.unseen.upTo = now
	return c.refuseUnseen(c.unseen.Written)
}

// checkFenced is checkUnseen inside the fence. As in decide, nothing that it finds is final.
func (c *coordinator) checkFenced(fenced []repair.Reading) error {
	if c.unseen.fenced = 0; c.unseen.upTo == 0 || len(fenced) == 0 {
		return nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, c.patience())
	defer cancel()
	written := c.unseen.Written
	err := c.plans.Count(ctx, &written, c.unseen.upTo, c.staged, fenced...)
	if err == nil {
		err = c.refuseUnseen(written)
	}
	if err == nil {
		c.unseen.fenced = written.Writes - c.unseen.Writes
		return nil
	}
	if ctx.Err() != nil {
		c.readLate()
	}
	return pb.Errorf(pb.Code_CONFLICT, "inside the fence: %v", err)
}

func (c *coordinator) refuseUnseen(w repair.Written) error {
	switch most := c.job.Seen.MostUnseen; {
	case w.Rewind != "":
		return pb.Errorf(pb.Code_REFUSED, "rewind %s has changed its keys since the preview, and would be reversed: preview it again",
			strings.TrimPrefix(w.Rewind, pb.RewindTagPrefix))
	case w.SwitchedSpanDelete:
		return pb.Errorf(pb.Code_REFUSED, "another rewind has switched a span delete over its keys since the preview, and would be reversed: preview it again")
	case w.Writes > most:
		return pb.Errorf(pb.Code_REFUSED, "%s made since the preview would be discarded too, and the limit is %d: freeze the keys, or preview it again",
			text.Count(w.Writes, "write"), most)
	}
	return nil
}
