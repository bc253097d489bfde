package mvcc

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestTail is far more than one edit of Pebble's manifest, and each is synced before the next is written.
const manifestTail = 4 << 20

// rewriteManifests makes the manifest's last edit durable. It may be only in the kernel's cache, even
// counted clean if its sync failed, and Pebble would delete the tables that it replaces as soon as it opens.
func rewriteManifests(fsys vfs.FS, dir string) error {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, manifestPrefix) {
			err = rewriteTail(fsys, fsys.PathJoin(dir, name))
		}
	}
	return err
}

func rewriteTail(fsys vfs.FS, path string) (err error) {
	file, err := fsys.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	tail := make([]byte, min(info.Size(), manifestTail))
	offset := info.Size() - int64(len(tail))
	if _, err := file.ReadAt(tail, offset); err != nil {
		return err
	}
	if _, err := file.WriteAt(tail, offset); err != nil {
		return err
	}
	return file.SyncData()
}
