package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// descriptorPath matches the name of a process's open file, such as /dev/stdout leads to. It stands for
// a place in a stream, so the file behind it must be neither replaced nor written from its start.
var descriptorPath = regexp.MustCompile(`^(?:/dev|/proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// followLinks is filepath.EvalSymlinks, but it stops at a descriptorPath, and the file need not exist.
func followLinks(path string) string {
	for range 40 { // as many as Linux follows
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			break
		}
		path = filepath.Join(dir, name)
		target, err := os.Readlink(path)
		if err != nil || descriptorPath.MatchString(path) {
			break
		}
		if path = target; !filepath.IsAbs(target) {
			path = dir + string(filepath.Separator) + target
		}
	}
	return path
}

// ownDescriptor returns the open file of this process that path names, if it names one.
func ownDescriptor(path string) (fd int, ok bool) {
	m := descriptorPath.FindStringSubmatch(path)
	if m == nil || m[1] != "" && m[1] != strconv.Itoa(os.Getpid()) {
		return -1, false
	}
	fd, err := strconv.Atoi(m[2])
	return fd, err == nil
}

// writeFile writes to a path from followLinks. It adds to a stream, and replaces a file.
func writeFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); !descriptorPath.MatchString(path) && (err != nil || info.Mode().IsRegular()) {
		return writeWhole(path, write)
	}
	f, err := openStream(path)
	if err != nil {
		return usagef("%w", err)
	}
	return errors.Join(write(f), f.Close())
}

func openStream(path string) (*os.File, error) {
	fd, own := ownDescriptor(path)
	if !own {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	fd, err := syscall.Dup(fd) // opening it again would not move the shell's place in it
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// writeWhole replaces a file only once write has succeeded and its bytes are on disk.
func writeWhole(path string, write func(io.Writer) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return usagef("%w", err)
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		_ = os.Remove(f.Name())
	}
	return err
}
