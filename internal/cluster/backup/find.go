package backup

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// readWidth is how many files one request of a live restore reads at a time.
	readWidth = 16
	// foundBytes bounds the list of files in one answer.
	foundBytes = keys.MaxTxnBytes
)

// Find serves FindBackup.
func (j *Jobs) Find(ctx context.Context, req *pb.FindBackup) (*pb.FoundBackup, error) {
	from, err := j.open(req.Url)
	if err != nil {
		return nil, err
	}
	plan, err := from.PlanAfter(ctx, req.AfterChain, req.At, req.ByDate)
	if err == nil {
		err = plan.CheckExact(req.Spans...)
	}
	if err != nil {
		return nil, err
	}
	found := &pb.FoundBackup{At: plan.Source.At, Chain: plan.Source.Id.Full, OtherCluster: plan.Cluster != j.cfg.Cluster, Erased: keys.Common(plan.Source.Erased, req.Spans)}
	if began := plan.Inheritance.Began; found.At < began { // restoring that would delete every key of the spans
		return nil, pb.Errorf(pb.Code_CONFLICT, "the cluster of the backups at %s did not exist until %s", from.url, hlc.Format(began))
	}
	expired, err := j.holdForRead(ctx, from.url, found.At)
	if err != nil {
		return nil, err
	}
	var chain []*pb.BackupManifest
	if found.Chain < expired.KeptFrom && !found.OtherCluster {
		err = errExpired(from.url)
	} else {
		chain, err = from.manifestsOfSpans(ctx, plan.Source.Id, req.Spans)
	}
	if pb.Is(err, pb.Code_CONFLICT) {
		if later, none := j.Find(ctx, &pb.FindBackup{Url: req.Url, Spans: req.Spans, At: found.At, AfterChain: found.Chain, Later: req.Later}); !Final(none) {
			return later, none
		}
	}
	for _, m := range chain {
		found.Files = append(found.Files, m.Files...)
	}
	if err == nil && req.Later != nil {
		found.Later, err = from.findLater(ctx, j.cfg.Cluster, req.Later, req.Spans)
	}
	if found.SizeVT() > foundBytes {
		return nil, pb.Errorf(pb.Code_LIMIT, "these keys are spread over %d files of the backup, which is too many for one restore; name fewer keys", len(found.Files)+len(found.Later.GetFiles()))
	}
	return found, err
}

// manifestsOfSpans is manifestsUpTo for a caller who waits. A day has over a thousand, so it reads several at a time.
func (d Destination) manifestsOfSpans(ctx context.Context, last *pb.BackupID, spans []*pb.Span) ([]*pb.BackupManifest, error) {
	ats, err := d.timestamps(ctx, chainPath(manifestFolder, last.Full))
	if err != nil {
		return nil, err
	}
	ats = slices.DeleteFunc(ats, func(at int64) bool { return at > last.At })
	manifests, errs := make([]*pb.BackupManifest, len(ats)), make([]error, len(ats))
	overlaps := func(f *pb.BackupFile) bool { return len(keys.Overlapping(spans, f.Span)) > 0 }
	sched.Parallel(d.rt, len(ats), readWidth, func(i int) {
		manifests[i], errs[i] = d.manifestWith(ctx, &pb.BackupID{Full: last.Full, At: ats[i]}, overlaps)
	})
	return d.followChain(last, func(id *pb.BackupID) (*pb.BackupManifest, error) {
		if i, listed := slices.BinarySearch(ats, id.At); listed {
			return manifests[i], errs[i]
		}
		return nil, d.damaged(backupPath(manifestFolder, id), missing)
	})
}
