package ballast

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomy is a tight disk that says that it has a GiB free.
type roomy struct{ *tight }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30}, nil
}

func withReserve(disk vfs.FS, dir string) (fs *FS, heldPieces func() uint64) {
	fs = New(roomy{&tight{FS: disk}}, dir, func(string) bool { return true }, nil)
	return fs, func() uint64 {
		usage, _ := fs.GetDiskUsage(dir)
		return (usage.AvailBytes - 1<<30) / reservePieceBytes
	}
}

func TestReserveCountsAsFreeAndTablesDrawOnIt(t *testing.T) {
	dir := t.TempDir()
	fs, held := withReserve(vfs.Default, dir)
	if err := fs.allocate(fs.reservePiece(0), reservePieceBytes); errors.Is(err, errors.ErrUnsupported) || !fs.takesSpace(0) {
		t.Skipf("this file system sets no space aside: %v", err)
	}
	expect := func(when string, pieces uint64) {
		t.Helper()
		if held() != pieces {
			t.Fatalf("%s, %d pieces are held, want %d", when, held(), pieces)
		}
	}
	fs.Reserve(6 * reservePieceBytes)
	expect("at first", 6)
	fs.Reserve(3 * reservePieceBytes)
	expect("with less wanted", 4)
	if err := errors.Join(os.Remove(fs.reservePiece(3)), os.WriteFile(fs.reservePiece(3), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	fs, held = withReserve(vfs.Default, dir)
	expect("after a restart with one piece copied", 3)

	table, err := fs.Create(filepath.Join(dir, "1.sst"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if n, err := table.Write([]byte("table")); n != 3 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the table took %d bytes, and then %v", n, err)
	}
	expect("at last", 0)
}

func TestFilesThatTakeNoSpaceAreNoReserve(t *testing.T) {
	fs, held := withReserve(vfs.NewMem(), "")
	if fs.Reserve(4 * reservePieceBytes); held() != 0 {
		t.Errorf("%d pieces are held", held())
	}
}
