//go:build linux && (amd64 || arm64)

package blocking

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

// FS is vfs.Default, but for how it waits for syncs and deletions.
var FS vfs.FS = system{vfs.Default}

type system struct{ vfs.FS }

func (s system) Unwrap() vfs.FS { return s.FS }

func (s system) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(name, category)
	return wrap(name, f, err)
}

func (s system) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(name, category, opts...)
	return wrap(name, f, err)
}

// Remove leaves folders, and the wording of every failure, to the ordinary call.
func (s system) Remove(name string) error {
	here := unix.AT_FDCWD
	if path, err := unix.BytePtrFromString(name); err == nil && kernel.Slow(unix.SYS_UNLINKAT, uintptr(here), uintptr(unsafe.Pointer(path)), 0, 0) == 0 {
		return nil
	}
	return s.FS.Remove(name)
}

type file struct {
	vfs.File
	name string
}

func wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{f, name}, nil
}

func (f file) SyncData() error {
	if errno := kernel.Slow(unix.SYS_FDATASYNC, f.Fd(), 0, 0, 0); errno != 0 {
		return &os.PathError{Op: "fdatasync", Path: f.name, Err: errno}
	}
	return nil
}

// SyncTo starts writing the file's first bytes out, so that the final sync has little left. It makes nothing durable.
func (f file) SyncTo(length int64) (fullSync bool, err error) {
	switch errno := kernel.Slow(unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); errno {
	case 0:
		return false, nil
	case unix.ENOSYS, unix.EPERM: // an emulated or filtered kernel
		return f.File.SyncTo(length)
	default:
		return false, &os.PathError{Op: "sync_file_range", Path: f.name, Err: errno}
	}
}
