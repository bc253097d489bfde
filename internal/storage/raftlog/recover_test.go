package raftlog

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// cachingFS keeps the writes to a log's first segment as Linux does. A sync that fails leaves them
// readable, but forgets that they are not on disk.
type cachingFS struct {
	*vfs.MemFS
	failing bool
	// lost holds the offsets of the bytes that are readable and will never be written out.
	dirty, lost map[int64]bool
}

func (c *cachingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.MemFS.OpenReadWrite(name, category)
	return cachedFile{f, c}, err
}

type cachedFile struct {
	vfs.File
	fs *cachingFS
}

func (f cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	for i := range int64(len(p)) {
		f.fs.dirty[offset+i] = true
		delete(f.fs.lost, offset+i)
	}
	return f.File.WriteAt(p, offset)
}

func (f cachedFile) SyncData() error {
	defer clear(f.fs.dirty)
	if f.fs.failing {
		f.fs.lost = maps.Clone(f.fs.dirty)
		return syscall.EIO
	}
	return f.File.SyncData()
}

func TestFramesOfAFailedSyncAreWrittenAgain(t *testing.T) {
	fs := &cachingFS{MemFS: vfs.NewCrashableMem(), dirty: map[int64]bool{}}
	l := must(Open(Options{FS: fs, Dir: "log"}))
	g := l.Group(1, 1, 0, 0)
	fill(g, 2)
	fs.failing = true
	g.Append(HardState{}, []*pb.LogEntry{entry(3, 1, payload(3))})
	l.Seal()
	if _, err := l.Sync(); err == nil {
		t.Fatal("the sync did not fail")
	}

	fs.failing = false
	if !holdsAll(must(Open(Options{FS: fs, Dir: "log"})), 3) {
		t.Fatal("the restart did not find the cached entry")
	}
	afterPowerLoss := fs.CrashClone(vfs.CrashCloneCfg{})
	data := must(afterPowerLoss.UnsafeGetFileDataBuffer("log/" + l.segments[0].name()))
	for offset := range fs.lost {
		data[offset] = 0
	}
	if !holdsAll(must(Open(Options{FS: afterPowerLoss, Dir: "log"})), 3) {
		t.Error("an entry that Open had returned as durable was lost with the power")
	}
}

func TestUnknownRecordIsNotTakenForDamage(t *testing.T) {
	fs := vfs.NewMem()
	l := must(Open(small(fs)))
	l.record(99, 1)
	check(t, l.Close())
	before := must(fs.List("log"))
	if _, err := Open(small(fs)); !errors.Is(err, pb.ErrUnknown) || errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
	if after := must(fs.List("log")); !slices.Equal(slices.Sorted(slices.Values(before)), slices.Sorted(slices.Values(after))) {
		t.Errorf("the files went from %v to %v", before, after)
	}
}
