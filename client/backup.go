package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The defaults of a BackupSchedule.
const (
	DefaultBackupEvery     = time.Minute
	DefaultFullBackupEvery = 24 * time.Hour
)

// The pause between two questions about a backup grows from the first of these to the second.
const firstBackupPoll, lastBackupPoll = 10 * time.Millisecond, 500 * time.Millisecond

// BackupChain is a full backup and the increments on top of it.
type BackupChain struct {
	// It can restore any moment from From to To. Full is the timestamp of its full backup.
	From, Full, To Timestamp
	Increments     int
	Bytes          uint64
	// Damage, if set, says that its newest backup cannot be read. The other fields then describe what is left.
	Damage string
}

func backupChainOf(c *pb.BackupChain) BackupChain {
	return BackupChain{
		From: Timestamp(c.GetFrom()), Full: Timestamp(c.GetNewest().GetFull()), To: Timestamp(c.GetNewest().GetAt()),
		Increments: int(c.GetIncrements()), Bytes: c.GetBytes(), Damage: c.GetDamage(),
	}
}

// BackupSchedule says how often a cluster takes backups by itself.
type BackupSchedule struct {
	Every, FullEvery time.Duration
	// Keep is how far back a restore must be able to go. Chains that end before that are deleted. With 0, none is.
	Keep time.Duration
}

// BackupJob is what a cluster knows of its backups to one destination.
type BackupJob struct {
	URL string
	// Schedule is zero if it takes them only when asked.
	Schedule BackupSchedule
	// Chain is the newest, and its To is the latest moment that can be restored. It is zero until there is a backup. LastBytes is the size of the last.
	Chain     BackupChain
	LastBytes uint64
	// Age is how old the latest backup is, or how long the first has been awaited. Late says that this is well past the schedule.
	Age  time.Duration
	Late bool
	// Running is set while a backup is under way.
	Running *BackupProgress
	// Error says why the backup under way is held up, or else why the last one failed.
	Error string
	// Hold, if set, is the reader that keeps the oldest backups from expiring. Only BackupJobs sets it.
	Hold *BackupHold
}

// BackupHold keeps every chain that reaches the moment From, at all destinations, whatever their Keep.
// It ends at Until, unless its reader goes on.
type BackupHold struct {
	Reader      string
	From, Until Timestamp
}

// BackupProgress is how far a backup has got.
type BackupProgress struct {
	Full               bool
	Ranges, RangesDone int
	Bytes              uint64
}

func backupJobOf(j *pb.BackupJob, now int64) BackupJob {
	job := BackupJob{
		URL: j.Url, Chain: backupChainOf(j.Chain), LastBytes: j.LastBytes, Age: micros(j.Age(now)), Late: j.Late(now), Error: j.Error,
	}
	if j.Chain != nil { // just after a full backup, the latest moment is still in the chain before
		job.Chain.To = max(job.Chain.To, Timestamp(j.Latest))
	}
	if j.Every > 0 {
		job.Schedule = BackupSchedule{micros(j.Every), micros(j.FullEvery), micros(j.Keep)}
	}
	if run := j.Run; run != nil {
		job.Running = &BackupProgress{run.Id != nil && run.Id.IsFull(), int(run.Ranges), int(run.RangesDone), run.Bytes}
	}
	return job
}

// BackupOptions are those of one backup.
type BackupOptions struct {
	// Full asks for a full backup even if an increment would do.
	Full bool
	// Keep is as in BackupSchedule. A destination with a schedule goes by that, and refuses another.
	Keep time.Duration
	// Progress, if set, is called a few times a second.
	Progress func(BackupJob)
}

// Backup takes a backup that has every write acknowledged before the call, and waits for it. The URL must be under
// the nodes' --backup-root. The client's timeout bounds each request and not the wait. If ctx ends, the backup goes on.
func (c *Client) Backup(ctx context.Context, url string, opts BackupOptions) (BackupJob, error) {
	list, err := c.rescue().setBackup(ctx, &pb.SetBackup{Url: url, Full: opts.Full, Keep: opts.Keep.Microseconds()})
	if err != nil {
		return BackupJob{}, err
	}
	asked := list.Jobs[0]
	for pause := firstBackupPoll; ; pause = min(pause*5/4, lastBackupPoll) {
		sched.Sleep(ctx, c.rt, pause)
		if list, err = c.rescue().listBackupJobs(ctx); err != nil {
			return BackupJob{}, failure(ctx, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the backup goes on, but its outcome is not known here: %v", err))
		}
		i := slices.IndexFunc(list.GetJobs(), func(j *pb.BackupJob) bool { return j.Url == asked.Url })
		if i < 0 {
			return BackupJob{}, errorf(ErrConflict, "the backup was stopped")
		}
		switch job := backupJobOf(list.Jobs[i], list.Now); {
		case list.Jobs[i].Succeeded >= asked.Requested:
			return job, nil
		case list.Jobs[i].Answered >= asked.Requested:
			return job, errorf(ErrConflict, "the backup failed: %s", cmp.Or(job.Error, "it was stopped"))
		case opts.Progress != nil:
			opts.Progress(job)
		}
	}
}

// StartBackups has the cluster take backups by itself, or changes their schedule. It does not wait for the first.
func (c *Client) StartBackups(ctx context.Context, url string, s BackupSchedule) (BackupJob, error) {
	list, err := c.rescue().setBackup(ctx, &pb.SetBackup{
		Action: pb.SetBackup_START, Url: url, Keep: s.Keep.Microseconds(),
		Every: cmp.Or(s.Every, DefaultBackupEvery).Microseconds(), FullEvery: cmp.Or(s.FullEvery, DefaultFullBackupEvery).Microseconds(),
	})
	if err != nil {
		return BackupJob{}, err
	}
	return backupJobOf(list.Jobs[0], list.Now), nil
}

// StopBackups ends a destination's schedule, and any backup to it that is under way. The finished backups stay.
func (c *Client) StopBackups(ctx context.Context, url string) error {
	_, err := c.rescue().setBackup(ctx, &pb.SetBackup{Action: pb.SetBackup_STOP, Url: url})
	return err
}

// BackupJobs lists the destinations that the cluster takes backups to.
func (c *Client) BackupJobs(ctx context.Context) ([]BackupJob, error) {
	list, err := c.rescue().listBackupJobs(ctx)
	jobs := each(list.GetJobs(), func(j *pb.BackupJob) BackupJob { return backupJobOf(j, list.Now) })
	if holds := list.GetHolds(); len(holds) > 0 {
		for i := range jobs {
			jobs[i].Hold = &BackupHold{holds[0].Reader, Timestamp(holds[0].From), Timestamp(holds[0].Until)}
		}
	}
	slices.SortFunc(jobs, func(a, b BackupJob) int { return cmp.Compare(a.URL, b.URL) })
	return jobs, err
}

// ReleaseBackups ends every BackupHold. An unfinished restore cannot be resumed once its backups have expired.
func (c *Client) ReleaseBackups(ctx context.Context) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ReleaseBackups{ReleaseBackups: new(pb.ReleaseBackups)}})
	return err
}

func (c rescuer) setBackup(ctx context.Context, set *pb.SetBackup) (*pb.BackupJobs, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_SetBackup{SetBackup: set}})
	return resp.GetBackupJobs(), err
}

func (c rescuer) listBackupJobs(ctx context.Context) (*pb.BackupJobs, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListBackupJobs{ListBackupJobs: new(pb.ListBackupJobs)}})
	return resp.GetBackupJobs(), err
}
