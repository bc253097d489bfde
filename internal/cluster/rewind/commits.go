package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// UndoNeeds returns what to pin in place of a pin, so that the rewind that committed then can be undone. The best
// comes first, and there is nothing if there is no such rewind. An undo goes back to just before the commit. If other rewinds have left the
// window, it must also read its transactions' writes, to see that those rewinds had none of them. That of a list reads all of its outline,
// which only its own user and administrators are given. Nil rights allow anything.
func (j *Jobs) UndoNeeds(ctx context.Context, pin *pb.Pin, rights *pb.PinRights) (needs []*pb.Pin, _ error) {
	spans, at := pin.Spans, pin.At
	job, err := j.committedAt(ctx, at)
	for err == nil && job.GetUndoes() != 0 {
		job, err = j.read(ctx, job.Undoes)
	}
	if err != nil || job == nil {
		return nil, err
	}
	if job.List != nil {
		outline, err := j.allSpans(ctx, job)
		if err != nil {
			return nil, err
		}
		met := slices.DeleteFunc(outline, func(s *pb.Span) bool { return len(keys.Overlapping(spans, s)) == 0 })
		wide := keys.Normalize(slices.Concat(spans, keys.Subtract(met, job.Leave)))
		if rights == nil || rights.User == job.User || len(keys.Subtract(met, rights.Administers)) == 0 {
			needs = []*pb.Pin{{Spans: wide, At: job.To}, {Spans: wide, At: at - 1}}
		}
	}
	return append(needs, &pb.Pin{Spans: spans, At: job.To}, &pb.Pin{Spans: spans, At: at - 1}), nil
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
