// Package smallfile reads and replaces files that are kept whole in memory.
package smallfile

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Read returns a file's contents.
func Read(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Unfinished ends the name of the file that a failed Replace may leave beside the old one.
const Unfinished = ".new"

// Replace gives a file new contents, atomically and durably.
func Replace(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path+Unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+Unfinished, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
