// Package stall notices a disk that has stopped answering.
//
// A hung disk returns no error, and may hang only some calls: those of one compaction, or the reads of
// one sector. So FS keeps a list of the calls under way. Their ages are counted in looks at that list,
// not in time, so that a pause of the whole process is not held against the disk.
package stall

import (
	"container/list"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watch is the calls under way in some file systems. Its zero value is ready, and it is safe for concurrent use.
type Watch struct {
	mu    sync.Mutex
	looks int
	calls list.List // of call, oldest first
	// aside, if set, numbers the call that a thread is making past the file systems. It was last seen to be number.
	aside     func() (number uint32, ok bool)
	asideCall call
	number    uint32
}

// Follow has the calls that a thread makes for a path watched too.
func (w *Watch) Follow(path string, underWay func() (number uint32, ok bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.aside, w.asideCall.path = underWay, path
}

type call struct {
	path  string
	began int // in looks
}

// Look returns the file of the oldest call under way, and for how many earlier looks that call has been so.
func (w *Watch) Look() (path string, looks int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if oldest := w.calls.Front(); oldest != nil {
		c := oldest.Value.(call)
		path, looks = c.path, w.looks-c.began
	}
	if w.aside != nil {
		if number, ok := w.aside(); !ok || number != w.number {
			w.number, w.asideCall.began = number, w.looks
		} else if c := w.asideCall; w.looks-c.began > looks {
			path, looks = c.path, w.looks-c.began
		}
	}
	w.looks++
	return path, looks
}

func (w *Watch) begin(path string) *list.Element {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.calls.PushBack(call{path, w.looks})
}

func (w *Watch) end(c *list.Element) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls.Remove(c)
}

// FS returns a file system whose calls are watched.
func (w *Watch) FS(fs vfs.FS) vfs.FS { return watchedFS{fs, w} }

type watchedFS struct {
	vfs.FS
	w *Watch
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	defer fs.w.end(fs.w.begin(name))
	f, err := open()
	if err != nil {
		return nil, err
	}
	return file{f, fs.w, name}, nil
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs watchedFS) Link(oldname, newname string) error {
	defer fs.w.end(fs.w.begin(newname))
	return fs.FS.Link(oldname, newname)
}

func (fs watchedFS) Rename(oldname, newname string) error {
	defer fs.w.end(fs.w.begin(newname))
	return fs.FS.Rename(oldname, newname)
}

func (fs watchedFS) Remove(name string) error {
	defer fs.w.end(fs.w.begin(name))
	return fs.FS.Remove(name)
}

func (fs watchedFS) MkdirAll(dir string, perm os.FileMode) error {
	defer fs.w.end(fs.w.begin(dir))
	return fs.FS.MkdirAll(dir, perm)
}

func (fs watchedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.w.end(fs.w.begin(path))
	return fs.FS.GetDiskUsage(path)
}

type file struct {
	vfs.File
	w    *Watch
	path string
}

func (f file) Read(p []byte) (int, error) {
	defer f.w.end(f.w.begin(f.path))
	return f.File.Read(p)
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	defer f.w.end(f.w.begin(f.path))
	return f.File.ReadAt(p, offset)
}

func (f file) Write(p []byte) (int, error) {
	defer f.w.end(f.w.begin(f.path))
	return f.File.Write(p)
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	defer f.w.end(f.w.begin(f.path))
	return f.File.WriteAt(p, offset)
}

func (f file) Preallocate(offset, length int64) error {
	defer f.w.end(f.w.begin(f.path))
	return f.File.Preallocate(offset, length)
}

func (f file) Sync() error {
	defer f.w.end(f.w.begin(f.path))
	return f.File.Sync()
}

func (f file) SyncData() error {
	defer f.w.end(f.w.begin(f.path))
	return f.File.SyncData()
}

func (f file) SyncTo(length int64) (fullSync bool, err error) {
	defer f.w.end(f.w.begin(f.path))
	return f.File.SyncTo(length)
}

func (f file) Close() error {
	defer f.w.end(f.w.begin(f.path))
	return f.File.Close()
}
