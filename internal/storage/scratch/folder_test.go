package scratch

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFileIsUsableAndHasNoName(t *testing.T) {
	folder := &Folder{FS: vfs.Default, Dir: t.TempDir()}
	file, err := folder.Create()
	if err != nil {
		t.Fatal(err)
	}
	got := make([]byte, 4)
	_, wrote := file.WriteAt([]byte("data"), 8192)
	_, read := file.ReadAt(got, 8192)
	names, listed := os.ReadDir(folder.Dir)
	if err := errors.Join(wrote, read, listed, file.Close()); err != nil || string(got) != "data" || len(names) > 0 || folder.HasRoom(1<<60) {
		t.Errorf("it read %q, and the folder has %v: %v", got, names, err)
	}
}
