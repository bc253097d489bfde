package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

func (f *fixture) blobFiles() (paths []string) {
	o := f.engine.options
	names, err := o.FS.List(o.Dir)
	f.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, blobSuffix) {
			paths = append(paths, o.FS.PathJoin(o.Dir, name))
		}
	}
	return slices.Sorted(slices.Values(paths))
}

func (f *fixture) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("waited in vain for %s", what)
		}
	}
}

const largeValues = 24

// openWithBlobs returns an engine that has been restarted since it stored some large values. Like a process,
// a test closes it only if it has not asked to stop.
func openWithBlobs(t *testing.T, fs vfs.FS) (f *fixture, stopsWith func(words ...string) error) {
	t.Parallel()
	f, _ = openFragile(t, fs, "data")
	f.fill("k", largeValues, 10, largeValue+1000)
	f.must(f.engine.Close())
	f, stopsWith = openFragile(t, fs, "data")
	t.Cleanup(f.engine.upkeep.stop)
	return f, stopsWith
}

// dropValues deletes one in so many of the large values, and compacts away the references to them.
func (f *fixture) dropValues(oneIn int) {
	for i := 0; i < largeValues; i += oneIn {
		f.put(fmt.Sprintf("k%06d", i), 20, gone, "")
	}
	f.view.Threshold = 20
	f.collect(0, 20, 5000, func() {})
	f.must(f.engine.compactAll())
}

func TestBlobFileLostWhileRunningIsNamed(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, fs vfs.FS, path string){
		"missing": func(f *fixture, fs vfs.FS, path string) { f.must(fs.Remove(path)) },
		"cut short": func(f *fixture, fs vfs.FS, path string) {
			f.rewriteFile(fs, path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"with a damaged index": func(f *fixture, fs vfs.FS, path string) {
			f.rewriteFile(fs, path, func(data []byte) []byte { data[len(data)-50]++; return data })
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			f, stopsWith := openWithBlobs(t, fs)
			path := f.blobFiles()[0]
			damage(f, fs, path)
			f.read(func(r *Reader) {
				if _, err := r.Get([]byte("k000000"), 10); err == nil {
					t.Error("the value was read")
				}
			})
			if err := stopsWith(path); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%v is not taken for damage", err)
			}
		})
	}
}

func TestSizeCountsBlobFilesFromBeforeARestart(t *testing.T) {
	f, _ := openWithBlobs(t, vfs.NewMem())
	if size := f.engine.DiskBytes(); size < largeValues*largeValue {
		t.Errorf("the engine has %d bytes", size)
	}
	f.dropValues(1)
	f.await("the engine to be small", func() bool { return f.engine.DiskBytes() < largeValue })
	f.must(f.engine.Close())
}

// A single value is what remains when the files of the others came of age first.
func TestShortDiskGetsBackTheSpaceOfAFewLargeValues(t *testing.T) {
	for _, dropped := range []int{1, 3} {
		t.Run(fmt.Sprint(dropped), func(t *testing.T) {
			f, _ := openWithBlobs(t, vfs.NewMem())
			f.dropValues(largeValues / dropped)
			f.engine.SetRoom(0, true)
			f.await("the space", func() bool { return f.engine.db.Metrics().BlobFiles.LiveSize/largeValue == uint64(largeValues-dropped) })
			f.mustHold("k000001", 20)
			f.must(f.engine.Close())
		})
	}
}

func TestUnreadableBlobFileStopsItsRewriteAndTheEngine(t *testing.T) {
	var failing atomic.Bool
	f, stopsWith := openWithBlobs(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, blobSuffix) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	f.dropValues(8)
	failing.Store(true)
	f.engine.SetRoom(0, true)
	_ = stopsWith(blobSuffix, syscall.EIO.Error())
}

