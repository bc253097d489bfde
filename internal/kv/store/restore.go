package store

import (
	"errors"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// restoreReserve is the free space below which a restore gives up. The engine would wait for ever on a full disk.
const restoreReserve = 256 << 20

// Restoring is the files of a store that is being filled from a backup. Nothing serves from them yet.
type Restoring struct {
	Engine *mvcc.Engine
	cfg    Config
	log    *raftlog.Log
}

// OpenToRestore creates a store's files in an empty folder. Of cfg it uses FS, Dir, Logger, Memory, Tuning, Simulated and Fatal.
func OpenToRestore(cfg Config) (*Restoring, error) {
	log, engine, err := openPair(cfg.Dir, raftlog.Options{FS: cfg.FS},
		mvcc.Options{FS: cfg.FS, Memory: sizesFor(cfg).engine, Logger: cfg.Logger, ManualFlush: cfg.Simulated, Fatal: cfg.Fatal, Tuning: cfg.Tuning})
	if err != nil {
		return nil, err
	}
	engine.StopWaiting()
	return &Restoring{engine, cfg, log}, nil
}

// NewRestorer begins to fill a range with its history up to a timestamp, for a cluster of some version.
func (r *Restoring) NewRestorer(desc *pb.Range, upTo int64, version uint32) (*mvcc.Restorer, error) {
	return r.Engine.NewRestorer(desc, mvcc.ChangeIndexPlan{UpTo: upTo, ChunkBytes: sizesFor(r.cfg).indexChunk, NotesAdds: pb.GateAbridged.OpenAt(version)})
}

// CheckRoom fails with DISK_FULL if the disk is nearly full.
func (r *Restoring) CheckRoom() error {
	if r.cfg.Simulated {
		return nil
	}
	if usage, err := r.cfg.FS.GetDiskUsage(r.cfg.Dir); err == nil && usage.AvailBytes < restoreReserve {
		return pb.Errorf(pb.Code_DISK_FULL, "the disk has only %s left; restore onto more nodes, or larger disks", text.Bytes(usage.AvailBytes))
	}
	return nil
}

// Finish makes the data durable. The node's clock will start above a timestamp, whatever its wall clock says,
// so that no new write can be stamped beneath the restored ones.
func (r *Restoring) Finish(clock int64) error {
	r.log.SetClockBound(clock)
	r.log.Seal()
	_, err := r.log.Sync()
	return errors.Join(err, r.Engine.Flush())
}

// Close closes the files.
func (r *Restoring) Close() error { return errors.Join(r.Engine.Close(), r.log.Close()) }
