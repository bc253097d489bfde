package mvcc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

// SetRoom says how many bytes of the disk compactions and snapshots must leave free, and whether
// it is so short of room that deleted data should be compacted away at once.
func (e *Engine) SetRoom(floor uint64, short bool) {
	e.upkeep.floor.Store(floor)
	if e.upkeep.short.Swap(short) != short {
		e.upkeep.notify()
	}
}

// TransientBytes returns the space that compactions have taken and will give back.
func (e *Engine) TransientBytes() uint64 {
	if e.options.ManualFlush {
		return 0
	}
	return e.upkeep.transientBytes()
}

func (u *upkeep) transientBytes() uint64 {
	m := u.db.Metrics()
	return uint64(m.Compact.InProgressBytes) + m.Table.Local.ObsoleteSize + m.BlobFiles.Local.ObsoleteSize
}

// UnflushedBytes returns about how much space the batches that are only in memory have yet to take.
func (e *Engine) UnflushedBytes() uint64 {
	stored := e.upkeep.stored.Load()
	return e.upkeep.written.Load() - stored
}

// Starved reports whether compactions keep failing for lack of room. Pebble tries the same one again before any other.
func (e *Engine) Starved() bool { return outOfSpace(e.upkeep.failedCompactions.lasting()) }

// Reclaiming reports whether deleted data's space is on its way back.
func (e *Engine) Reclaiming() bool { return e.upkeep.garbage.working.Load() }

// Stuck returns why the engine can take no more data, if its flushes keep failing, or its compactions do and it is
// behind. The free bytes do not show that: a disk may be out of inodes or over a quota, or the process out of descriptors.
func (e *Engine) Stuck() error {
	if e.options.ManualFlush {
		return nil
	}
	if err := e.upkeep.failedFlushes.lasting(); err != nil || e.Pressure() < 1 {
		return err
	}
	return e.upkeep.failedCompactions.lasting()
}

// stuckAfter is how long one kind of work must have been failing.
const stuckAfter = time.Second

// failures is the present run of failures of one kind of work.
type failures struct{ first atomic.Pointer[failure] }

type failure struct {
	err error
	at  time.Time
}

// note is told how each try ended. Pebble also gives errors for work that was cancelled, or had nothing to write.
func (f *failures) note(err error) {
	if errno, refused := errors.AsType[syscall.Errno](err); refused {
		f.first.CompareAndSwap(nil, &failure{errno, time.Now()})
	} else {
		f.first.Store(nil)
	}
}

func (f *failures) lasting() error {
	if first := f.first.Load(); first != nil && time.Since(first.at) >= stuckAfter {
		return first.err
	}
	return nil
}

// checkFloor fails a table that would take the last of the disk from flushes and the Raft log.
func (u *upkeep) checkFloor() error {
	floor := u.floor.Load()
	if u.narrow.indivisible.Load() {
		floor /= 4
	}
	if usage, err := u.options.FS.GetDiskUsage(u.options.Dir); err == nil && usage.AvailBytes < floor {
		return fmt.Errorf("only %d bytes are free: %w", usage.AvailBytes, syscall.ENOSPC)
	}
	return nil
}

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
