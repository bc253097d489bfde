package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	objects "github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/backend"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupCluster, backupCommand) }

const backupURLHelp = `URL is an absolute path or s3://bucket/path, at or below a --backup-root of the nodes.
It holds the backups of one cluster.`

func backupCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Copy the data and its history to a shared folder or to S3, or show how that is going",
		Long: `Copy the data and its history to a shared folder or to S3. By itself, this shows each destination's latest backup.
ebb init --restore starts a new cluster from them.

` + backupURLHelp,
		Example: `  ebb backup start s3://backups/billing --every 1m --keep 30d
  ebb backup
  ebb backup verify s3://backups/billing`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.listBackupJobs(ctx) }),
	}
	cmd.AddCommand(backupRunCommand(a), backupStartCommand(a), backupStopCommand(a), backupListCommand(a), backupVerifyCommand(a),
		backupReleaseCommand(a), backupForgetCommand(a))
	return cmd
}

// backupRootsFlag is --backup-root.
type backupRootsFlag []string

func (f *backupRootsFlag) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "backup-root", nil,
		"a shared folder with a file "+objects.RootMark+", or a `URL` such as s3://bucket?endpoint=https://host, under which backups may be; may be repeated")
}

// opener makes the folders' paths absolute, and checks the roots.
func (f backupRootsFlag) opener() (_ objects.Opener, err error) {
	for i, root := range f {
		if !strings.Contains(root, ":") {
			if f[i], err = filepath.Abs(root); err != nil {
				return nil, err
			}
		}
	}
	return backend.Roots(f, backend.Credentials{AccessKey: os.Getenv(backend.AccessKeyVariable), SecretKey: os.Getenv(backend.SecretKeyVariable)})
}

// following is progress whose line the work itself sets.
func (a *app) following(first string) (p *progress, set func(string)) {
	var line atomic.Pointer[string]
	line.Store(&first)
	p = a.startProgress(func(elapsed time.Duration) string { return fmt.Sprintf("%s (%.0fs)", *line.Load(), elapsed.Seconds()) })
	return p, func(s string) { line.Store(&s) }
}

func addKeepFlag(cmd *cobra.Command, keep *durationFlag) {
	cmd.Flags().Var(keep, "keep", "delete the backups that are not needed to restore this far back, such as 30d (default: delete none)")
}

func backupRunCommand(a *app) *cobra.Command {
	var full bool
	var keep durationFlag
	cmd := &cobra.Command{
		Use:   "run URL",
		Short: "Take one backup, and wait for it",
		Long: `Take one backup of everything that has been acknowledged, and wait for it. It is an increment if the cluster
still has the history since its last backup there, and otherwise a full one. If this command is interrupted, the backup goes on.

` + backupURLHelp,
		Example: `  ebb backup run /mnt/backups/billing
  ebb backup run s3://backups/billing --full --keep 30d`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			progress, set := a.following("Backing up")
			job, err := a.client.Backup(ctx, args[0], client.BackupOptions{
				Full: full, Keep: time.Duration(keep), Progress: func(job client.BackupJob) { set("Backing up: " + backupState(job)) },
			})
			if progress.stop(); err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(result.BackupJobOf(job))
			}
			kind := "an increment"
			if job.Chain.Increments == 0 {
				kind = "a full backup"
			}
			a.printf("Wrote %s of %s to %s. It can restore any moment\n  from %s\n  to   %s",
				kind, text.Bytes(job.LastBytes), job.URL, a.describe(job.Chain.From), a.describe(job.Chain.To))
			return nil
		}),
	}
	cmd.Flags().BoolVar(&full, "full", false, "take a full backup even if an increment would do")
	addKeepFlag(cmd, &keep)
	return cmd
}

func backupStartCommand(a *app) *cobra.Command {
	var keep durationFlag
	every, fullEvery := durationFlag(client.DefaultBackupEvery), durationFlag(client.DefaultFullBackupEvery)
	cmd := &cobra.Command{
		Use:   "start URL",
		Short: "Have the cluster take backups by itself",
		Long: `Have the cluster take backups by itself, until ebb backup stop. Running this again replaces the schedule.

` + backupURLHelp,
		Example: "  ebb backup start s3://backups/billing --every 1m --keep 30d",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			job, err := a.client.StartBackups(ctx, args[0], client.BackupSchedule{Every: time.Duration(every), FullEvery: time.Duration(fullEvery), Keep: time.Duration(keep)})
			if err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(result.BackupJobOf(job))
			}
			a.printf("Backing up to %s %s.\nTo see how it goes: %s", job.URL, backupSchedule(job.Schedule), a.command("backup"))
			return nil
		}),
	}
	cmd.Flags().Var(&every, "every", "how often to take a backup")
	cmd.Flags().Var(&fullEvery, "full-every", "how often that is a full one")
	addKeepFlag(cmd, &keep)
	return cmd
}

func backupStopCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "stop URL",
		Short:   "End a schedule, and any backup under way; the finished backups stay",
		Example: "  ebb backup stop s3://backups/billing",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if err := a.client.StopBackups(ctx, args[0]); err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(object{"stopped": args[0]})
			}
			a.printf("Stopped the backups to %s. Those that were finished are still there.", args[0])
			return nil
		}),
	}
}

func backupReleaseCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "release",
		Short: "Let --keep delete the backups that are held for restores",
		Long: `Backups do not expire for an hour after ebb restore has read them, or for a week after release 0.5.0's restore in parts was interrupted.
This ends those holds, which ebb backup shows. An unfinished restore cannot be resumed once its backups have expired.`,
		Example: "  ebb backup release",
		Args:    arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			if err := a.client.ReleaseBackups(ctx); err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(object{"released": true})
			}
			a.printf("No backups are held now. Those past their --keep go after the next backup.")
			return nil
		}),
	}
}

func backupForgetCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "forget URL",
		Short: "Say that the backups at a URL are gone, so that erasures do not wait for them",
		Long: `Say that the backups at a URL are gone for good. Until then, every erasure waits until it is recorded there.
If they do still exist, restoring them gives the data that is erased from now on.`,
		Example: "  ebb backup forget s3://backups/billing",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if err := a.client.ForgetBackups(ctx, args[0]); err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(object{"forgotten": args[0]})
			}
			a.printf("Erasures no longer reach the backups at %s.", args[0])
			return nil
		}),
	}
}

func backupListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list [URL]",
		Short: "Show which moments the backups at a URL can restore",
		Long: `Show which moments the backups at a URL can restore, with a row for each full backup and its increments.
Any node with that --backup-root can answer, even one that has no cluster yet. Without a URL, this is ebb backup.`,
		Example: "  ebb backup list s3://backups/billing",
		Args:    arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if len(args) == 0 {
				return a.listBackupJobs(ctx)
			}
			found, err := a.client.ListBackups(ctx, args[0])
			if err != nil {
				return err
			}
			err = printAll(a, found.Chains, result.BackupChainOf, []any{"FULL BACKUP", "INCREMENTS", "SIZE", "RESTORES FROM", "TO"}, func(c client.BackupChain) []any {
				if c.To == 0 {
					return []any{a.showSecond(c.Full), "-", "-", "-", "-"}
				}
				return []any{a.showSecond(c.Full), text.Number(c.Increments), text.Bytes(c.Bytes), a.showTime(c.From), a.showTime(c.To)}
			})
			if err == nil && len(found.Damage) > 0 {
				return exitf(exitFailure, "%s", strings.Join(found.Damage, "\n"))
			}
			return err
		}),
	}
}

func backupVerifyCommand(a *app) *cobra.Command {
	var latest bool
	cmd := &cobra.Command{
		Use:   "verify URL",
		Short: "Read every file of the backups at a URL, and name those that are missing or damaged",
		Long: `Have the nodes read every file of the backups at a URL, and compare it with its checksums.
It names each file that is missing, cut short or altered, and then exits with 1. The nodes need not have a cluster.`,
		Example: "  ebb backup verify s3://backups/billing --latest",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			progress, set := a.following("Verifying")
			found, err := a.client.VerifyBackups(ctx, args[0], client.VerifyOptions{Latest: latest, Progress: func(read, total uint64) {
				set(fmt.Sprintf("Verifying: %s of %s", text.Bytes(read), text.Bytes(total)))
			}})
			switch progress.stop(); {
			case err != nil && len(found.Damage) == 0:
			case a.json:
				return cmp.Or(a.printJSON(object{"sound": err == nil, "files": found.Files, "bytes": found.Bytes, "damage": append([]string{}, found.Damage...)}), err)
			case err == nil:
				a.printf("The backups are sound: %s, %s, in %s.", text.Count(found.Files, "file"), text.Bytes(found.Bytes), text.Count(len(found.Chains), "chain"))
			case len(found.Damage) > 1:
				a.printf("%s", strings.Join(found.Damage, "\n"))
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&latest, "latest", false, "only what a restore of the latest moment needs")
	return cmd
}

func (a *app) listBackupJobs(ctx context.Context) error {
	jobs, err := a.client.BackupJobs(ctx)
	if err == nil && len(jobs) == 0 {
		a.notef("The cluster takes no backups.")
	}
	if len(jobs) == 0 {
		return err
	}
	if hold := jobs[0].Hold; hold != nil {
		defer a.notef("The backups from %s on are held for %s, and do not expire before %s. To let them go: %s",
			a.showSecond(hold.From), hold.Reader, a.showSecond(hold.Until), a.command("backup", "release"))
	}
	return printAll(a, jobs, result.BackupJobOf, []any{"URL", "SCHEDULE", "LATEST", "STATE"}, func(job client.BackupJob) []any {
		return []any{job.URL, backupSchedule(job.Schedule), backupAge(job), backupState(job)}
	})
}

func backupSchedule(s client.BackupSchedule) string {
	if s.Every == 0 {
		return "when asked"
	}
	kept := "for ever"
	if s.Keep > 0 {
		kept = when.Duration(s.Keep)
	}
	return fmt.Sprintf("every %s, in full every %s, kept %s", when.Duration(s.Every), when.Duration(s.FullEvery), kept)
}

func backupAge(job client.BackupJob) string {
	if job.Chain.To == 0 {
		return "none yet"
	}
	return when.Rough(job.Age) + " old"
}

func backupState(job client.BackupJob) string {
	switch run := job.Running; {
	case run == nil && job.Error != "":
		return "failed: " + job.Error
	case run == nil:
		return "idle"
	case job.Error != "":
		return "held up: " + job.Error
	case run.Ranges == 0:
		return "starting"
	default:
		return fmt.Sprintf("%s of %s, %s written", text.Number(run.RangesDone), text.Count(run.Ranges, "range"), text.Bytes(run.Bytes))
	}
}

// backupsFor returns the jobs for ebb status, or none if the meta range cannot say.
func (a *app) backupsFor(ctx context.Context, status client.Status) (jobs []client.BackupJob) {
	if !status.MayBeStale() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		jobs, _ = a.client.BackupJobs(ctx) // the status is wanted most when things fail
	}
	return jobs
}
