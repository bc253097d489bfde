//go:build linux && (amd64 || arm64)

package blocking

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Collections scan the stacks of goroutines that are in the calls.
func TestFilesWorkDuringCollections(t *testing.T) {
	var writers sync.WaitGroup
	for range 4 {
		name := filepath.Join(t.TempDir(), "file")
		writers.Go(func() {
			for range 20 {
				f, err := FS.Create(name, vfs.WriteCategoryUnspecified)
				if err != nil {
					t.Error(err)
					return
				}
				_, writeErr := f.Write([]byte("data"))
				_, rangeErr := f.SyncTo(4)
				if err := errors.Join(writeErr, rangeErr, f.SyncData(), f.Close(), FS.Remove(name)); err != nil {
					t.Error(err)
				}
				if err := FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("removing the file again: %v", err)
				}
				runtime.GC()
			}
		})
	}
	writers.Wait()
}

func TestFailuresAreReported(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := FS.OpenReadWrite(pipe, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := f.SyncData(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("syncing a pipe: %v", err)
	}
	if _, err := f.SyncTo(1); err == nil {
		t.Error("syncing part of a pipe succeeded")
	}
	if err := errors.Join(f.Close(), FS.Remove(pipe), FS.Remove(dir)); err != nil {
		t.Fatal(err)
	}
	if err := f.SyncData(); err == nil {
		t.Error("syncing a closed file succeeded")
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the removed folder: %v", err)
	}
}

// throughThread has a thread make a write, and closes it, which waits for that.
func throughThread(t *testing.T, f vfs.File, a, b Piece) *Write {
	w, thread := &Write{File: f, Pieces: [...]Piece{a, b}}, NewThread(func(int) bool { return true })
	if !thread.Start(w) {
		t.Fatal("the thread refused the write")
	}
	if err := thread.Close(); err != nil {
		t.Fatal(err)
	}
	return w
}

// elsewhere has the descriptor of one file, and the ordinary calls of another.
type elsewhere struct {
	vfs.File
	fd uintptr
}

func (f elsewhere) Fd() uintptr { return f.fd }

func TestThreadWritesAndSyncs(t *testing.T) {
	open := func(name string) vfs.File {
		f, err := FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = f.Close() })
		return f
	}
	for _, c := range []struct {
		name, device, want string
		ready              bool
		err                error
	}{
		{name: "a file", want: "cdeab", ready: true},
		{name: "writes that find no room are made again", device: "/dev/full", want: "cdeab"},
		{name: "a sync that fails is not", device: "/dev/null", ready: true, err: syscall.EINVAL},
	} {
		name := filepath.Join(t.TempDir(), "file")
		f := open(name)
		if c.device != "" {
			f = elsewhere{f, open(c.device).Fd()}
		}
		w := throughThread(t, f, Piece{bytes.Clone([]byte("ab")), 3}, Piece{bytes.Clone([]byte("cde")), 0})
		ready, err := w.Ready(), w.Finish()
		if data, _ := os.ReadFile(name); ready != c.ready || !errors.Is(err, c.err) || string(data) != c.want {
			t.Errorf("%s: the write was ready: %t, and ended with %v and the contents %q", c.name, ready, err, data)
		}
	}
}

func TestWriteThatFailsAgainIsReported(t *testing.T) {
	f, err := FS.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if throughThread(t, f, Piece{bytes.Clone([]byte("ab")), 3}, Piece{bytes.Clone([]byte("cde")), -1}).Finish() == nil {
		t.Error("a write at a negative offset succeeded")
	}
}
