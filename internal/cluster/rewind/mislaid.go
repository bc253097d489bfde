package rewind

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// versionLag is how long after the last node's upgrade the cluster version may take to move.
// restartLag also allows for the nodes of a cluster that starts together.
const versionLag, restartLag = 3 * time.Second, 20 * time.Second

// waitsForMending reports whether a job that needs the mending should wait for it, and not be refused. The mending needs every
// node. Once the cluster version has risen, all have been up, and it ends within seconds. Until then some may stay off for
// days, so a job waits only for as long as the version would take to rise if none were.
func (c *coordinator) waitsForMending() bool {
	until := c.job.Requested + versionLag.Microseconds()
	if n := len(c.job.Setbacks); c.takeovers > 0 && n > 0 { // the last is the takeover, or the first wait since
		until = c.job.Setbacks[n-1].At + restartLag.Microseconds()
	}
	return c.cfg.Policy().ClusterVersion() >= pb.SpanDeletesRecorded || c.cfg.Clock.Now() < until
}

// DoubtMislaid gives each span delete that a split of release 0.2.0 mislaid, as its UnsureUntil, the last rewind that should
// perhaps have switched it. Its range cannot tell, since a rewind that saw nothing to switch there has spared it.
// This build spares no range until the mending has ended, so every such rewind is on record before this build starts.
func (j *Jobs) DoubtMislaid(ctx context.Context, records []*pb.SpanDelete) error {
	ctx, cancel := j.rt.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	first := int64(math.MaxInt64)
	for _, d := range records {
		first = min(first, d.At)
	}
	jobs, err := j.later(ctx, first, j.cfg.Policy().MendedAt())
	if err != nil {
		return err
	}
	now := j.cfg.Clock.Now()
	at := func(job *pb.Job) int64 { return cmp.Or(job.At, now) }
	slices.SortStableFunc(jobs, func(a, b *pb.Job) int { return cmp.Compare(at(a), at(b)) })
	for _, job := range jobs {
		spans := keys.Subtract(job.Spans, job.Leave)
		for _, d := range records {
			if at(job) > d.At && maySwitch(job, spans, d) {
				d.UnsureUntil = max(d.UnsureUntil, at(job))
			}
		}
	}
	return nil
}

// maySwitch reports whether a rewind of some spans reaches back to before a span delete was made, or was perhaps last switched.
func maySwitch(job *pb.Job, spans []*pb.Span, d *pb.SpanDelete) bool {
	if f := job.Rule.GetFilter(); !f.Empty() && job.Rule.Dependents != pb.Rule_UNDO && !chain.Chooses(f, &chain.Writer{Tag: d.Tag, User: d.User}, d.At) {
		return false
	}
	return slices.ContainsFunc(d.Parts, func(p *pb.SpanDelete_Part) bool {
		return job.To < slices.Max(append(slices.Clip(p.Switched), d.At, d.UnsureUntil)) && keys.Meet(p.Spans, spans)
	})
}
