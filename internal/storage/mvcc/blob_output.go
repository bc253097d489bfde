package mvcc

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1.7 survives a failed write to a blob file, but panics if the last write, the sync or the close fails.
// So it is never told of those. The last write waits for room, and any other failure stops the engine.
//
// A compaction that waits keeps its output, so that must be rare. A blob file has no buffer of ours, which would
// put errors off until the end, and each write first takes the room for a last one, where the file system can do that.

// blobTailBytes is the size of Pebble's own buffer, which is the most that its last write has.
const blobTailBytes = 4 << 10

// blobMagic ends every blob file.
var blobMagic = []byte("\xf0\x9f\xaa\xb3\xf0\x9f\xa6\x80")

// blobOutput is a blob file that is being written. The file beneath it pauses after a failed write.
type blobOutput struct {
	vfs.File
	name   string
	upkeep *upkeep
	// failures is told of a wait, so that the node knows of a quota.
	failures *failures
	size     int64
	// ending is set from the last write on.
	ending bool
}

// reserve takes the room for so many more bytes and then a tail. A file system that cannot do that goes without.
func (f *blobOutput) reserve(bytes int) error {
	if err := f.Preallocate(f.size, int64(bytes+blobTailBytes)); outOfSpace(err) {
		return pauseOn(err)
	}
	return nil
}

func (f *blobOutput) Write(p []byte) (int, error) {
	if f.ending = len(p) < blobTailBytes || len(p) == blobTailBytes && bytes.HasSuffix(p, blobMagic); f.ending {
		return len(p), f.check(f.writeTail(p))
	}
	if err := f.reserve(len(p)); err != nil {
		return 0, err
	}
	n, err := f.File.Write(p)
	f.size += int64(n)
	return n, err
}

func (f *blobOutput) writeTail(p []byte) error {
	u := f.upkeep
	for {
		n, err := f.File.Write(p)
		if p = p[n:]; !outOfSpace(err) {
			return err
		}
		if u.backgroundError(err); u.impatient.Load() {
			u.abandon()
		}
		f.failures.note(err)
	}
}

// check does not return if Pebble could not survive the error.
func (f *blobOutput) check(err error) error {
	if err != nil && f.ending {
		f.upkeep.options.Fatal(fmt.Errorf("storage cannot finish %s: %w", f.name, err))
		f.upkeep.abandon()
	}
	return err
}

func (f *blobOutput) Sync() error     { return f.check(f.File.Sync()) }
func (f *blobOutput) SyncData() error { return f.check(f.File.SyncData()) }
func (f *blobOutput) Close() error    { return f.check(f.File.Close()) }

func (f *blobOutput) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.check(err)
}

// abandon halts the calling flush or compaction for good, as a crash would. Engine.Close does not wait for it.
func (u *upkeep) abandon() {
	u.giveUp.Do(func() { close(u.stuck) })
	u.abandoning.Do(func() { close(u.abandoned) })
	select {}
}
