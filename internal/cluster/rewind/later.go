package rewind

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// later is repair.Spec.Later. Ids are not in commit order, so it reads every record.
func (j *Jobs) later(ctx context.Context, after, upTo int64) (found []*pb.Job, _ error) {
	for opts := []meta.Option{meta.Reverse(), meta.Limit(maxListed)}; ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, opts...)
		if err != nil {
			return nil, err
		}
		jobs, err := meta.DecodeAll[pb.Job](entries)
		if err != nil {
			return nil, err
		}
		for _, job := range jobs {
			if job.Fix == nil && (after < job.At && job.At <= upTo || job.Phase == pb.Job_FENCING && job.Requested <= upTo) {
				if job.Spans, err = j.allSpans(ctx, job); err != nil {
					return nil, err
				}
				found = append(found, job)
			}
		}
		if len(jobs) < maxListed {
			return found, nil
		}
		opts = append(opts[:2], meta.Below(keyOf(jobPrefix, jobs[len(jobs)-1].Id)))
	}
}
