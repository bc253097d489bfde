package limits

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// memDisk is Pebble's disk in memory, whose WriteAt extends a file one byte at a time. Under the race
// detector that makes a disk of a few megabytes a second, which a node rightly calls slow.
type memDisk struct{ *vfs.MemFS }

func (d memDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.MemFS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	return memFile{f}, nil
}

func (memDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

type memFile struct{ vfs.File }

// WriteAt extends the file at once, with Write, which continues where the last Read ended.
func (f memFile) WriteAt(p []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if missing := offset + int64(len(p)) - info.Size(); missing > 0 {
		if _, err := io.Copy(io.Discard, f.File); err != nil {
			return 0, err
		}
		if _, err := f.Write(make([]byte, missing)); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(p, offset)
}
