package mvcc

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// refusingBlobs is a disk without fallocate, which fails one kind of call on blob files until it is mended.
func refusingBlobs(disk vfs.FS, kind errorfs.OpKind, err error) (fs vfs.FS, mend func()) {
	var mended atomic.Bool
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, blobSuffix):
		case op.Kind == errorfs.OpFilePreallocate:
			return syscall.EOPNOTSUPP
		case op.Kind == kind && !mended.Load():
			return err
		}
		return nil
	})), func() { mended.Store(true) }
}

// putTinyBlob writes a value that compresses so well that its file's first write is also its last.
func (f *fixture) putTinyBlob() { f.put("k", 10, strings.Repeat("v", largeValue), "") }

func TestBlobFilesEndWaitsForRoomWithoutFallocate(t *testing.T) {
	fs, mend := refusingBlobs(vfs.NewMem(), errorfs.OpFileWrite, syscall.EDQUOT)
	f, _ := openFragile(t, fs, "data")
	f.putTinyBlob()
	flushed := make(chan error)
	go func() { flushed <- f.engine.Flush() }()
	f.await("the engine to say why it is stuck", func() bool { return errors.Is(f.engine.Stuck(), syscall.EDQUOT) })
	mend()
	f.must(errors.Join(<-flushed, f.engine.Close()))
	f, _ = openFragile(t, fs, "data")
	f.mustHold("k", 10)
	f.must(f.engine.Close())
}

func TestEngineClosesWhileABlobFilesEndWaits(t *testing.T) {
	disk := vfs.NewCrashableMem()
	fs, _ := refusingBlobs(disk, errorfs.OpFileWrite, syscall.ENOSPC)
	f, _ := openFragile(t, fs, "data")
	f.put("earlier", 5, "v", "")
	f.must(f.engine.Flush())
	f.putTinyBlob()
	f.engine.StopWaiting()
	if err := f.engine.Flush(); !errors.Is(err, errStuck) {
		t.Errorf("the flush ended with %v", err)
	}
	f.must(f.engine.Close())
	f, _ = openFragile(t, disk.CrashClone(vfs.CrashCloneCfg{}), "data")
	f.mustHold("earlier", 10)
	f.must(f.engine.Close())
}

func TestFailureAtABlobFilesEndStopsTheEngineAndNamesTheFile(t *testing.T) {
	for kind, errno := range map[errorfs.OpKind]syscall.Errno{errorfs.OpFileWrite: syscall.EIO, errorfs.OpFileSyncData: syscall.ENOSPC} {
		fs, _ := refusingBlobs(vfs.NewMem(), kind, errno)
		f, stopsWith := openFragile(t, fs, "data")
		f.putTinyBlob()
		if err := f.engine.Flush(); !errors.Is(err, errStuck) {
			t.Errorf("the flush ended with %v", err)
		}
		_ = stopsWith(blobSuffix, errno.Error())
		f.must(f.engine.Close())
	}
}

// The floor is looked at whenever a file passes a multiple of writeBytes, which its last write can do.
func TestFloorDoesNotFailABlobFilesEnd(t *testing.T) {
	u := newUpkeep(Options{FS: scarceFS{vfs.NewMem(), new(atomic.Uint64)}}.withDefaults())
	u.floor.Store(1)
	file, err := bufferedFS{u.options.FS, u}.Create("1"+blobSuffix, compactionCategory)
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{writeBytes - 1, 100} {
		if _, err := file.Write(make([]byte, size)); err != nil {
			t.Errorf("a write of %d bytes: %v", size, err)
		}
	}
}
