package mvcc

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// openFragile returns a fixture with Pebble's own background work, and a way to wait for the failure that stops it.
func openFragile(t *testing.T, fs vfs.FS, dir string) (f *fixture, stopsWith func(words ...string) error) {
	failures := make(chan error, 1)
	engine, err := Open(Options{FS: fs, Dir: dir, blobAge: 2 * time.Second, Fatal: func(err error) {
		select {
		case failures <- err:
		default:
		}
	}})
	f = &fixture{t: t, engine: engine}
	f.must(err)
	return f, func(words ...string) error {
		t.Helper()
		select {
		case err := <-failures:
			for _, word := range words {
				if !strings.Contains(err.Error(), word) {
					t.Errorf("it stopped with %q, which lacks %q", err, word)
				}
			}
			return err
		case <-time.After(time.Minute):
			t.Fatal("the engine has not asked to stop")
			return nil
		}
	}
}

func TestUnreadableSectorStopsTheEngine(t *testing.T) {
	var failing atomic.Bool
	f, stopsWith := openFragile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && IsDataFile(op.Path) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})), "data")
	failing.Store(true)
	for at := range int64(6) { // enough for a compaction
		f.fill("k", 100, 1+at, 100)
		_ = f.engine.FlushSeldom() // it fails once the engine has
	}
	if err := stopsWith(".sst", syscall.EIO.Error()); errors.Is(err, ErrCorrupt) {
		t.Errorf("%v is taken for damage", err)
	}
	failing.Store(false)
	f.must(f.engine.Close())
}

func TestDamagedLargeValueStopsTheEngineAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, _ := openFragile(t, nil, dir)
		f.fill("k", 1, 10, 4<<20)
		f.must(f.engine.Close())
		blobs, err := filepath.Glob(filepath.Join(dir, "*"+blobSuffix))
		f.must(err)
		data, err := os.ReadFile(blobs[0])
		f.must(err)
		data[len(data)/2] ^= 0xff
		f.must(os.WriteFile(blobs[0], data, 0o600))

		f, stopsWith := openFragile(t, nil, dir)
		began := time.Now()
		f.read(func(r *Reader) {
			// Pebble reports a bad checksum only after it has summed the block 300,000 times, so it must never see this one.
			if _, err := r.Get([]byte("k000000"), 10); !errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) {
				t.Errorf("the read gave %v, and not the engine's own error", err)
			}
		})
		if err := stopsWith(blobs[0], "fails its checksum"); !errors.Is(err, ErrCorrupt) || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		f.must(f.engine.Close())
	})
}

// Pebble's reads of this size must all be whole blocks, or a sound file would be taken for a damaged one.
func TestSoundLargeBlocksPass(t *testing.T) {
	engine, err := Open(Options{Dir: t.TempDir(), Fatal: func(err error) { t.Error(err) }})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	for at, size := range []int{largeBlock, largeValue - 100, largeValue, 4 << 20} {
		f.fill("large", 4, int64(1+at), size)
		f.fill("many", 100_000, int64(1+at), 1) // for large filters and indexes
		f.must(engine.Flush())
	}
	f.must(engine.compactAll())
	out, err := engine.NewOutgoing(2, User, nil)
	for last := false; err == nil && !last; {
		_, last, err = out.Next(1 << 20)
	}
	f.must(errors.Join(err, engine.Close()))
}

// scarceFS has as much room as it is told.
type scarceFS struct {
	vfs.FS
	free *atomic.Uint64
}

func (fs scarceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestDeletedDataIsReclaimedAfterARestartOnceThereIsRoomToCompact(t *testing.T) {
	fs := scarceFS{vfs.NewMem(), new(atomic.Uint64)}
	f, _ := openFragile(t, fs, "data")
	f.view.Threshold = 20
	f.fill("k", 1000, 10, 4000)
	f.fill("k", 1000, 20, 1000)
	f.must(f.engine.compactAll())
	size := func() int64 { return f.engine.db.Metrics().Total().TablesSize }
	before := size()
	f.engine.SetRoom(1<<20, false)
	f.collect(0, 20, 5000, func() {})
	f.must(f.engine.Close())

	f, _ = openFragile(t, fs, "data")
	f.engine.SetRoom(1<<20, true)
	if time.Sleep(2 * reclaimEvery); size() < before {
		t.Errorf("a compaction took the last of the disk: the tables went from %d bytes to %d", before, size())
	}
	fs.free.Store(2 << 20)
	for deadline := time.Now().Add(10 * time.Second); size() > before/3; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tables went from %d bytes only to %d", before, size())
		}
	}
	f.must(f.engine.Close())
}

func TestEngineThatCannotFlushSaysSo(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			var failing atomic.Bool
			f, _ := openFragile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && op.Kind == errorfs.OpCreate && IsDataFile(op.Path) {
					return &os.PathError{Op: "open", Path: op.Path, Err: errno}
				}
				return nil
			})), "data")
			failing.Store(true)
			f.put("k", 10, "v", "")
			flushed := make(chan error)
			go func() { flushed <- f.engine.Flush() }()
			f.await("the engine to be stuck", func() bool { return errors.Is(f.engine.Stuck(), errno) })
			failing.Store(false)
			f.must(<-flushed)
			f.await("the engine to recover", func() bool { return f.engine.Stuck() == nil })
			f.must(f.engine.Close())
		})
	}
}
