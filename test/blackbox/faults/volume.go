package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/ext4.h.
const (
	freeze          = 0xC0045877 // FIFREEZE
	thaw            = 0xC0045878 // FITHAW
	shutDown        = 0x8004587D // EXT4_IOC_SHUTDOWN
	withoutFlushing = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

// volumeBytes is far more than a node uses. The image is sparse.
const volumeBytes = 8 << 30

// volume is the folder at which an ext4 file system is mounted, from an image file beside it.
type volume string

func newVolume(dir string) (volume, error) {
	v := volume(dir)
	if err := errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(v.image(), nil, 0o600), os.Truncate(v.image(), volumeBytes)); err != nil {
		return v, err
	}
	if err := command("mkfs.ext4", "-q", v.image()); err != nil {
		return v, err
	}
	return v, v.mount()
}

func (v volume) image() string { return string(v) + ".img" }

// mount turns off what ext4 does for programs that forget to sync: its commit every 5 s, and its
// flush of a file that replaces another. The loop device goes with the mount.
func (v volume) mount() error {
	return command("mount", "-t", "ext4", "-o", "loop,discard,commit=600,noauto_da_alloc", v.image(), string(v))
}

func (v volume) unmount() error {
	return os.NewSyscallError("unmount "+string(v), unix.Unmount(string(v), 0))
}

func (v volume) sync() error { return command("sync", "--file-system", string(v)) }

// stall syncs, and then holds up every write until resume.
func (v volume) stall() error  { return v.control(freeze, 0) }
func (v volume) resume() error { return v.control(thaw, 0) }

func (v volume) filler() string { return filepath.Join(string(v), "filler") }

// fill takes all the free space, which costs the image nothing.
func (v volume) fill() error {
	f, err := os.Create(v.filler())
	if err != nil {
		return err
	}
	defer f.Close()
	if err := v.mounted(); err != nil {
		return err
	}
	if err := allocate(f, volumeBytes); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(fmt.Errorf("%s did not fill up", v), err)
	}
	return nil
}

func (v volume) empty() error { return errors.Join(os.Remove(v.filler()), v.sync()) }

// cutPower drops whatever the kernel has not yet written to the image.
func (v volume) cutPower() error { return v.control(shutDown, withoutFlushing) }

// restorePower has ext4 recover from its journal, as at boot.
func (v volume) restorePower() error {
	if err := v.unmount(); err != nil {
		return err
	}
	// A process that has begun a mount namespace meanwhile has a copy of the mount, which ends only with the folder.
	// While it lasts, mounting the image would bring the same dead file system back.
	if err := errors.Join(os.Remove(string(v)), os.Mkdir(string(v), 0o755)); err != nil {
		return err
	}
	return v.mount()
}

// mounted refuses a folder at which nothing is mounted: a fault would strike the file system around it.
func (v volume) mounted() error {
	var inside, outside unix.Stat_t
	if err := errors.Join(unix.Stat(string(v), &inside), unix.Stat(v.image(), &outside)); err != nil {
		return err
	}
	if inside.Dev == outside.Dev {
		return fmt.Errorf("%s is not mounted", v)
	}
	return nil
}

func (v volume) control(request uint, argument int) error {
	dir, err := os.Open(string(v)) // first, since an open folder keeps its mount
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := v.mounted(); err != nil {
		return err
	}
	return os.NewSyscallError("ioctl on "+string(v), unix.IoctlSetPointerInt(int(dir.Fd()), request, argument))
}

func command(name string, args ...string) error {
	if text, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", name, args, err, text)
	}
	return nil
}
