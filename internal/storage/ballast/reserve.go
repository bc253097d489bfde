package ballast

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Deleting needs room before it frees any: for the deletions, their flush and a compaction. So the node also keeps some
// of its free space in files, where no other program can take it. That space still counts as free, and any
// write that finds no room draws on it, so the rest of the node need not know.

const (
	reservePieceBytes = 8 << 20
	// reserveStep is how many pieces are taken at once, so that the caller is not held up.
	reserveStep = 8
)

type reserve struct {
	mu sync.Mutex
	// held is how many pieces there are, from 0 up. It changes under mu.
	held atomic.Uint64
	// futile is set once the file system has made a piece that takes no space.
	futile bool
}

func (fs *FS) reservePiece(i uint64) string { return fs.PathJoin(fs.dir, fmt.Sprint("free-", i)) }

// takesSpace reports whether a piece is there with all of its blocks. In a copy of the folder it has none.
func (fs *FS) takesSpace(i uint64) bool {
	info, err := fs.Stat(fs.reservePiece(i))
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Blocks*512 >= reservePieceBytes
}

func (fs *FS) findReserve() {
	for fs.takesSpace(fs.reserve.held.Load()) {
		fs.reserve.held.Add(1)
	}
}

// GetDiskUsage counts the reserve as free.
func (fs *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	held := fs.reserve.held.Load() * reservePieceBytes
	usage, err := fs.FS.GetDiskUsage(path)
	usage.AvailBytes, usage.UsedBytes = usage.AvailBytes+held, usage.UsedBytes-min(usage.UsedBytes, held)
	return usage, err
}

// Reserve takes a step towards holding so many of the free bytes. It leaves a piece's worth for writes under way.
// If it fails there is only less in reserve, until the next call.
func (fs *FS) Reserve(bytes uint64) {
	r, wanted := &fs.reserve, bytes/reservePieceBytes
	for range reserveStep {
		// One piece too many is kept, so that a size that wavers makes no work.
		held := r.held.Load()
		if moved := held > wanted+1 && fs.releaseReserve() || held < wanted && fs.growReserve(); !moved {
			return
		}
	}
}

func (fs *FS) growReserve() bool {
	r := &fs.reserve
	r.mu.Lock()
	defer r.mu.Unlock()
	if usage, err := fs.FS.GetDiskUsage(fs.dir); r.futile || err != nil || usage.AvailBytes < 2*reservePieceBytes {
		return false
	}
	next := r.held.Load()
	err := fs.allocate(fs.reservePiece(next), reservePieceBytes)
	if r.futile = errors.Is(err, errors.ErrUnsupported) || err == nil && !fs.takesSpace(next); r.futile || err != nil {
		_ = fs.Remove(fs.reservePiece(next)) // it may not have been made
		return false
	}
	r.held.Add(1)
	return true
}

// releaseReserve frees a piece, if there is one.
func (fs *FS) releaseReserve() bool {
	r := &fs.reserve
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.held.Load() > 0 {
		if fs.Remove(fs.reservePiece(r.held.Add(^uint64(0)))) == nil {
			return true
		}
	}
	return false
}
