package ballast

import (
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tight is a disk on which each deleted file makes room for one more byte.
type tight struct {
	vfs.FS
	room int
}

func (d *tight) Remove(name string) error {
	d.room++
	return d.FS.Remove(name)
}

func (d *tight) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return tightFile{f, d}, err
}

type tightFile struct {
	vfs.File
	disk *tight
}

func (f tightFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p[:min(len(p), f.disk.room)])
	if f.disk.room -= n; n < len(p) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestWritesUseTheBallastAndThenWait(t *testing.T) {
	disk, waits := &tight{FS: vfs.NewMem()}, 0
	fs := New(disk, "ballast", func(name string) bool { return name == "1.sst" }, func() bool {
		waits++
		disk.room++
		return waits <= 8
	})
	write := func(name, text string) error {
		f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = f.Write([]byte(text))
		}
		return err
	}
	if err := fs.Fill(); err != nil {
		t.Fatal(err)
	}
	if err := write("1.sst", "table"); !vfs.IsNoSpaceError(err) || fs.Spent() {
		t.Fatalf("a table's write ends with %v, and ballast spent is %v", err, fs.Spent())
	}
	const text = "0123456789abcdefghijklmnopqrstuvwxyzABCD" // eight more than the pieces
	if err := write("log", text); err != nil || waits != 8 || !fs.Spent() {
		t.Fatalf("the log's write ends with %v after %d waits", err, waits)
	}
	f, err := fs.Open("log")
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := io.ReadAll(f); string(got) != text {
		t.Errorf("the log holds %q", got)
	}
	if err := write("late", "x"); !vfs.IsNoSpaceError(err) {
		t.Errorf("once waiting is over, a write ends with %v", err)
	}
}
