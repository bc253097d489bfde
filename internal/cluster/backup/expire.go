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

// expire drops from a catalog the chains that the job need no longer keep, now that it has a backup at a timestamp. The newest always stays.
//
// Ages go by paced time as well, as those of pins do. Otherwise one wrong step of the clocks would delete every older chain at once.
func (c *coordinator) expire(catalog *pb.BackupCatalog, at int64) (dropped bool, _ error) {
	due := func(now int64) bool {
		return c.record.Keep > 0 && len(catalog.Newest) > 1 && catalog.Newest[0].At < now-c.record.Keep
	}
	if !due(at) {
		return false, nil
	}
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	paced, err := c.cfg.Meta.Paced(ctx)
	for err == nil && due(min(at, paced)) {
		catalog.Newest, catalog.KeptFrom, dropped = catalog.Newest[1:], catalog.Newest[1].Full, true
	}
	return dropped, err
}

// sweepAfter sweeps a destination that has just got a backup.
func (j *Jobs) sweepAfter(to Destination, m *pb.BackupManifest) {
	ctx, cancel := j.rt.WithTimeout(j.Context(), sweepTimeout)
	defer cancel()
	// Another job may reach the same folder by another URL, as through a symbolic link. Its unfinished backup is no leftover.
	// The jobs are read before the destination, so a backup that finishes meanwhile is seen in one or the other.
	list, err := j.List(ctx)
	before := m.Id.Full
	for _, job := range list.GetJobs() {
		if run := cmp.Or(job.Paused, job.Run); run != nil && job.Url != to.url {
			before = min(before, run.Started)
		}
	}
	if err == nil {
		err = to.sweep(ctx, m.Began, before)
	}
	if err != nil && j.Context().Err() == nil {
		j.cfg.Logger.Warn("expired backups could not all be deleted; the next full backup tries again", "backup", to.url, "error", err)
	}
}

// sweep deletes the chains that have expired, and the files of full backups that were given up, between two timestamps.
// The first is when the cluster began, so it leaves a folder that only looks like a backup's, such as somebody's data/2025.
func (d Destination) sweep(ctx context.Context, began, before int64) error {
	c, err := d.contents(ctx)
	if err != nil {
		return err
	} else if c.looksUnused() { // every chain would pass for a leftover once the share was back
		return away{d.url}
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
