package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/runner"
)

const (
	metaTimeout = 5 * time.Second
	// The pause after a setback doubles between these.
	firstPause, longestPause = 50 * time.Millisecond, 5 * time.Second
	// giveUpAfter is how long a backup without a schedule goes on failing without any progress. One with a schedule never gives up.
	giveUpAfter = time.Minute
	maxError    = 500
)

var errReplaced = errors.New("the backup has been stopped or taken over")

// errLateEdit ends an attempt that finds the record changed by an earlier edit, which had seemed to fail.
var errLateEdit = pb.Errorf(pb.Code_UNAVAILABLE, "an earlier change of the backup's record has arrived late")

// coordinator drives one backup until it ends or is taken over. Each attempt goes on from what the job's record says is done.
type coordinator struct {
	*Jobs
	ctx       context.Context
	log       *slog.Logger
	url       string
	takeovers uint64 // as in the record that gave it the job
	to        Destination
	// record is the job's, as last seen. It is replaced, never changed.
	record *pb.BackupJob
	// setbacks counts the failed attempts since progressed, a monotonic time.
	setbacks   int
	progressed time.Duration
	// failures counts, for each node, its failed requests in a row.
	failures map[uint32]int
	// noIncrements is set once the full backup under way has made way in vain.
	noIncrements bool
	// turnBegan is the monotonic time at which it got the job, or last finished an increment.
	turnBegan time.Duration
	// damaged is a chain that it has read, and found damaged.
	damaged struct {
		chain int64
		cause error
	}
}

func (j *Jobs) launch(record *pb.BackupJob) {
	c := &coordinator{
		Jobs: j, log: j.cfg.Logger.With("backup", record.Url), url: record.Url, takeovers: record.Takeovers, record: record,
		progressed: j.rt.Mono(), turnBegan: j.rt.Mono(), failures: map[uint32]int{},
	}
	ctx, cancel := j.rt.WithCancel(j.Context())
	c.ctx = ctx
	j.Launch(runner.Coordinator{
		ID: idOf(c.url),
		Run: func() {
			defer cancel()
			c.run()
		},
		Owns: func(tx *meta.Tx) (bool, time.Duration, error) {
			record, err := getJob(tx, c.url)
			if err == nil && !c.owns(record) {
				cancel()
			}
			return c.owns(record), longestQuiet, err
		},
	})
}

func (c *coordinator) owns(record *pb.BackupJob) bool {
	return record.GetRun() != nil && record.Takeovers == c.takeovers
}

func (c *coordinator) run() {
	for c.record.Run != nil && c.ctx.Err() == nil {
		if err := c.attempt(); errors.Is(err, errReplaced) {
			return
		} else if err != nil && c.ctx.Err() == nil {
			c.setback(err)
		}
	}
}

// edit changes the job's record, if the job is still this coordinator's. change may run more than once.
func (c *coordinator) edit(change func(*meta.Tx, *pb.BackupJob) error) error {
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	var record *pb.BackupJob
	err := c.cfg.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		if record, err = getJob(tx, c.url); err != nil {
			return err
		}
		if !c.owns(record) {
			return errReplaced
		}
		err = change(tx, record)
		tx.PutMessage(jobKey(c.url), record)
		return err
	})
	if err == nil {
		c.record = record
	}
	return err
}

// refresh reads the job's record again, if the job is still this coordinator's.
func (c *coordinator) refresh() error {
	return c.edit(func(*meta.Tx, *pb.BackupJob) error { return nil })
}

