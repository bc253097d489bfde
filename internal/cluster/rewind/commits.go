package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// UndoNeeds returns the times from which to hold history so that the rewind that committed at a timestamp can be undone, the
// best first, or none if there is no such rewind. An undo goes back to just before the commit. If other rewinds have left the
// window, it must also read its transactions' writes, to see that those rewinds had none of them.
func (j *Jobs) UndoNeeds(ctx context.Context, at int64) ([]int64, error) {
	job, err := j.committedAt(ctx, at)
	for err == nil && job.GetUndoes() != 0 {
		job, err = j.read(ctx, job.Undoes)
	}
	if err != nil || job == nil {
		return nil, err
	}
	return []int64{job.To, at - 1}, nil
}

// committedAt reads the records, the newest first. It returns nil if it finds none.
func (j *Jobs) committedAt(ctx context.Context, at int64) (*pb.Job, error) {
	const page = 1000
	for below := keyOf(jobPrefix, 1<<63); ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, meta.Reverse(), meta.Limit(page), meta.Below(below))
		if err != nil {
			return nil, err
		}
		jobs, err := meta.DecodeAll[pb.Job](entries)
		if i := slices.IndexFunc(jobs, func(job *pb.Job) bool { return job.GetAt() == at }); i >= 0 {
			return jobs[i], err
		} else if err != nil || len(entries) < page {
			return nil, err
		}
		below = entries[page-1].Key
	}
}
