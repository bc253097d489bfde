package mvcc

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction drops only its references to large values. Their space comes back when Pebble rewrites their blob file.
// It reports a failed rewrite to one listener alone, leaves the output open and in place, and tries again at once.

const (
	// blobAge is how long a blob file is left alone, since all its values may yet go.
	blobAge = time.Minute
	// rewritePause follows a failed rewrite, and separates the reminders that Pebble gets to begin one.
	rewritePause = 5 * time.Second
)

// blobRewrites is what upkeep knows of the rewrites, of which Pebble runs one at a time.
type blobRewrites struct {
	// allowed is set once the blob files have been checked, and cleared for a while by a failure.
	allowed atomic.Bool
	// thorough is set while a scrub allows no garbage at all.
	thorough atomic.Bool
	// output is that of the rewrite under way, and abandoned that of one which has failed.
	output, abandoned atomic.Pointer[rewriteOutput]
	// next is when tendBlobs next acts, in Unix nanoseconds.
	next atomic.Int64
	// garbage is what tendBlobs last found, and changed is since when.
	garbage uint64
	changed time.Time
}

// rewriteOutput can be closed while Pebble's writer, which a failed rewrite does not stop, is still using it.
type rewriteOutput struct {
	vfs.File
	name   string
	mu     sync.Mutex
	closed bool
}

func (f *rewriteOutput) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return 0, fs.ErrClosed
	}
	return f.File.Write(p)
}

func (f *rewriteOutput) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.closed = true
	return f.File.Close()
}

// blobGarbageRatio is the share of the blob files' bytes above which Pebble rewrites them. At 1 it never does.
func (u *upkeep) blobGarbageRatio() float64 {
	switch {
	case !u.blobs.allowed.Load():
		return 1
	case u.blobs.thorough.Load():
		return 0
	case u.short.Load():
		return 1.0 / shortRatio
	}
	return 1.0 / busyRatio
}

func (u *upkeep) rewriteEnds(info pebble.BlobFileRewriteInfo) {
	output := u.blobs.output.Swap(nil)
	if u.notify(); info.Err == nil || errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		return
	}
	u.blobs.next.Store(time.Now().Add(rewritePause).UnixNano())
	u.blobs.abandoned.Store(output)
	u.blobs.allowed.Store(false)
	u.backgroundError(info.Err)
}

// reclaimBlobs takes one table down a level if it has a range deletion that may cover large values, and reports whether it did.
// Pebble's estimates leave those out, so a replica that has moved away would otherwise keep them for good.
func (u *upkeep) reclaimBlobs(ctx context.Context) (compacted bool, err error) {
	levels, err := u.db.SSTables()
	if err != nil {
		return false, err
	}
	var withBlobs []pebble.SSTableInfo
	var tables []candidate
	for level, inLevel := range slices.Backward(levels) {
		for _, t := range inLevel { // level 0 has the oldest first
			covered := func(older pebble.SSTableInfo) bool { return overlap(older, t) }
			// In level 0 the estimate also leaves out that level's other tables.
			deletes := t.TableStats.RangeDeletionsBytesEstimate > 0 || level == 0 && t.TableStats.NumDeletions > 0
			if deletes && level < len(levels)-1 && slices.ContainsFunc(withBlobs, covered) {
				tables = append(tables, candidate{first: t.Smallest.UserKey})
			}
			if len(t.GetBlobReferenceFiles()) > 0 {
				withBlobs = append(withBlobs, t)
			}
		}
	}
	if err = u.compactFirst(ctx, tables); outOfSpace(err) {
		return false, nil
	}
	return len(tables) > 0, err
}

// tendBlobs clears up after a failed rewrite, and if it is eager has Pebble begin one that is due.
func (u *upkeep) tendBlobs(eager bool) error {
	b := &u.blobs
	if f := b.abandoned.Swap(nil); f != nil {
		_ = f.Close() // its contents do not matter
		if err := u.options.FS.Remove(f.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	next := b.next.Load()
	if now := time.Now(); now.UnixNano() < next || !b.next.CompareAndSwap(next, now.Add(rewritePause).UnixNano()) {
		return nil
	}
	b.allowed.Store(true)
	m := u.db.Metrics()
	garbage := m.BlobFiles.ValueSize - min(m.BlobFiles.ValueSize, m.BlobFiles.ReferencedValueSize)
	if garbage != b.garbage {
		b.garbage, b.changed = garbage, time.Now()
	}
	// Every file has come of age by then, so that further reminders would only keep an idle node flushing.
	hopeful := u.short.Load() || time.Since(b.changed) < 2*blobAge
	if !eager || !hopeful || m.Compact.NumInProgress > 0 || float64(garbage) <= u.blobGarbageRatio()*float64(m.BlobFiles.ValueSize) {
		return nil
	}
	// Pebble looks at the files' ages only when its tables change, and a node that is full or idle may get no writes.
	if err := u.db.Set(formatKey, []byte(strconv.Itoa(formatVersion)), pebble.NoSync); err != nil {
		return err
	}
	_, err := u.db.AsyncFlush()
	return err
}