// setback records why an attempt failed. It then pauses, or ends a backup that nobody wants to wait for any longer.
func (c *coordinator) setback(cause error) {
	why := cause.Error()
	why = strings.ToValidUTF8(why[:min(len(why), maxError)], "")
	if c.setbacks == 0 {
		c.log.Warn("backup held up", "cause", why)
	}
	_ = c.edit(func(tx *meta.Tx, record *pb.BackupJob) error { // if this fails, the next attempt meets the same cause
		switch record.Error = why; {
		case record.Every == 0 && (Final(cause) || c.setbacks > 0 && c.rt.Mono()-c.progressed > giveUpAfter):
			endRun(tx, record)
		case pb.Is(cause, pb.Code_TOO_OLD), isDamage(cause): // a pin has gone, or a file that the backup builds on
			forgetFiles(tx, record)
		case tx.Now()-record.Run.Progressed > longestOutage.Microseconds(): // or increments would renew its pin for ever
			forgetFiles(tx, record)
		}
		return nil
	})
	if c.record.Run != nil {
		sched.Sleep(c.ctx, c.rt, sched.Jitter(c.rt, min(firstPause<<min(c.setbacks, 16), longestPause)))
	}
	c.setbacks++
}

func (c *coordinator) attempt() (err error) {
	if c.to, err = c.open(c.url); err != nil {
		return err
	}
	if err := c.checkCluster(); err != nil {
		return err
	}
	if c.setbacks > 0 { // an edit that seemed to fail may have been made
		if err := c.refresh(); err != nil {
			return err
		}
	}
	if c.setbacks > 0 || c.hasRead() {
		if err := c.prune(); err != nil { // the attempt meets any cause that matters
			c.log.Debug("making room for a backup", "error", err)
		}
	}
	if c.record.Run.Id == nil {
		if err := c.begin(); err != nil {
			return err
		}
	}
	if c.setbacks > 0 && c.shouldMakeWay(c.rt.Mono()-c.turnBegan) { // its attempts may all fail before they have run for long
		return c.pause()
	}
	ranges, err := c.ranges()
	if err != nil {
		return err
	}
	files, err := c.copyAll(ranges)
	if errors.Is(err, errIncrementDue) {
		return c.pause()
	} else if err != nil {
		return err
	}
	return c.finish(files, ranges)
}

// A full backup of a large cluster takes many periods of its schedule. If it ran alone, a disaster meanwhile would lose all that time.
// So it makes way whenever the chain before it is due an increment.
var errIncrementDue = errors.New("an increment is due")

// shouldMakeWay reports whether that is so, for a backup that has been running for some time. A full one gets at least half of each period.
func (c *coordinator) shouldMakeWay(running time.Duration) bool {
	r := c.record
	return r.Run.Id.IsFull() && r.Every > 0 && r.Chain != nil && !c.noIncrements && c.cfg.Clock.Now()-r.Latest >= r.Every && running.Microseconds() >= r.Every/2
}

func (c *coordinator) pause() error {
	return c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		if record.Paused == nil {
			record.Paused, record.Run = record.Run, &pb.BackupRun{Started: tx.Now(), Progressed: tx.Now()}
		}
		return nil
	})
}

func (c *coordinator) policy() (*pb.Policy, error) {
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	records, err := c.cfg.Meta.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return records.Policy, nil
}

// checkCluster refuses to back up a cluster that cannot give all of its history.
func (c *coordinator) checkCluster() error {
	switch policy, err := c.policy(); {
	case err != nil:
		return err
	case len(policy.Abandoned) > 0: // a backup without them would supersede the ones that still have those keys
		return pb.Errorf(pb.Code_CONFLICT, "the keys %s are in abandoned ranges, so no backup can be whole", keys.Format(keys.Hull(policy.Abandoned)))
	case policy.MendedAt() == pb.Unmended:
		return pb.Errorf(pb.Code_UNAVAILABLE, "the upgrade from release 0.2.0 has not finished")
	}
	return nil
}

