package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// The local cluster takes a backup every second, through every fault. Now and then a second cluster is restored from them,
// and must repeat the answers that the first gave in the last round.

// allowBackups gives a cluster's options a folder for backups, and keeps them for the restored clusters.
func (r *runner) allowBackups(cluster *devcluster.Options) error {
	root, err := filepath.Abs(filepath.Join(r.dir, "backups"))
	args := []string{"--backup-root", root}
	if cluster.NodeArgs != nil {
		args = append(args, cluster.NodeArgs(0)...)
	}
	cluster.NodeArgs = func(int) []string { return args[:len(args):len(args)] }
	r.backupURL = root
	r.heir = devcluster.Options{Binary: cluster.Binary, Dir: filepath.Join(r.dir, "restored"), NodeArgs: cluster.NodeArgs, Admin: cluster.Admin, Unformed: true}
	return errors.Join(err, object.MarkRoot(root))
}

func (r *runner) startBackups(ctx context.Context) (err error) {
	if r.backupURL != "" {
		_, err = r.admin.StartBackups(ctx, r.backupURL, client.BackupSchedule{Every: time.Second, FullEvery: 3 * time.Minute, Keep: 5 * time.Minute})
	}
	return err
}

func (r *runner) checkRestore(ctx context.Context, round *record.Round) error {
	end := client.Timestamp(round.End)
	for _, op := range round.Ops {
		end = max(end, client.Timestamp(op.At))
	}
	err := r.await(ctx, "back up the round", func(ctx context.Context) error {
		jobs, err := r.admin.BackupJobs(ctx)
		if err == nil && (len(jobs) != 1 || jobs[0].Chain.To < end) {
			err = fmt.Errorf("the round ends at %d, and the backups are %+v", end, jobs)
		}
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	heir, err := devcluster.Start(ctx, r.heir)
	if err != nil {
		return err
	}
	defer heir.Stop()
	options := r.client
	options.Endpoints = heir.Endpoints()
	c, err := client.Open(options)
	if err != nil {
		return err
	}
	defer c.Close()
	restored, err := c.Restore(ctx, r.backupURL, client.RestoreOptions{At: end})
	if err != nil {
		return fmt.Errorf("restoring the backups: %w", err)
	}
	compared, err := r.traffic.Reread(ctx, c, restored.From, round)
	if r.totals["scans repeated in a restored cluster"] += compared; err != nil {
		return err
	}
	heir.Stop()
	return os.RemoveAll(r.heir.Dir)
}