func TestRewriteWithoutRoomLeavesNoFileAndIsTriedAgain(t *testing.T) {
	var full atomic.Bool
	var tries atomic.Int32
	f, _ := openWithBlobs(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !full.Load() || !strings.HasSuffix(op.Path, blobSuffix):
		case op.Kind == errorfs.OpCreate:
			tries.Add(1)
		case op.Kind == errorfs.OpFileWrite:
			return syscall.ENOSPC
		}
		return nil
	})))
	before := f.blobFiles()
	full.Store(true)
	f.engine.SetRoom(0, true)
	f.dropValues(2)
	f.await("a rewrite", func() bool { return tries.Load() > 0 })
	f.await("its file to go", func() bool { return slices.Equal(f.blobFiles(), before) })
	full.Store(false)
	f.await("the space", func() bool { return f.engine.db.Metrics().BlobFiles.LiveSize < largeValues*largeValue*2/3 })
	f.mustHold("k000001", 20)
	f.must(f.engine.Close())
}

// blobQuota has room for so many bytes in each blob file.
type blobQuota struct {
	vfs.FS
	t              *testing.T
	room, refusals *atomic.Int64
}

type limitedBlob struct {
	vfs.File
	disk        blobQuota
	size, taken int64
}

func (d blobQuota) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, blobSuffix) {
		return file, err
	}
	return &limitedBlob{File: file, disk: d}, nil
}

func (f *limitedBlob) Preallocate(offset, length int64) error {
	if offset+length > max(f.taken, f.disk.room.Load()) {
		f.disk.refusals.Add(1)
		return syscall.ENOSPC
	}
	f.taken = max(f.taken, offset+length)
	return nil
}

func (f *limitedBlob) Write(p []byte) (int, error) {
	if err := f.Preallocate(f.size, int64(len(p))); err != nil && bytes.HasSuffix(p, blobMagic) {
		f.disk.t.Error("the last write has no room, at which Pebble would panic")
	} else if err != nil {
		return 0, err
	}
	f.size += int64(len(p))
	return f.File.Write(p)
}

func TestDiskMayEndAnywhereInABlobFile(t *testing.T) {
	for name, write := range map[string]func(*fixture){
		"random":       func(f *fixture) { f.fill("k", 1, 10, largeValue) },
		"compressible": func(f *fixture) { f.put("k000000", 10, strings.Repeat("v", largeValue), "") },
	} {
		flush := func(t *testing.T, room int64, fits bool) (size int64) {
			disk := blobQuota{vfs.NewMem(), t, new(atomic.Int64), new(atomic.Int64)}
			disk.room.Store(room)
			f, _ := openFragile(t, disk, "data")
			write(f)
			flushed := make(chan error)
			go func() { flushed <- f.engine.Flush() }()
			f.await("the flush to fail twice", func() bool { return fits || t.Failed() || disk.refusals.Load() > 1 })
			disk.room.Store(1 << 30)
			f.must(<-flushed)
			f.mustHold("k000000", 10)
			size = int64(f.engine.db.Metrics().BlobFiles.LiveSize)
			f.must(f.engine.Close())
			return size
		}
		t.Run(name, func(t *testing.T) {
			size := flush(t, 1<<30, true)
			for _, room := range []int64{0, size / 2, max(size-blobTailBytes, 0), size - 1} {
				flush(t, room, false)
			}
		})
	}
}

func TestSpaceOfARemovedReplicasLargeValuesComesBack(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted=", compacted), func(t *testing.T) {
			f, _ := openWithBlobs(t, vfs.NewMem())
			f.fill("l", 2, 10, largeValue)
			if f.must(f.engine.Flush()); compacted {
				f.must(f.engine.compactAll())
			}
			f.commit(func(b *Batch) { b.Clear(2, User, keys.Prefix([]byte("k00001"))) })
			f.await("the space", func() bool {
				return f.engine.db.Metrics().BlobFiles.LiveSize/largeValue == largeValues+2-10
			})
			f.mustHold("k000001", 20)
			f.must(f.engine.Close())
		})
	}
}