// finish writes the manifest and the catalog, and ends the run.
func (c *coordinator) finish(files []*pb.BackupFile, ranges []*pb.Range) error {
	found, err := c.claim(c.ctx, c.to)
	if err != nil {
		return err
	}
	m, size, err := c.describe(files, ranges)
	if err != nil {
		return err
	}
	if m.Id.IsFull() {
		m.Chain.Continues = continued(c.record.Chain, found.Newest, m.Id.Full)
	}
	if err := c.to.writeSealed(c.ctx, backupPath(manifestFolder, m.Id), m); err != nil {
		return err
	}
	note(found.BackupCatalog, m.Id)
	if err := c.to.writeSealed(c.ctx, catalogFile, found); err != nil {
		return err
	}
	// A schedule's increments must not wait. Without one, there may be no later backup to do the deleting.
	expired, err := c.expire(found, m.Id.At, c.record.Every == 0)
	if err != nil {
		return err
	} else if c.damaged.chain == m.Id.Full {
		return c.leaveDamagedChain(m)
	}
	if to := c.to; expired || m.Id.IsFull() {
		c.Spawn(func() { c.sweepOwn(to, m.Began, m.Id.Full) })
	}
	c.turnBegan = c.rt.Mono()
	c.log.Debug("backup written", "at", m.Id.At, "full", m.Id.IsFull(), "bytes", size)
	return c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		if record.Run.Id.GetAt() != m.Id.At {
			return errLateEdit
		}
		if record.Chain, record.Latest, record.LastBytes, record.Error = m.Chain, max(record.Latest, m.Id.At), size, ""; record.Paused != nil {
			if record.FullRequested <= record.Answered { // nobody need wait for the full one
				record.Answered, record.Succeeded = record.Run.Answers, record.Run.Answers
			}
			resume(tx, record)
			return nil
		}
		record.Succeeded = max(record.Succeeded, record.Run.Answers)
		if endRun(tx, record); record.Every == 0 {
			return nil
		}
		if err := holdHistory(tx, record, m.Id.At); !pb.Is(err, pb.Code_TOO_OLD) {
			return err
		}
		return nil
	})
}

// leaveDamagedChain begins the run again, as a full backup. It records the one that it has written, so that the new chain is known to continue that.
func (c *coordinator) leaveDamagedChain(m *pb.BackupManifest) error {
	err := c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		if record.Run.Id.GetAt() != m.Id.At {
			return errLateEdit
		}
		record.Chain = m.Chain
		forgetFiles(tx, record)
		return nil
	})
	if err == nil && m.Id.IsFull() { // a store that damages everything is not to be filled with full backups
		return c.damaged.cause
	}
	return err
}

// continued returns BackupChain.Continues for a new chain. A cluster that has gone back to copies of its disks has not recorded the last backup before it.
func continued(recorded *pb.BackupChain, chains []*pb.BackupID, full int64) int64 {
	i, _ := slices.BinarySearchFunc(chains, &pb.BackupID{Full: full}, byChain)
	if i == 0 || chains[i-1].At != recorded.GetNewest().GetAt() {
		return 0
	}
	return cmp.Or(recorded.Continues, recorded.Newest.Full)
}

// describe returns the manifest of a backup whose data files have all been written, and their size.
func (c *coordinator) describe(files []*pb.BackupFile, ranges []*pb.Range) (m *pb.BackupManifest, size uint64, err error) {
	run := c.record.Run
	sizes, err := c.to.sizes(c.ctx, backupPath(dataFolder, run.Id))
	if err == nil {
		err = c.to.checkListed(c.ctx, files, sizes)
	}
	for _, f := range files {
		size += f.Size
	}
	m = &pb.BackupManifest{
		Cluster: c.cfg.Cluster, Id: run.Id, From: run.From, Pinned: run.Pinned, Files: files,
		Chain: &pb.BackupChain{Newest: run.Id, From: run.From, Bytes: size},
	}
	var base *pb.BackupManifest
	if err == nil && !run.Id.IsFull() {
		base, err = c.to.manifest(c.ctx, &pb.BackupID{Full: run.Id.Full, At: run.From})
		if err == nil { // hours may have passed since the backup began
			err = c.chains.check(c.ctx, c.to, base.Id)
		}
	}
	if err == nil {
		err = c.addRecords(m, base, ranges)
	}
	if err == nil {
		err = c.addErasures(m)
	}
	if m.Chain.From = max(m.From, m.Began); base != nil {
		m.Chain.From, m.Chain.Increments, m.Chain.Bytes = base.Chain.From, base.Chain.Increments+1, base.Chain.Bytes+size
		m.Chain.Continues = base.Chain.Continues
	}
	return m, size, err
}
