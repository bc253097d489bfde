package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A backup's files are never rewritten. Instead each destination has the cluster's list of erasures, and a restore leaves their keys out,
// whatever its moment. erasure_lists.go has the files.

// usedPrefix is followed by a destination's id, and holds its URL. Unlike its job, that stays after `ebb backup stop`, as its backups do.
const usedPrefix = "backup/used/"

func usedKey(url string) string { return fmt.Sprintf("%s%016x", usedPrefix, idOf(url)) }

// TellOfErasures writes the list to every destination that the cluster has used.
func (j *Jobs) TellOfErasures(ctx context.Context) error {
	used, err := j.cfg.Meta.List(ctx, usedPrefix)
	if err != nil || len(used) == 0 {
		return err
	}
	erasures, err := j.cfg.Meta.Erasures(ctx, 0)
	if err != nil {
		return err
	}
	ctx, cancel := j.rt.WithTimeout(ctx, min(2*storeTimeout, j.rt.Remaining(ctx)*3/4))
	defer cancel()
	errs := make([]error, len(used))
	sched.Parallel(j.rt, len(used), probeWidth, func(i int) {
		url := string(used[i].Value)
		to, err := j.open(url)
		if err == nil {
			err = to.tellOfErasures(ctx, j.cfg.Cluster, erasures)
		}
		if err != nil {
			errs[i] = fmt.Errorf("the backups at %s (%w); if they are gone for good, run `ebb backup forget` with that URL", url, err)
		}
	})
	return cmp.Or(errs...)
}

// tellOfErasures fails unless the cluster's backups are there. Otherwise they are somewhere else, and would miss the list.
func (d Destination) tellOfErasures(ctx context.Context, cluster uint64, erasures []*pb.Erasure) error {
	_, err := d.ownContents(ctx, cluster)
	if err == nil {
		_, err = d.putErasures(ctx, cluster, erasures)
	}
	return err
}

// Forget serves ForgetBackups.
func (j *Jobs) Forget(ctx context.Context, call *pb.Call, url string) error {
	url = pb.BackupURL(url)
	return j.cfg.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		record, err := getJob(tx, url)
		used, usedErr := tx.Get(usedKey(url))
		switch {
		case err != nil || usedErr != nil:
			return cmp.Or(err, usedErr)
		case used.At == 0:
			return pb.Errorf(pb.Code_NOT_FOUND, "the cluster knows of no backups at %s", url)
		case record.Every > 0 || record.Run != nil:
			return pb.Errorf(pb.Code_CONFLICT, "the cluster is still making backups to %s; stop them first", url)
		}
		tx.Delete(usedKey(url))
		tx.Delete(expiredKey(url))
		return nil
	})
}

// addErasures makes sure that the destination lists every erasure whose keys a backup may lack and no other, and notes in its manifest how many those are.
func (c *coordinator) addErasures(m *pb.BackupManifest) error {
	ctx, cancel := c.rt.WithTimeout(c.ctx, recordsTimeout)
	defer cancel()
	erasures, err := c.cfg.Meta.Erasures(ctx, 0)
	if err != nil {
		return err
	}
	listed, err := c.to.putErasures(ctx, m.Cluster, erasures)
	if err != nil {
		return err
	}
	m.Erasures = uint64(len(listed))
	return CheckErasures(ctx, c.cfg.Meta, c.url, listed)
}

// ownersErasures returns the list of the cluster whose backups the destination holds.
func (d Destination) ownersErasures(ctx context.Context) ([]*pb.Erasure, error) {
	catalog, err := d.catalog(ctx)
	found := contents{BackupCatalog: catalog}
	if isDamage(err) {
		found, err = d.contents(ctx)
	}
	if err != nil {
		return nil, err
	}
	owner, err := d.owner(ctx, found)
	if err != nil {
		return nil, err
	}
	return d.erasures(ctx, owner, 0)
}
