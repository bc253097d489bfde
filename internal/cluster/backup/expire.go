package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// sweepTimeout bounds the deleting of expired backups. What is left goes after the next full backup.
const sweepTimeout = time.Hour

// expire drops from a destination's catalog the chains that the job need no longer keep, now that it has a backup at a timestamp.
// The newest always stays. Unless it waits for a later chain to be read, they go only in a later call.
//
// Ages go by paced time as well, as those of pins do. Otherwise one wrong step of the clocks would delete every older chain at once.
func (c *coordinator) expire(found contents, at int64, wait bool) (dropped bool, _ error) {
	due := func() bool { return c.record.Keep > 0 && oldestExpires(found.Newest, at-c.record.Keep) }
	if !due() {
		return false, nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	// A recovery may have brought back an older, shorter Keep.
	if unconfirmed, err := c.cfg.Meta.Get(ctx, unconfirmedKey); err != nil || unconfirmed.At != 0 {
		return false, err
	}
	paced, err := c.cfg.Meta.Paced(ctx)
	if at = min(at, paced); err != nil || !due() {
		return false, err
	}
	sound := c.soundBackup(found, wait)
	if sound == nil {
		return false, nil
	}
	// During a wait, the job may have got another coordinator or a longer Keep.
	if err := c.refresh(); err != nil {
		return false, err
	}
	chains := found.Newest
	for due() && found.Newest[0].At < sound.At {
		found.Newest, found.KeptFrom, dropped = found.Newest[1:], found.Newest[1].Full, true
	}
	if dropped {
		err = c.to.recordExpiry(c.ctx, found.BackupCatalog, chains[:len(chains)-len(found.Newest)])
	}
	return dropped, err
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
