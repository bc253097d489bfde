//go:build linux && (amd64 || arm64)

package blocking

import (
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

func TestWriteAndSync(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	f, err := FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	a, b := Piece{[]byte("ab"), 3}, Piece{[]byte("cde"), 0}
	if tried, err := TryWriteAndSync(f, a, b); !tried || err != nil {
		t.Fatalf("it was tried: %t, with the error %v", tried, err)
	}
	if data, err := os.ReadFile(name); string(data) != "cdeab" {
		t.Errorf("the file has %q (%v)", data, err)
	}
	if err := WriteAndSync(f, a, Piece{b.Data, -1}); err == nil {
		t.Error("a write at a negative offset succeeded")
	}
	if err := f.Close(); err != nil {
		t.Error(err)
	}
}
