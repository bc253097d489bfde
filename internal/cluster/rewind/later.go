package rewind

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// recordingSkew bounds how much earlier a job was requested than one with a lower id.
const recordingSkew = time.Minute

// jobRecords is repair.Records.
type jobRecords struct{ jobs *Jobs }

func (r jobRecords) Spans(ctx context.Context, job *pb.Job) ([]*pb.Span, error) {
	return r.jobs.allSpans(ctx, job)
}

// List reads from the newest record down, as far as those that it knows and that cannot have changed.
func (r jobRecords) List(ctx context.Context, known []*pb.Job) ([]*pb.Job, error) {
	known = known[:lasting(known)]
	var read []*pb.Job
	for opts := []meta.Option{meta.Reverse(), meta.Limit(maxListed)}; ; {
		entries, err := r.jobs.cfg.Meta.List(ctx, jobPrefix, opts...)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if len(known) > 0 && e.Key <= keyOf(jobPrefix, known[len(known)-1].Id) {
				entries = nil
				break
			}
			job, err := meta.Decode[pb.Job](e)
			if err != nil {
				return nil, err
			}
			read = append(read, job)
		}
		if len(entries) < maxListed {
			slices.Reverse(read)
			return slices.Concat(known, read), nil
		}
		opts = append(opts[:2], meta.Below(entries[len(entries)-1].Key))
	}
}

// lasting returns how many of the first records are decided, and so old that no other can be recorded among them any more.
func lasting(jobs []*pb.Job) int {
	for i, job := range jobs {
		if undecided(job) || job.Requested >= jobs[len(jobs)-1].Requested-recordingSkew.Microseconds() {
			return i
		}
	}
	return 0
}

// later is repair.Spec.Later. Ids are not in commit order, so it reads every record.
func (j *Jobs) later(ctx context.Context, after, upTo int64) (found []*pb.Job, _ error) {
	jobs, err := jobRecords{j}.List(ctx, nil)
	for _, job := range slices.Backward(jobs) {
		if job.Fix == nil && (after < job.At && job.At <= upTo || job.Phase == pb.Job_FENCING && job.Requested <= upTo) {
			if job.Spans, err = j.allSpans(ctx, job); err != nil {
				return nil, err
			}
			found = append(found, job)
		}
	}
	return found, err
}
