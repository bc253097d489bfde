package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A backup's files are never rewritten. Instead each destination has the cluster's list of erasures, and a restore leaves their keys out,
// whatever its moment. A list is named by its length, so a node that wakes from a pause cannot replace it with a shorter one:
//
//	erasures/CLUSTER/COUNT/list    a sealed pb.ErasureList

// usedPrefix is followed by a destination's id, and holds its URL. Unlike its job, that stays after `ebb backup stop`, as its backups do.
const usedPrefix = "backup/used/"

func usedKey(url string) string { return fmt.Sprintf("%s%016x", usedPrefix, idOf(url)) }

const erasuresFolder = "erasures"

func erasureFolder(cluster uint64) string { return fmt.Sprintf("%s/%016x", erasuresFolder, cluster) }

func erasureFile(cluster, count uint64) string {
	return fmt.Sprintf("%s/%d/list", erasureFolder(cluster), count)
}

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
			err = to.checkClaimed(ctx)
		}
		if err == nil {
			err = to.putErasures(ctx, j.cfg.Cluster, erasures)
		}
		if err != nil {
			errs[i] = fmt.Errorf("the backups at %s (%w); if they are gone for good, run `ebb backup forget` with that URL", url, err)
		}
	})
	return cmp.Or(errs...)
}

// checkClaimed fails for a destination that looks unused. A share that is not mounted does, and would take the list where no restore looks.
func (d Destination) checkClaimed(ctx context.Context) error {
	found, err := d.contents(ctx)
	if err == nil && found.looksUnused() {
		return pb.Errorf(pb.Code_NOT_FOUND, "there are none, so the folder may have been moved or not be mounted")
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
		return nil
	})
}

func (d Destination) putErasures(ctx context.Context, cluster uint64, erasures []*pb.Erasure) error {
	if err := d.writeSealed(ctx, erasureFile(cluster, uint64(len(erasures))), &pb.ErasureList{Erasures: erasures}); err != nil {
		return err
	}
	// Shorter lists that stay do no harm.
	counts, _ := d.timestamps(ctx, erasureFolder(cluster))
	for _, count := range counts {
		if count < int64(len(erasures)) {
			_ = d.store.RemoveAll(ctx, chainPath(erasureFolder(cluster), count))
		}
	}
	return nil
}

// addErasures makes sure that the destination lists every erasure whose keys a backup may lack, and notes in its manifest how many those are.
func (c *coordinator) addErasures(m *pb.BackupManifest) error {
	ctx, cancel := c.rt.WithTimeout(c.ctx, recordsTimeout)
	defer cancel()
	erasures, err := c.cfg.Meta.Erasures(ctx, 0)
	if m.Erasures = uint64(len(erasures)); err != nil || m.Erasures == 0 {
		return err
	}
	if _, err := c.to.erasures(ctx, m); !isDamage(err) {
		return err
	}
	return c.to.putErasures(ctx, m.Cluster, erasures)
}

// erasures returns the longest list, which must have all those that a manifest knows of.
func (d Destination) erasures(ctx context.Context, m *pb.BackupManifest) ([]*pb.Erasure, error) {
	counts, err := d.timestamps(ctx, erasureFolder(m.Cluster))
	for i := len(counts) - 1; i >= 0 && uint64(counts[i]) >= m.Erasures && err == nil; i-- {
		list := new(pb.ErasureList)
		if err = d.readSealed(ctx, erasureFile(m.Cluster, uint64(counts[i])), list); !isMissing(err) {
			return list.Erasures, err
		}
		// Either its writing never finished, and so neither did its erasure, or a longer one has just replaced it.
		var now []int64
		if now, err = d.timestamps(ctx, erasureFolder(m.Cluster)); err == nil && !slices.Equal(now, counts) {
			counts, i = now, len(now)
		}
	}
	if err == nil && m.Erasures > 0 {
		err = d.damaged(erasureFile(m.Cluster, m.Erasures), missing)
	}
	return nil, err
}
