package store

import (
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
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

type absences struct {
	backlog *backlog.Backlog
	// missed is when each range with a backlog last had a silent voter.
	missed map[uint64]time.Duration
	// givenUp has the ranges whose backlog was dropped while a voter needed it. That voter needs a snapshot, so there is no use in keeping more.
	givenUp map[uint64]bool
}

func (s *Store) openBacklog() (err error) {
	s.absences = absences{missed: map[uint64]time.Duration{}, givenUp: map[uint64]bool{}}
	// It never draws on the ballast, and a slow read of it is no stall of the disk.
	s.absences.backlog, err = backlog.Open(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, backlogFolder))
	return err
}

// lacked reports whether some voter of a range may lack entries that this replica has applied, and if so an index before all of them.
func (s *Store) lacked(r *replica.Replica) (after uint64, ok bool) {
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
	at, ok := s.absences.missed[r.Range().Id]
	return 0, ok && s.now()-at < s.catchUpTime()
}

// catchUpTime is how long a follower goes on with a backlog once no voter is silent. Only the leader knows who has caught up.
func (s *Store) catchUpTime() time.Duration {
	if s.cfg.Simulated {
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

// planBacklogCopy chooses them. It returns nil if no voter lacks any.
func (s *Store) planBacklogCopy() *backlogCopy {
	if s.backlogRoom() == 0 || s.version.Load() < pb.Version4 {
		return nil
	}
	a, excerpt, wanted := &s.absences, s.log.Excerpt(s.logKeep()), false
	for r := range s.loop.replicas.all() {
		id := r.Range().Id
		if after, ok := s.lacked(r); ok && !a.givenUp[id] {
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
func (s *Store) writeBacklogCopy(c *backlogCopy) {
	if c == nil {
		return
	}
	var err error
	if c.runs, err = c.file.Write(c.excerpt.Each, s.sizes.snapshotChunk); err != nil {
		s.cfg.Logger.Warn("cannot keep the log for replicas that are behind, so they will need snapshots", "error", err)
	}
}

// endBacklogCopy returns how much of the log must stay because it has not been copied.
func (s *Store) endBacklogCopy(c *backlogCopy) (keepBytes int64) {
	if c == nil {
		return 0
	}
	if s.absences.backlog.Add(c.file, c.runs); s.backlogRoom() == 0 {
		return 0
	}
	return c.excerpt.BytesAfter()
}

// backlogRoom returns how large the backlog may be. It leaves free as much as it takes, and is gone before the disk counts as full.
func (s *Store) backlogRoom() int64 {
	r := s.disk.room
	switch {
	case r.short() || r.starved:
		return 0
	case s.cfg.Simulated || r == room{}:
		return 4 * s.sizes.logLimit
	}
	return int64(min(r.total/diskPerBacklog, r.free))
}

// trimBacklog drops what no voter needs, and then the oldest entries until the rest fits.
func (s *Store) trimBacklog() {
	a := &s.absences
	for id := range a.backlog.Ranges() {
		if r := s.loop.replicas.byID[id]; r != nil {
			s.trimBacklogOf(r)
		} else {
			a.backlog.Drop(id)
		}
	}
	for disk, memory := a.backlog.Size(); disk > s.backlogRoom() || memory > s.cfg.Memory/memoryPerBacklog; disk, memory = a.backlog.Size() {
		oldest := a.backlog.Oldest()
		s.cfg.Logger.Warn("there is no room to keep the log for replicas that are behind, so they will need snapshots", "ranges", len(oldest), "kept", disk)
		for _, id := range oldest {
			a.giveUp(id)
		}
	}
	maps.DeleteFunc(a.missed, func(id uint64, _ time.Duration) bool { return a.backlog.Last(id) == 0 })
	maps.DeleteFunc(a.givenUp, func(id uint64, _ bool) bool {
		return s.loop.replicas.byID[id] == nil || s.loop.replicas.byID[id].Group().Away() == 0
	})
	if unused := a.backlog.Unused(); len(unused) > 0 {
		s.tasks.Go(func() {
			for _, file := range unused {
				if err := file.Remove(); err != nil {
					s.cfg.Logger.Warn("cannot remove a file of the backlog; the next start will try again", "error", err)
				}
			}
		})
	}
}

func (s *Store) trimBacklogOf(r *replica.Replica) {
	a, id := &s.absences, r.Range().Id
	if _, known := a.missed[id]; !known || r.Group().Away() > 0 {
		a.missed[id] = s.now()
	}
	switch after, ok := s.lacked(r); {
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
