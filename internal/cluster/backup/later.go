package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A restore that keeps what was written after the damage must know which keys have changed since. The ranges have forgotten any
// deletion that has left the window. The backups have it, though perhaps in a later chain than the one that is restored.

const anyCluster = 0

// findLater finds files that have every change to some spans within a time. It takes full backups where it can, since they are fewer.
// They must be a cluster's, unless that is anyCluster.
func (d Destination) findLater(ctx context.Context, cluster uint64, q *pb.LaterWrites, spans []*pb.Span) (*pb.LaterWrites, error) {
	found, err := d.contents(ctx)
	if err != nil {
		return nil, err
	}
	chains, err := d.chains(ctx, found)
	if err != nil {
		return nil, err
	}
	later := &pb.LaterWrites{After: q.After, UpTo: q.UpTo}
	for from := q.After; from < q.UpTo; {
		var chain *pb.BackupChain
		upTo := q.UpTo
		for _, c := range chains {
			if c.From > from {
				upTo = min(upTo, c.From)
			} else if c.Newest.At > from {
				chain = c
			}
		}
		if chain == nil {
			return nil, pb.Errorf(pb.Code_CONFLICT, "no backup at %s holds the time from %s to %s, so what was deleted after the damage is not known; restore without saying when that ended",
				d.url, hlc.Format(from), hlc.Format(upTo))
		} else if chain.Newest.Full > from {
			upTo = chain.Newest.Full
		}
		last, err := d.covering(ctx, chain.Newest, upTo)
		if err != nil {
			return nil, err
		} else if cluster != anyCluster && last.Cluster != cluster {
			return nil, pb.Errorf(pb.Code_CONFLICT, "the backups at %s are another cluster's, so what this one deleted after the damage is not known; restore without saying when that ended", d.url)
		}
		if err := d.addFilesAfter(ctx, later, last.Id, from, spans); err != nil {
			return nil, err
		}
		from = last.Id.At
	}
	return later, nil
}

// findAllLater finds the files of some spans in every backup after a timestamp, whatever time lies between their chains.
func (d Destination) findAllLater(ctx context.Context, after int64, spans []*pb.Span) (*pb.LaterWrites, error) {
	found, err := d.contents(ctx)
	if err != nil {
		return nil, err
	}
	chains, err := d.chains(ctx, found)
	later := &pb.LaterWrites{After: after}
	for _, c := range chains {
		if err == nil && c.Newest.At > after {
			err = d.addFilesAfter(ctx, later, c.Newest, after, spans)
		}
	}
	return later, err
}

// addFilesAfter adds the files of some spans in a chain's backups after a timestamp, up to the last.
func (d Destination) addFilesAfter(ctx context.Context, to *pb.LaterWrites, last *pb.BackupID, after int64, spans []*pb.Span) error {
	manifests, err := d.manifestsOfSpans(ctx, last, spans)
	for _, m := range manifests {
		if m.Id.At > after {
			to.Files = append(to.Files, m.Files...)
		}
	}
	return err
}

// readLater adds the later changes to a page, which it may have to cut short.
func (j *Jobs) readLater(ctx context.Context, from Destination, req *pb.ReadBackup, page *pb.BackupRows) error {
	p := &rowPage{spans: keys.Subtract(req.Spans, page.Erased), at: req.Later.UpTo, after: req.Later.After, room: j.pageRoom(), end: page.Resume}
	if err := p.addFiles(ctx, from, req.Later.Files); err != nil {
		return err
	}
	for _, v := range p.versions {
		page.LaterKeys = append(page.LaterKeys, &pb.KeyChange{Key: v.key, Last: v.by[0], Earlier: v.by[1:]})
	}
	page.Resume, page.LaterSpans = p.end, p.deleted
	return nil
}

// NumbersSince passes on the versions of some spans after a moment, up to the latest backup, whose time it returns. It leaves out erased keys.
// If the backups have a gap in that time, it passes on all that they have, and the error is CONFLICT.
// The error is LIMIT, with none passed on, if it would read more than limit bytes, unless that is 0.
func (j *Jobs) NumbersSince(ctx context.Context, url string, spans []*pb.Span, after int64, limit uint64, saw func(*pb.KeyVersion)) (upTo int64, _ error) {
	from, err := j.open(url)
	if err != nil {
		return 0, err
	}
	latest, err := j.Find(ctx, &pb.FindBackup{Url: url, Spans: spans})
	if err != nil {
		return 0, err
	}
	later, gap := from.findLater(ctx, anyCluster, &pb.LaterWrites{After: after, UpTo: latest.At}, spans)
	if err = gap; pb.Is(gap, pb.Code_CONFLICT) {
		later, err = from.findAllLater(ctx, after, spans)
	}
	if err != nil {
		return 0, err
	}
	erased, err := j.erasedFrom(ctx, from)
	if err != nil {
		return 0, err
	}
	p := &rowPage{spans: keys.Subtract(spans, erased)}
	eachBlock := func(wants func(*pb.BackupIndex_Entry) bool) error {
		errs := make([]error, len(later.Files))
		sched.Parallel(from.rt, len(errs), readWidth, func(i int) {
			file, err := from.openFile(ctx, later.Files[i])
			if errs[i] = err; err != nil {
				return
			}
			errs[i] = file.eachBlock(ctx, wants, func(block *pb.BackupBlock, _ int) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				for _, v := range block.Versions {
					if v.At > after && keys.Has(p.spans, v.Key) {
						saw(v)
					}
				}
				return ctx.Err()
			})
		})
		return cmp.Or(errs...)
	}
	if limit > 0 {
		var size atomic.Uint64
		measure := func(e *pb.BackupIndex_Entry) bool {
			if p.wants(e) {
				size.Add(e.Size)
			}
			return false
		}
		if err := eachBlock(measure); err != nil {
			return 0, err
		} else if size.Load() > limit {
			return 0, pb.Errorf(pb.Code_LIMIT, "the backups have too many versions of these keys")
		}
	}
	return latest.At, cmp.Or(eachBlock(p.wants), gap)
}

// addDeleted notes the span deletes of a file that were made in the page's time, as they were switched by its end.
func (p *rowPage) addDeleted(file *pb.Span, pieces []*pb.DeletedSpan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range pieces {
		if d.By.GetAt() <= p.after || d.By.GetAt() > p.at {
			continue
		}
		switches, _ := slices.BinarySearch(d.Switched, p.at+1)
		last := slices.Max(append([]int64{0}, d.Switched[:switches]...))
		for _, s := range keys.Clip(keys.Clip(p.spans, file), &pb.Span{Start: d.Start, End: d.End}) {
			p.deleted = append(p.deleted, &pb.KeyChange{
				Key: slices.Clone(s.Start), End: slices.Clone(s.End), Span: true, Last: writingOf(d.By), SwitchedAt: last, Off: switches%2 == 1,
			})
		}
	}
}

// writingOf copies from a block, whose memory is used again.
func writingOf(v *pb.KeyVersion) *pb.Writing {
	w := &pb.Writing{At: v.At, Tag: strings.Clone(v.Tag), User: strings.Clone(v.User), Shared: chain.ManyLinks(v.Links)}
	if !v.Base { // that does not say what it switched, and so passes for a write
		w.RewoundTo, w.Switched = v.RewoundTo, slices.Clone(v.Switched)
	}
	return w
}
