package backup

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// One answer to ListBackupFiles ends after so many increments, or once it has so many files.
const listedIncrements, simulatedListedIncrements, listedFiles = 256, 2, 10_000

// ListFiles serves ListBackupFiles. It holds the chain, so that the files are still there when they are searched.
func (j *Jobs) ListFiles(ctx context.Context, req *pb.ListBackupFiles) (*pb.BackupParts, error) {
	from, err := j.open(req.Url)
	if err != nil {
		return nil, err
	}
	expired, err := j.holdForRead(ctx, from.url, req.UpTo)
	if err != nil {
		return nil, err
	} else if req.Chain < expired.KeptFrom {
		return nil, errExpired(from.url)
	}
	ats := []int64{req.Chain}
	if req.UpTo > req.Chain {
		if ats, err = j.incrementsUpTo(ctx, from, req); err != nil {
			return nil, err
		}
	}
	out := &pb.BackupParts{After: req.UpTo}
	for wave := range slices.Chunk(ats, readWidth) {
		if err := from.addParts(ctx, out, req, wave); err != nil || len(out.Parts) > listedFiles {
			return out, err
		}
	}
	if out.After == req.UpTo {
		return nil, from.damaged(backupPath(manifestFolder, &pb.BackupID{Full: req.Chain, At: req.UpTo}), missing)
	}
	return out, nil
}

// incrementsUpTo returns the timestamps of the latest increments that a request's time may need, the latest first.
func (j *Jobs) incrementsUpTo(ctx context.Context, from Destination, req *pb.ListBackupFiles) ([]int64, error) {
	ats, err := from.timestamps(ctx, chainPath(manifestFolder, req.Chain))
	last, _ := slices.BinarySearch(ats, req.UpTo)
	first, _ := slices.BinarySearch(ats, max(req.After, req.Chain)+1)
	if err != nil || last == len(ats) {
		return nil, err
	}
	most := listedIncrements
	if j.cfg.Simulated {
		most = simulatedListedIncrements
	}
	ats = ats[max(first, last+1-most) : last+1]
	slices.Reverse(ats)
	return ats, nil
}

// addParts goes further back through some backups, the latest first. Each gives only the time that the later ones lack.
func (d Destination) addParts(ctx context.Context, out *pb.BackupParts, req *pb.ListBackupFiles, ats []int64) error {
	manifests, errs := make([]*pb.BackupManifest, len(ats)), make([]error, len(ats))
	overlaps := func(f *pb.BackupFile) bool { return len(keys.Overlapping(req.Spans, f.Span)) > 0 }
	sched.Parallel(d.rt, len(ats), len(ats), func(i int) {
		manifests[i], errs[i] = d.manifestWith(ctx, &pb.BackupID{Full: req.Chain, At: ats[i]}, overlaps)
	})
	for i, m := range manifests {
		switch {
		case errs[i] != nil:
			return errs[i]
		case m.Id.At < out.After:
			return d.damaged(backupPath(manifestFolder, &pb.BackupID{Full: req.Chain, At: out.After}), missing)
		case m.From >= out.After: // a replaced coordinator's, or the one after a manifest that is missing
			continue
		}
		upTo := out.After
		out.After = max(m.From, req.After)
		for _, f := range m.Files {
			out.Parts = append(out.Parts, &pb.BackupPart{File: f, After: out.After, UpTo: upTo})
		}
	}
	return nil
}
