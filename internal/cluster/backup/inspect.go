package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// inspectWidth is how many files one request reads at a time.
const inspectWidth = 4

// Inspect serves InspectBackup. Damage is part of the answer. An error means that the store could not be read.
func (d Destination) Inspect(ctx context.Context, req *pb.InspectBackup) (*pb.BackupInspection, error) {
	out := new(pb.BackupInspection)
	errs := make([]error, max(1, len(req.Verify)))
	switch {
	case req.Manifest != nil:
		out.Manifest, errs[0] = d.manifest(ctx, req.Manifest)
	case len(req.Verify) > 0:
		sched.Parallel(d.rt, len(req.Verify), inspectWidth, func(i int) { errs[i] = d.verify(ctx, req.Verify[i]) })
	default:
		found, err := d.contents(ctx)
		if err != nil {
			return nil, err
		}
		out.Chains, err = d.chains(ctx, found)
		out.Cluster, errs[0] = found.Cluster, cmp.Or(err, found.catalogDamage)
		if found.newest() != nil {
			if latest, err := d.latestManifest(ctx, found); err == nil { // otherwise its chain names the damage
				_, err = d.erasures(ctx, latest.Cluster, latest.Erasures)
				errs = append(errs, err)
			}
		}
	}
	for _, err := range errs {
		if isDamage(err) {
			out.Damage = append(out.Damage, err.Error())
		} else if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// chains describes each chain by its newest manifest.
func (d Destination) chains(ctx context.Context, found contents) ([]*pb.BackupChain, error) {
	chains, errs := make([]*pb.BackupChain, len(found.Newest)), make([]error, len(found.Newest))
	sched.Parallel(d.rt, len(chains), inspectWidth, func(i int) { chains[i], errs[i] = d.chain(ctx, found, found.Newest[i]) })
	return chains, cmp.Or(errs...)
}

// chain describes a chain. If it has lost its end, it says so, and goes by the last backup that is whole.
//
// It checks the files of the newest backup, and of any that the catalog lacks. Those are the ones that a copy of a folder in use may have in part.
func (d Destination) chain(ctx context.Context, found contents, newest *pb.BackupID) (*pb.BackupChain, error) {
	ats, err := d.timestamps(ctx, chainPath(manifestFolder, newest.Full))
	if err != nil {
		return nil, err
	}
	ats = append(slices.DeleteFunc(ats, func(at int64) bool { return at >= newest.At }), newest.At)
	var whole *pb.BackupChain
	var damage error
	for i := len(ats) - 1; i >= 0 && (whole == nil || ats[i] > found.cataloged[newest.Full]); i-- {
		m, err := d.wholeManifest(ctx, &pb.BackupID{Full: newest.Full, At: ats[i]})
		switch {
		case err == nil:
			whole = cmp.Or(whole, m.Chain)
		case isDamage(err):
			whole, damage = nil, err
		default:
			return nil, err
		}
	}
	if whole = cmp.Or(whole, &pb.BackupChain{Newest: &pb.BackupID{Full: newest.Full}}); damage != nil {
		whole.Damage = damage.Error()
	}
	return whole, nil
}

// wholeManifest returns the manifest of a backup whose own files are all there, at their right sizes.
func (d Destination) wholeManifest(ctx context.Context, id *pb.BackupID) (*pb.BackupManifest, error) {
	m, err := d.manifest(ctx, id)
	if err != nil {
		return nil, err
	}
	sizes, err := d.sizes(ctx, backupPath(dataFolder, id))
	if err != nil {
		return nil, err
	}
	return m, d.checkListed(ctx, append(m.Files, m.Records), sizes)
}

// verify reads every byte of a file, and checks it against its checksum.
func (d Destination) verify(ctx context.Context, f *pb.BackupFile) error {
	file, err := d.openFile(ctx, f)
	if err != nil {
		return err
	}
	for _, err := range file.packedBlocks(ctx, everyBlock) {
		if err != nil {
			return err
		}
	}
	return nil
}
