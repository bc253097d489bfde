package mvcc

import (
	"errors"
	"fmt"
	"syscall"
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
	m := e.db.Metrics()
	return uint64(m.Compact.InProgressBytes) + m.Table.Local.ObsoleteSize + m.BlobFiles.Local.ObsoleteSize
}

// Reclaiming reports whether deleted data's space is on its way back.
func (e *Engine) Reclaiming() bool { return e.upkeep.garbage.working.Load() }

// checkFloor fails a table that would take the last of the disk from flushes and the Raft log.
func (u *upkeep) checkFloor() error {
	if usage, err := u.options.FS.GetDiskUsage(u.options.Dir); err == nil && usage.AvailBytes < u.floor.Load() {
		return fmt.Errorf("only %d bytes are free: %w", usage.AvailBytes, syscall.ENOSPC)
	}
	return nil
}

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
