// Package scratch gives package spill files in a node's data folder. It is apart so that clients need not import Pebble.
package scratch

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Folder is a spill.Disk. Its files have no names, so a crash leaves none of them behind.
type Folder struct {
	FS  vfs.FS
	Dir string

	mu sync.Mutex
}

// fileName is what a file is called between being made and being unlinked.
const fileName = "scratch"

// mostSpared is the free space that scratch files leave, unless that is more than an eighth of the disk.
const mostSpared = 256 << 20

// Create implements spill.Disk.
func (f *Folder) Create() (spill.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	name := f.FS.PathJoin(f.Dir, fileName)
	file, err := f.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	} else if err := f.FS.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// HasRoom implements spill.Disk. A file system that does not say is taken to have it.
func (f *Folder) HasRoom(bytes int64) bool {
	usage, err := f.FS.GetDiskUsage(f.Dir)
	return err != nil || usage.AvailBytes >= uint64(bytes)+min(mostSpared, usage.TotalBytes/8)
}
