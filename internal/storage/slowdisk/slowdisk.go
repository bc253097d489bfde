// Package slowdisk gives a benchmark a disk that writes only so many bytes a second, as those of clouds do.
package slowdisk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// New returns files whose writes reach the disk only when they are synced, in one queue. With a rate of 0 it returns fs.
func New(fs vfs.FS, bytesPerSecond int64) vfs.FS {
	if bytesPerSecond <= 0 {
		return fs
	}
	return &disk{FS: fs, rate: bytesPerSecond}
}

type disk struct {
	vfs.FS
	rate int64

	mu sync.Mutex
	// free is when the queue will be empty.
	free time.Time
}

// enqueue returns when so many more bytes will have been written.
func (d *disk) enqueue(bytes int64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.free.Before(now) {
		d.free = now
	}
	d.free = d.free.Add(time.Duration(float64(bytes) / float64(d.rate) * float64(time.Second)))
	return d.free
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, opts...))
}

func (d *disk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d}, nil
}

type file struct {
	vfs.File
	disk  *disk
	dirty atomic.Int64
	// written is when what SyncTo last began will have been.
	written time.Time
}

// Fd hides the descriptor, through which the log's thread would go past the queue.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Write(p []byte) (int, error) {
	f.dirty.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

// SyncTo waits only for what the last one began, as on Linux.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	time.Sleep(time.Until(f.written))
	f.written = f.disk.enqueue(f.dirty.Swap(0))
	return f.File.SyncTo(length)
}

func (f *file) drain() { time.Sleep(time.Until(f.disk.enqueue(f.dirty.Swap(0)))) }

func (f *file) Sync() error {
	f.drain()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	f.drain()
	return f.File.SyncData()
}
