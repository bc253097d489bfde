package rewind

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A coordinator that is reverted with its memory forgets rounds of exceptions whose pieces the ranges still have. So it counts
// each round in the job's record first. If that has more than it has counted, the attempt cannot go on.

var errForgottenRound = pb.Errorf(pb.Code_CONFLICT, "the attempt has ended, or its coordinator has been reverted")

// counted is how many rounds the coordinator has begun in an attempt. A fix's are lasting: it counts those of all attempts.
type counted struct {
	attempt, rounds uint64
	lasting         bool
}

func (c counted) in(attempt uint64) uint64 {
	if c.attempt != attempt && !c.lasting {
		return 0
	}
	return c.rounds
}

func (c *coordinator) countRound(ctx context.Context) error {
	ctx, cancel := c.rt.WithTimeout(ctx, metaTimeout)
	defer cancel()
	agrees, attempt := false, cmp.Or(c.staged.GetAttempt(), c.job.Attempt)
	job, err := c.update(ctx, func(_ *meta.Tx, job *pb.Job) {
		if agrees = c.owns(job) && undecided(job) && (job.Attempt == attempt || c.counted.lasting) && job.Rounds == c.counted.in(attempt); agrees {
			job.Rounds++
		}
	})
	if err != nil {
		return pb.Errorf(pb.Code_UNAVAILABLE, "recording a round of the plan: %v", err)
	}
	if agrees || c.counted.lasting { // a fix then begins another plan
		c.counted.attempt, c.counted.rounds = attempt, job.Rounds
	}
	if !agrees {
		return errForgottenRound
	}
	return nil
}
