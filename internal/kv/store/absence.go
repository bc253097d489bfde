package store

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/backlog"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// This file decides which entries go to the backlog when the log is shortened, and when they leave it. backfill.go sends them.
// Followers keep a backlog too, since any of them may lead by the time that the absent voter returns.

const (
	// longestAbsence is how long entries are kept for a silent voter.
	longestAbsence = 2 * time.Hour
	// The backlog takes at most these shares of the disk and of the node's memory.
	diskPerBacklog, memoryPerBacklog = 10, 32
)

// absences keeps the backlog: the entries that absent voters will need, and that the log no longer has.
type absences struct {
	*resources
	replicas *index
	leases   *lease.Table
	space    *diskSpace

	backlog *backlog.Backlog
	// missed is when each range with a backlog last had a silent voter while no erasure waited.
	missed map[uint64]time.Duration
	// givenUp has the ranges whose backlog was dropped while a voter needed it. That voter needs a snapshot, so there is no use in keeping more.
	givenUp map[uint64]bool
	// holdsUpScrub is set while an erasure waits for the backlog's files to go.
	holdsUpScrub atomic.Bool
}

func (a *absences) openBacklog() (err error) {
	a.missed, a.givenUp = map[uint64]time.Duration{}, map[uint64]bool{}
	// It never draws on the ballast, and a slow read of it is no stall of the disk.
	a.backlog, err = backlog.Open(a.cfg.FS, a.cfg.FS.PathJoin(a.cfg.Dir, backlogFolder))
	return err
}

// lacked reports whether some voter of a range may lack entries that this replica has applied, and if so an index before all of them.
func (a *absences) lacked(r *replica.Replica) (after uint64, ok bool) {
	g := r.Group()
	switch away := g.Away(); {
	case r.Stopped() || away > longestAbsence:
		return 0, false
	case g.Leading():
		after = g.Acknowledged()
		return after, after < r.Index() && len(g.LeftBehind()) == 0 // a voter with a full disk can take only a smaller snapshot
	case away > 0:
		return 0, true
	}
	at, ok := a.missed[r.Range().Id]
	return 0, ok && a.leases.Now()-at < a.catchUpTime()
}

// catchUpTime is how long a follower goes on with a backlog once no voter is silent. Only the leader knows who has caught up.
// The follower's copy serves only if it comes to lead meanwhile. An erasure does not wait for that, or a node that kept restarting would put it off for ever.
func (a *absences) catchUpTime() time.Duration {
	if a.cfg.Simulated || a.holdsUpScrub.Load() {
		return 5 * time.Second
	}
	return 10 * time.Minute
}

// backlogCopy is the entries that one shortening of the log moves to the backlog.
type backlogCopy struct {
	excerpt *raftlog.Excerpt
	file    *backlog.File
	runs    []backlog.Run
}

// planBacklogCopy chooses them from all but the last logKeep bytes of the log. It returns nil if no voter lacks any.
func (a *absences) planBacklogCopy(logKeep int64) *backlogCopy {
	if a.backlogRoom() == 0 {
		return nil
	}
	excerpt, wanted := a.log.Excerpt(logKeep), false
	for r := range a.replicas.all() {
		id := r.Range().Id
		if after, ok := a.lacked(r); ok && !a.givenUp[id] {
			// A live voter always lacks the last few entries, which are in no danger.
			wanted = excerpt.Add(r.Group().Log(), max(after, a.backlog.Last(id)), r.Index()) || r.Group().Away() > 0 || a.backlog.Last(id) > 0 || wanted
		}
	}
	if !wanted {
		return nil
	}
	return &backlogCopy{excerpt: excerpt, file: a.backlog.NewFile()}
}

// writeBacklogCopy runs outside the loop.
func (a *absences) writeBacklogCopy(c *backlogCopy) {
	if c == nil {
		return
	}
	var err error
	if c.runs, err = c.file.Write(c.excerpt.Each, a.sizes.snapshotChunk); err != nil {
		a.cfg.Logger.Warn("cannot keep the log for replicas that are behind, so they will need snapshots", "error", err)
	}
}

// endBacklogCopy returns how much of the log must stay because it has not been copied.
func (a *absences) endBacklogCopy(c *backlogCopy) (keepBytes int64) {
	if c == nil {
		return 0
	}
	if a.backlog.Add(c.file, c.runs); a.backlogRoom() == 0 {
		return 0
	}
	return c.excerpt.BytesAfter()
}

// backlogRoom returns how large the backlog may be. It leaves free as much as it takes, and is gone before the disk counts as full.
func (a *absences) backlogRoom() int64 {
	r := a.space.room
	switch {
	case r.short() || r.starved:
		return 0
	case a.cfg.Simulated || r == room{}:
		return 4 * a.sizes.logLimit
	}
	return int64(min(r.total/diskPerBacklog, r.free))
}

// trimBacklog drops what no voter needs, and then the oldest entries until the rest fits.
func (a *absences) trimBacklog() {
	for id := range a.backlog.Ranges() {
		if r := a.replicas.byID[id]; r != nil {
			a.trimBacklogOf(r)
		} else {
			a.backlog.Drop(id)
		}
	}
	for disk, memory := a.backlog.Size(); disk > a.backlogRoom() || memory > a.cfg.Memory/memoryPerBacklog; disk, memory = a.backlog.Size() {
		oldest := a.backlog.Oldest()
		a.cfg.Logger.Warn("there is no room to keep the log for replicas that are behind, so they will need snapshots", "ranges", len(oldest), "kept", disk)
		for _, id := range oldest {
			a.giveUp(id)
		}
	}
	maps.DeleteFunc(a.missed, func(id uint64, _ time.Duration) bool { return a.backlog.Last(id) == 0 })
	maps.DeleteFunc(a.givenUp, func(id uint64, _ bool) bool {
		return a.replicas.byID[id] == nil || a.replicas.byID[id].Group().Away() == 0
	})
	if unused := a.backlog.Unused(); len(unused) > 0 {
		a.tasks.Go(func() {
			for _, file := range unused {
				if err := file.Remove(); err != nil {
					a.cfg.Logger.Warn("cannot remove a file of the backlog; the next start will try again", "error", err)
				}
			}
		})
	}
}

func (a *absences) trimBacklogOf(r *replica.Replica) {
	id := r.Range().Id
	// Were each silence to start the wait again, a node that kept stalling or restarting would put an erasure off for ever.
	if _, known := a.missed[id]; !known || r.Group().Away() > 0 && !a.holdsUpScrub.Load() {
		a.missed[id] = a.leases.Now()
	}
	switch after, ok := a.lacked(r); {
	case !ok:
		a.backlog.Drop(id)
	case a.backlog.RangeBytes(id, after) > int64(r.Bytes()): // a snapshot is smaller
		a.giveUp(id)
	default:
		a.backlog.Trim(id, after)
	}
}

func (a *absences) giveUp(rangeID uint64) {
	a.backlog.Drop(rangeID)
	a.givenUp[rangeID] = true
}
