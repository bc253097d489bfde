package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/ballast"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// What a store's folder holds.
const (
	engineFolder  = "data"
	logFolder     = "raft"
	backlogFolder = "backlog"
	ballastFolder = "ballast"
	mislaidFile   = "mislaid"
)

// roomRetry is the pause between tries of a write for which the disk has no room.
const roomRetry = 100 * time.Millisecond

// Damaged reports whether a failure of the store says that its files are damaged or lost.
func Damaged(err error) bool {
	return errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, mvcc.ErrCorrupt)
}

// openPair opens a log and its engine, and refuses one without the other: starting afresh would hide
// the loss. An engine is made first, then the log gets a clock bound, and only then the engine any record.
func openPair(dir string, l raftlog.Options, e mvcc.Options) (*raftlog.Log, *mvcc.Engine, error) {
	l.Dir = l.FS.PathJoin(dir, logFolder)
	log, err := raftlog.Open(l)
	if err != nil {
		return nil, nil, err
	}
	e.Dir, e.MustExist = e.FS.PathJoin(dir, engineFolder), log.ClockBound() != 0
	engine, err := mvcc.Open(e)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	if e.MustExist {
		return log, engine, nil
	}
	records, err := engine.Records()
	if len(records) > 0 {
		err = fmt.Errorf("%w: its files in %s are missing", raftlog.ErrCorrupt, l.Dir)
	}
	if err == nil {
		log.SetClockBound(1)
		log.Seal()
		_, err = log.Sync()
	}
	if err != nil {
		return nil, nil, errors.Join(err, log.Close(), engine.Close())
	}
	return log, engine, nil
}

// MakeRoom is Store.MakeRoom for the store in dir, before it is open.
func MakeRoom(fs vfs.FS, dir string, err error) bool {
	return ballast.New(fs, fs.PathJoin(dir, ballastFolder), nil, nil).Draw(err)
}

// Bootstrap durably creates a node's replicas of a new cluster's first ranges.
func Bootstrap(fs vfs.FS, dir string, ranges []*pb.Range) error {
	log, engine, err := openPair(dir, raftlog.Options{FS: fs}, mvcc.Options{FS: fs, ManualFlush: true})
	if err != nil {
		return err
	}
	batch := engine.NewBatch()
	for _, desc := range ranges {
		replica.Bootstrap(batch, desc)
	}
	return errors.Join(batch.Commit(), engine.Close(), log.Close())
}

func (s *Store) openFiles() (err error) {
	if err := s.absences.openBacklog(); err != nil {
		return err
	}
	d := &s.space
	// A simulated engine works outside simulated time, so only its log is watched.
	d.fs = s.disk.calls.FS(s.cfg.FS)
	engineFS := s.cfg.FS
	if !s.cfg.Simulated {
		d.ballast = ballast.New(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, ballastFolder), mvcc.IsDataFile, func() bool {
			// A node that is still starting could not be told to stop, so it fails instead.
			return s.disk.opened.Load() && sched.Sleep(s.ctx, s.rt, roomRetry)
		})
		d.fs = s.disk.calls.FS(d.ballast)
		engineFS = d.fs
		if kept := ballast.KeptForRoot(s.cfg.Dir); kept > leastReserve/4 {
			s.cfg.Logger.Warn("if a program of root's fills this disk, the node cannot use the space that it has set aside: "+
				"keep no blocks for root, with tune2fs -m 0 DEVICE", "kept", kept)
		}
	}
	s.log, s.engine, err = openPair(s.cfg.Dir,
		raftlog.Options{FS: d.fs, SegmentBytes: s.sizes.segment, CacheBytes: s.sizes.logCache, Fatal: s.cfg.Fatal},
		mvcc.Options{FS: engineFS, Memory: s.sizes.engine, Logger: s.cfg.Logger, ManualFlush: s.cfg.Simulated, Budget: s.budget, Fatal: s.cfg.Fatal, Tuning: s.cfg.Tuning})
	s.disk.opened.Store(true)
	return err
}
