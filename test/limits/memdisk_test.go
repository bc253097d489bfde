//go:build integration

package limits

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// memDisk is a disk in memory on which a write costs one copy. Pebble's own visits each byte that is written, and copies a file
// as it grows. Under the race detector that makes a disk of a few megabytes a second, which a node rightly calls slow.
// So Pebble's disk keeps only the names, and each of its files holds the number of its contents.
type memDisk struct {
	*vfs.MemFS
	mu    sync.Mutex
	files []*contents
}

func (d *memDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.withContents(d.MemFS.Create(name, category))
}

func (d *memDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.withContents(d.MemFS.Open(name, opts...))
}

func (d *memDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.withContents(d.MemFS.OpenReadWrite(name, category, opts...))
}

func (d *memDisk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(to, category)
}

func (d *memDisk) Stat(name string) (vfs.FileInfo, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	return info, errors.Join(err, f.Close())
}

func (*memDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func (d *memDisk) withContents(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := f.Stat()
	if err != nil || info.IsDir() {
		return f, err
	}
	if info.Size() == 0 {
		if _, err := f.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(len(d.files))), 0); err != nil {
			return nil, err
		}
		d.files = append(d.files, &contents{})
	}
	var number [8]byte
	if _, err := f.ReadAt(number[:], 0); err != nil {
		return nil, err
	}
	return &memFile{File: f, contents: d.files[binary.BigEndian.Uint64(number[:])]}, nil
}

const pageBytes = 16 * kib

type contents struct {
	mu    sync.RWMutex
	pages [][]byte
	size  int64
}

type memFile struct {
	vfs.File
	*contents
	position int64
}

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	end := offset + int64(len(p))
	for f.size = max(f.size, end); int64(len(f.pages))*pageBytes < end; {
		f.pages = append(f.pages, make([]byte, pageBytes))
	}
	for at := offset; at < end; {
		at += int64(copy(f.pages[at/pageBytes][at%pageBytes:], p[at-offset:]))
	}
	return len(p), nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	at, end := offset, min(f.size, offset+int64(len(p)))
	for at < end {
		at += int64(copy(p[at-offset:end-offset], f.pages[at/pageBytes][at%pageBytes:]))
	}
	if n := int(at - offset); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *memFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *memFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *memFile) Stat() (vfs.FileInfo, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	info, err := f.File.Stat()
	return sizedInfo{info, f.size}, err
}

type sizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizedInfo) Size() int64 { return i.size }
