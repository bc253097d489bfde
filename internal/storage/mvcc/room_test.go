package mvcc

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// smallDisk has as much free as its size leaves beside the engine's tables.
type smallDisk struct {
	vfs.FS
	size atomic.Uint64
}

func (d *smallDisk) used() (bytes uint64) {
	names, _ := d.List("data")
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin("data", name)); err == nil && IsDataFile(name) {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := d.size.Load()
	return vfs.DiskUsage{AvailBytes: size - min(size, d.used()), TotalBytes: size}, nil
}

func emptyOnSmallDisk(t *testing.T) (*fixture, *smallDisk) {
	t.Parallel()
	disk := &smallDisk{FS: vfs.NewMem()}
	disk.size.Store(1 << 30)
	engine, err := Open(Options{FS: disk, Dir: "data", Memory: 256 << 20})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	t.Cleanup(func() { f.must(engine.Close()) })
	return f, disk
}

// onSmallDisk returns an engine with four ranges of 4 MB, all in level 0.
func onSmallDisk(t *testing.T) (*fixture, *smallDisk) {
	f, disk := emptyOnSmallDisk(t)
	for id := range 4 {
		f.fill(fmt.Sprint(id), 4000, 10, 1000)
	}
	f.must(f.engine.Flush())
	return f, disk
}

func TestEmptySnapshotsMakeRoomWhereNothingCanBeCompacted(t *testing.T) {
	f, disk := onSmallDisk(t)
	disk.size.Store(disk.used() + 1<<20)
	f.engine.SetRoom(2<<20, true)
	for id := range uint64(4) {
		span := keys.Prefix(fmt.Append(nil, id))
		in := f.receive(2+id, span, nil)
		in.Cramped()
		_, err := in.Commit(span)
		f.must(err)
	}
	f.await("the space", func() bool { return disk.used() < 1<<20 })
}

// Pebble's estimate of what a table's deletions cover leaves out the rest of level 0.
func TestShortDiskGetsBackWhatIsClearedInLevel0(t *testing.T) {
	f, disk := onSmallDisk(t)
	f.engine.SetRoom(0, true)
	f.commit(func(b *Batch) { b.Clear(2, User, keys.Prefix([]byte("0"))) })
	f.await("the space", func() bool { return disk.used() < 13<<20 })
	if f.stored() != 12_000 {
		t.Errorf("%d versions are left", f.stored())
	}
}
