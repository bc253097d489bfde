package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// CommittedAt reports whether a timestamp is that of some rewind's commit. It reads the records, the newest first.
func (j *Jobs) CommittedAt(ctx context.Context, at int64) (bool, error) {
	const page = 1000
	for below := keyOf(jobPrefix, 1<<63); ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, meta.Reverse(), meta.Limit(page), meta.Below(below))
		if err != nil {
			return false, err
		}
		jobs, err := meta.DecodeAll[pb.Job](entries)
		if found := slices.ContainsFunc(jobs, func(job *pb.Job) bool { return job.GetAt() == at }); found || err != nil || len(entries) < page {
			return found, err
		}
		below = entries[page-1].Key
	}
}
