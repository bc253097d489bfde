package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// sweepTimeout bounds the deleting of expired backups. What is left goes after the next full backup.
const sweepTimeout = time.Hour

// expire drops from a destination's catalog the chains that the job need no longer keep, now that it has a backup at a timestamp.
// The newest always stays. Unless it waits for a later chain to be read, they go only in a later call.
func (c *coordinator) expire(found contents, at int64, wait bool) (dropped bool, _ error) {
	if c.record.Keep == 0 || !oldestExpires(found.Newest, at-c.record.Keep) {
		return false, nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	var before int64
	err := c.cfg.Meta.View(ctx, func(tx *meta.Tx) (err error) {
		before, err = expiresBefore(tx, c.record.Keep, at)
		return err
	})
	if err != nil || !oldestExpires(found.Newest, before) {
		return false, err
	}
	sound := c.soundBackup(found, wait)
	if sound == nil {
		return false, nil
	}
	// During a wait, the job may have got another coordinator or a longer Keep, and a reader may have come.
	chains, n := found.Newest, 0
	err = c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		before, err := expiresBefore(tx, record.Keep, at)
		for n = 0; err == nil && oldestExpires(chains[n:], before) && chains[n].At < sound.At; {
			n++
		}
		if n == 0 {
			return err
		}
		return noteExpired(tx, c.url, chains[:n], chains[n].Full)
	})
	if err != nil || n == 0 {
		return false, err
	}
	found.Newest, found.KeptFrom = chains[n:], chains[n].Full
	return true, c.to.recordExpiry(c.ctx, found.BackupCatalog, chains[:n])
}

// expiresBefore returns the timestamp before which a chain must end in order to expire, or 0 if none may.
//
// Ages go by paced time as well, as those of pins do. Otherwise one wrong step of the clocks would delete every older chain at once.
func expiresBefore(tx *meta.Tx, keep, at int64) (int64, error) {
	// A recovery may have brought back an older, shorter Keep, or have lost a hold.
	if unconfirmed, err := tx.Get(unconfirmedKey); err != nil || unconfirmed.At != 0 || keep == 0 {
		return 0, err
	}
	paced, err := tx.Paced()
	if err != nil {
		return 0, err
	}
	return unheldBefore(tx, min(at, paced)-keep)
}

// noteExpired tells later readers to stay away from some chains.
func noteExpired(tx *meta.Tx, url string, chains []*pb.BackupID, keptFrom int64) error {
	expired, err := expiredAt(tx, url)
	if err != nil {
		return err
	}
	for _, id := range chains {
		expired.KeptFrom, expired.Last = max(expired.KeptFrom, keptFrom), max(expired.Last, id.At)
	}
	tx.PutMessage(expiredKey(url), expired)
	return nil
}

// oldestExpires reports whether the first of some chains ends before a timestamp, and before another does. It may end last, since it
// got increments while the next one's full backup was being written.
func oldestExpires(chains []*pb.BackupID, before int64) bool {
	return len(chains) > 1 && chains[0].At < before && slices.ContainsFunc(chains, func(id *pb.BackupID) bool { return id.At > chains[0].At })
}

// prune deletes what has expired although the backup under way has not finished. Lack of room may be why, and a reading does not stay fresh.
func (c *coordinator) prune() error {
	found, err := c.to.ownContents(c.ctx, c.cfg.Cluster)
	if err != nil {
		return err
	}
	if _, err := c.expire(found, c.cfg.Clock.Now(), false); err != nil {
		return err
	}
	policy, err := c.policy()
	if err != nil {
		return err
	}
	to, run := c.to, cmp.Or(c.record.Paused, c.record.Run)
	if sweep := func() { c.sweepOwn(to, policy.Began, cmp.Or(run.Id.GetAt(), run.Started)) }; c.setbacks > 0 {
		sweep()
	} else {
		c.Spawn(sweep)
	}
	return nil
}

// recordExpiry writes a catalog that has dropped some chains. If there is no room even for that, their data goes first.
func (d Destination) recordExpiry(ctx context.Context, catalog *pb.BackupCatalog, dropped []*pb.BackupID) error {
	err := d.writeSealed(ctx, catalogFile, catalog)
	if err == nil || Final(err) {
		return err
	}
	ctx, cancel := d.rt.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	for _, id := range dropped {
		if err := d.store.RemoveAll(ctx, chainPath(dataFolder, id.Full)); err != nil {
			return err
		}
	}
	return d.writeSealed(ctx, catalogFile, catalog)
}

// sweepOwn is Destination.sweep for this cluster.
func (j *Jobs) sweepOwn(to Destination, began, before int64) {
	ctx, cancel := j.rt.WithTimeout(j.Context(), sweepTimeout)
	defer cancel()
	// Another job may reach the same folder by another URL, as through a symbolic link. Its unfinished backup is no leftover.
	// The jobs are read before the destination, so a backup that finishes meanwhile is seen in one or the other.
	list, err := j.List(ctx)
	for _, job := range list.GetJobs() {
		if run := cmp.Or(job.Paused, job.Run); run != nil && job.Url != to.url {
			before = min(before, run.Started)
		}
	}
	if err == nil {
		err = to.sweep(ctx, j.cfg.Cluster, began, before)
	}
	if err != nil && j.Context().Err() == nil {
		j.cfg.Logger.Warn("expired backups could not all be deleted; the next full backup tries again", "backup", to.url, "error", err)
	}
}

// sweep deletes the chains that have expired, and the files of full backups that were given up, between two timestamps.
// The first is when the cluster began, so it leaves a folder that only looks like a backup's, such as somebody's data/2025.
func (d Destination) sweep(ctx context.Context, cluster uint64, began, before int64) error {
	c, err := d.ownContents(ctx, cluster) // were a share away now, every chain would pass for a leftover once it was back
	if err != nil {
		return err
	}
	var failures []error
	for _, folder := range []string{manifestFolder, dataFolder} {
		fulls, err := d.timestamps(ctx, folder)
		failures = append(failures, err)
		for _, full := range fulls {
			if _, kept := slices.BinarySearchFunc(c.Newest, &pb.BackupID{Full: full}, byChain); !kept && began <= full && full < before {
				failures = append(failures, d.store.RemoveAll(ctx, chainPath(folder, full)))
			}
		}
	}
	return errors.Join(failures...)
}
