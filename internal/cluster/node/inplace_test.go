package node

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// tearingFS garbles and fails a write in place, after letting so many through.
type tearingFS struct {
	vfs.FS
	sound int
}

type tearingFile struct {
	vfs.File
	fs *tearingFS
}

func (t *tearingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(name, category, opts...)
	return tearingFile{file, t}, err
}

func (t tearingFile) WriteAt(p []byte, at int64) (int, error) {
	if t.fs.sound--; t.fs.sound >= 0 {
		return t.File.WriteAt(p, at)
	}
	_, _ = t.File.WriteAt(slices.Repeat([]byte{0xff}, len(p)), at)
	return 0, syscall.EIO
}

func TestFileWrittenInPlaceSurvivesTornWrites(t *testing.T) {
	for plan := range 3 * 3 * 3 { // each of three updates tears its first write, its second or neither
		fs := &tearingFS{FS: vfs.NewMem()}
		f, durable := &folder{fs: fs}, uint64(0)
		for number, rest := uint64(1), plan; number <= 4; number++ {
			if f.writeInPlace(epochFile, &pb.Epoch{Number: number}) == nil {
				durable = number
			}
			var got pb.Epoch
			if err := f.readInPlace(epochFile, &got); err != nil || got.Number < durable {
				t.Fatalf("plan %d: after epoch %d was stored, the file gives %d, %v", plan, durable, got.Number, err)
			}
			fs.sound, rest = rest%3, rest/3
		}
	}
}

func TestFileWithNoWholeCopyIsCorrupt(t *testing.T) {
	for _, size := range []int{0, 1, 2 * copySize} {
		f := &folder{fs: vfs.NewMem()}
		if err := f.replace(epochFile, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		if err := f.readInPlace(epochFile, &pb.Epoch{}); err == nil || !strings.Contains(err.Error(), "is corrupt") {
			t.Errorf("%d zero bytes give %v", size, err)
		}
	}
}
