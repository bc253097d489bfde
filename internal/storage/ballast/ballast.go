// Package ballast keeps a node alive on a disk that something else has filled.
//
// A node refuses users' writes long before its disk is full, but it must go on logging promises and
// elections in order to serve reads. So it holds some space in files of no content, and gives one up
// whenever such a write finds no room. They are many and small, because the other program may take
// most of each. A larger reserve (reserve.go) goes first, and lets deleting make room.
package ballast

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pieces     = 32
	pieceBytes = 2 << 20
)

// FS is a file system whose writes draw on the ballast, and then wait, rather than fail for lack of room.
type FS struct {
	vfs.FS
	dir    string
	exempt func(name string) bool
	wait   func() bool

	mu sync.Mutex
	// The pieces from held up are known not to exist.
	held int

	reserve reserve
}

// New keeps the ballast in dir. Once it is used up, a write calls wait and tries again, until wait returns false.
// Files that are exempt draw only on the reserve, and then fail: large ones, whose writer deletes them and tries again.
func New(fs vfs.FS, dir string, exempt func(name string) bool, wait func() bool) *FS {
	b := &FS{FS: fs, dir: dir, exempt: exempt, wait: wait, held: pieces}
	b.findReserve()
	return b
}

// Unwrap returns the file system beneath.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

func (fs *FS) piece(i int) string { return fs.PathJoin(fs.dir, fmt.Sprint(i)) }

// Spent reports whether some of the ballast has been given up since the last Fill.
func (fs *FS) Spent() bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.held < pieces
}

// Fill takes whatever space the ballast lacks. It need not be durable, for it is called at each start.
func (fs *FS) Fill() error {
	fs.mu.Lock()
	fs.held = pieces
	fs.mu.Unlock()
	err := fs.MkdirAll(fs.dir, 0o700)
	for i := 0; i < pieces && err == nil; i++ {
		err = fs.allocate(fs.piece(i), pieceBytes)
	}
	return err
}

func (fs *FS) allocate(name string, bytes int64) error {
	f, err := fs.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Preallocate(0, bytes), f.Close())
}

// release frees a piece, if there is one.
func (fs *FS) release() bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for fs.held > 0 {
		if fs.held--; fs.Remove(fs.piece(fs.held)) == nil {
			return true
		}
	}
	return false
}

// retry reports whether an operation that ended with err should be tried again.
func (fs *FS) retry(err error, exempt bool) bool {
	if exempt {
		return noRoom(err) && fs.releaseReserve()
	}
	return fs.Draw(err) || noRoom(err) && fs.wait()
}

// Draw frees a piece if err is for lack of room, and reports whether it has.
func (fs *FS) Draw(err error) bool { return noRoom(err) && (fs.releaseReserve() || fs.release()) }

func noRoom(err error) bool { return vfs.IsNoSpaceError(err) || errors.Is(err, syscall.EDQUOT) }

func (fs *FS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f, err := open()
	exempt := fs.exempt(name)
	for fs.retry(err, exempt) {
		f, err = open()
	}
	if err != nil {
		return nil, err
	}
	return file{f, fs, exempt}, nil
}

// Create makes a file.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// OpenReadWrite opens or makes a file.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

// file never repeats a sync, since one that fails may have dropped the data.
type file struct {
	vfs.File
	fs     *FS
	exempt bool
}

func (f file) Write(p []byte) (int, error) {
	return f.insist(func(done int) (int, error) { return f.File.Write(p[done:]) })
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	return f.insist(func(done int) (int, error) { return f.File.WriteAt(p[done:], offset+int64(done)) })
}

func (f file) Preallocate(offset, length int64) error {
	_, err := f.insist(func(int) (int, error) { return 0, f.File.Preallocate(offset, length) })
	return err
}

func (f file) insist(write func(done int) (int, error)) (done int, err error) {
	for again := true; again; again = f.fs.retry(err, f.exempt) {
		var n int
		n, err = write(done)
		done += n
	}
	return done, err
}
