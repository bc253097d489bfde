package rewind

import (
	"context"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/repair"
)

// A plain rewind discards whatever is in its spans when it commits, which may be long after someone has confirmed its preview.
// So the coordinator of one that has a Seen counts what has been written since: before each attempt, and again inside its fence.
// Listed keys are counted only before, since the fence covers other keys too.

// unseen is what has been written since the job's preview, up to a timestamp.
type unseen struct {
	repair.Written
	upTo int64
}

// checkUnseen refuses a job that would by now do much more than its preview showed.
func (c *coordinator) checkUnseen(ctx context.Context) error {
	if c.job.Seen == nil {
		return nil
	}
	from, written := max(c.unseen.upTo, c.job.Seen.At), c.unseen.Written
	c.cfg.Clock.Forward(from)
	now := c.cfg.Clock.Now()
	count := func(spans []*pb.Span) (more bool, err error) {
		return true, c.plans.Count(ctx, &written, from, repair.Reading{Spans: keys.Subtract(spans, c.job.Leave), At: now})
	}
	var err error
	if c.job.List != nil {
		err = c.eachPiece(ctx, count)
	} else {
		_, err = count(c.spans)
	}
	if err != nil {
		return err
	}
	c.unseen = unseen{written, now}
	return c.refuseUnseen(written)
}

// watched returns the timestamp after which a fence must tell of writes, or 0.
func (c *coordinator) watched() int64 {
	if c.job.List != nil {
		return 0
	}
	return c.unseen.upTo
}

// checkFenced is checkUnseen inside the fence. As in decide, nothing that it finds is final.
func (c *coordinator) checkFenced(fenced []repair.Reading) error {
	if c.watched() == 0 || len(fenced) == 0 {
		return nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, c.patience())
	defer cancel()
	written := c.unseen.Written
	err := c.plans.Count(ctx, &written, c.unseen.upTo, fenced...)
	if err == nil {
		err = c.refuseUnseen(written)
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		c.timeouts++
	}
	return pb.Errorf(pb.Code_CONFLICT, "inside the fence: %v", err)
}

func (c *coordinator) refuseUnseen(w repair.Written) error {
	switch most := c.job.Seen.MostUnseen; {
	case w.Rewind != "":
		return pb.Errorf(pb.Code_REFUSED, "rewind %s has changed its keys since the preview, and would be reversed: preview it again",
			strings.TrimPrefix(w.Rewind, pb.RewindTagPrefix))
	case w.Writes > most:
		return pb.Errorf(pb.Code_REFUSED, "%s made since the preview would be discarded too, and the limit is %d: freeze the keys, or preview it again",
			text.Count(w.Writes, "write"), most)
	}
	return nil
}
