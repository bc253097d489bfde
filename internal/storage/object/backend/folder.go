package backend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/internal/storage/object"
)

// abortTimeout bounds the cleaning up after a failure, whose own context may have ended.
const abortTimeout = 2 * time.Second

// folder is a store at a relative path below a root folder.
//
// The root is never created. If it is missing then a volume is not mounted, and the backup would land on the node's own disk.
type folder struct {
	root, below string
	marks       []string
}

// Requiring serves object.Requiring.
func (s folder) Requiring(marks ...string) object.Store {
	return folder{s.root, s.below, marks}
}

func checkRootMark(root *os.Root) error {
	_, err := root.Lstat(object.RootMark)
	if errors.Is(err, fs.ErrNotExist) {
		return refusal{fmt.Errorf("the backup root has no file %s, so its share may not be mounted; once it is, create the empty file %s",
			object.RootMark, filepath.Join(root.Name(), object.RootMark))}
	}
	return err
}

// openMarked opens the store's own folder, if that holds one of the marks. What is then done through it
// reaches that same folder or fails, even if its share is unmounted meanwhile.
func (s folder) openMarked(root *os.Root) (*os.Root, error) {
	own, err := root.OpenRoot(s.below)
	if err == nil {
		for _, mark := range s.marks {
			if _, err = own.Lstat(mark); err == nil {
				return own, nil
			} else if !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
		own.Close()
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = object.ErrAway
	}
	return nil, err
}

// unlessDone returns f's result, or ctx's error if that ends first. A call to a network file system can hang
// for ever, and nothing interrupts it. So f may go on running, and must use no memory that the caller will reuse.
func unlessDone[T any](ctx context.Context, f func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = f()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// inRoot calls f with an open folder, out of which no symbolic link can lead, and with a file's path in it.
func inRoot[T any](ctx context.Context, s folder, name string, f func(root *os.Root, name string) (T, error)) (T, error) {
	return unlessDone(ctx, func() (result T, _ error) {
		if err := checkName(name); err != nil {
			return result, err
		}
		root, err := os.OpenRoot(s.root)
		if err != nil {
			return result, refusal{fmt.Errorf("the backup root cannot be opened: %w", err)}
		}
		defer root.Close()
		var own *os.Root
		if len(s.marks) == 0 {
			if err = checkRootMark(root); err == nil {
				result, err = f(root, path.Join(s.below, name))
			}
		} else if own, err = s.openMarked(root); err == nil {
			defer own.Close()
			result, err = f(own, name)
		}
		if isBadPath(err) {
			err = refusal{fmt.Errorf("the path cannot hold a backup: %w", err)}
		}
		return result, err
	})
}

// isBadPath reports whether an error is about what a path leads through, which no further try will change.
func isBadPath(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return slices.Contains([]syscall.Errno{syscall.ENOTDIR, syscall.EEXIST, syscall.ELOOP, syscall.ENAMETOOLONG}, errno)
	}
	// A root's own refusal of a link that leads out of it has no number, and no exported value.
	_, aboutPath := errors.AsType[*fs.PathError](err)
	return aboutPath && !errors.Is(err, fs.ErrClosed)
}

// refusal is an error that counts as fs.ErrPermission, and as nothing else.
type refusal struct{ error }

func (refusal) Is(target error) bool { return target == fs.ErrPermission }

// checkName keeps a name that comes from a manifest or a request inside its store.
func checkName(name string) error {
	if !fs.ValidPath(name) || name == "." {
		return refusal{fmt.Errorf("%.200q is not the name of a file in a backup", name)}
	}
	return nil
}

func (s folder) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return inRoot(ctx, s, name, func(root *os.Root, name string) ([]byte, error) {
		file, err := root.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		data := make([]byte, max(0, min(length, info.Size()-offset)))
		n, err := file.ReadAt(data, offset)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:n], err
	})
}

func (s folder) List(ctx context.Context, dir string) ([]string, error) {
	return inRoot(ctx, s, dir, func(root *os.Root, dir string) (names []string, _ error) {
		entries, err := fs.ReadDir(root.FS(), dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		for _, e := range entries {
			names = append(names, e.Name())
		}
		return names, err
	})
}

func (s folder) Sizes(ctx context.Context, dir string) (map[string]int64, error) {
	return inRoot(ctx, s, dir, func(root *os.Root, top string) (map[string]int64, error) {
		sizes := map[string]int64{}
		return sizes, fs.WalkDir(root.FS(), top, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var info fs.FileInfo
				if info, err = root.Stat(name); err == nil {
					sizes[dir+name[len(top):]] = info.Size()
				}
			}
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				return ctx.Err()
			}
			return err
		})
	})
}

func (s folder) RemoveAll(ctx context.Context, dir string) error {
	_, err := inRoot(ctx, s, dir, func(root *os.Root, dir string) (bool, error) { return true, root.RemoveAll(dir) })
	return err
}

// fileWriter writes under a temporary name, and renames the file to commit it.
type fileWriter struct {
	ctx             context.Context
	store           folder
	file            *os.File
	name, temporary string
	committed       bool
}

func (s folder) Create(ctx context.Context, name string) (_ object.Writer, err error) {
	w := &fileWriter{ctx: ctx, store: s, name: name, temporary: name + "." + rand.Text() + ".tmp"}
	w.file, err = inRoot(ctx, s, w.temporary, func(root *os.Root, name string) (*os.File, error) {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return nil, err
		}
		return root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	})
	return w, err
}

func (w *fileWriter) Write(data []byte) error {
	data = slices.Clone(data)
	_, err := unlessDone(w.ctx, func() (int, error) { return w.file.Write(data) })
	return err
}

func (w *fileWriter) Commit() (err error) {
	w.committed, err = inRoot(w.ctx, w.store, w.name, func(root *os.Root, name string) (bool, error) {
		if err := errors.Join(w.file.Sync(), w.file.Close()); err != nil {
			return false, err
		}
		err := root.Rename(path.Join(path.Dir(name), path.Base(w.temporary)), name)
		// Any of the folders above the file may be new.
		for dir := name; err == nil && dir != "."; {
			dir = path.Dir(dir)
			err = syncFolder(root, dir)
		}
		return err == nil, err
	})
	return err
}

func syncFolder(root *os.Root, dir string) error {
	d, err := root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (w *fileWriter) Abort() {
	if w.committed {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), abortTimeout)
	defer cancel()
	// A temporary file that stays is never read, and goes when its backup expires.
	_, _ = inRoot(ctx, w.store, w.temporary, func(root *os.Root, name string) (bool, error) {
		return true, errors.Join(w.file.Close(), root.Remove(name))
	})
}
