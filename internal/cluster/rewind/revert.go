package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A coordinator that is reverted with its memory forgets rounds of exceptions whose pieces the ranges still have. So it counts
// each round in the job's record first. If that has more than it has counted, the attempt cannot go on.

var errForgottenRound = pb.Errorf(pb.Code_CONFLICT, "the attempt has ended, or its coordinator has been reverted")

// counted is how many rounds the coordinator has begun in an attempt.
type counted struct{ attempt, rounds uint64 }

func (c counted) in(attempt uint64) uint64 {
	if c.attempt != attempt {
		return 0
	}
	return c.rounds
}

func (c *coordinator) countRound(ctx context.Context) error {
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	agrees, attempt := false, c.staged.Attempt
	job, err := c.update(ctx, func(_ *meta.Tx, job *pb.Job) {
		if agrees = c.owns(job) && undecided(job) && job.Attempt == attempt && job.Rounds == c.counted.in(attempt); agrees {
			job.Rounds++
		}
	})
	if err != nil {
		return pb.Errorf(pb.Code_UNAVAILABLE, "recording a round of the plan: %v", err)
	} else if !agrees {
		return errForgottenRound
	}
	c.counted = counted{attempt, job.Rounds}
	return nil
}
