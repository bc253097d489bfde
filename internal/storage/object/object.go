// Package object is the interface to the storage that holds backups. Package backend implements it for folders and
// for S3, and package objecttest for the simulator.
package object

import (
	"context"
	"errors"
)

// Store is a set of files, whose names have slashes between their parts. It is safe for concurrent use.
//
// Every call returns once its context ends. An error that trying again cannot cure wraps fs.ErrNotExist or fs.ErrPermission.
type Store interface {
	// Create begins a file. Nobody sees it, and any file of that name stays as it was, until the writer commits.
	Create(ctx context.Context, name string) (Writer, error)
	// Read returns length bytes from an offset, or fewer if the file ends first.
	Read(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns the sorted names of the files and folders directly in a folder. One that does not exist is empty.
	List(ctx context.Context, folder string) ([]string, error)
	// Sizes returns the size of every file in or below a folder, by its whole name.
	Sizes(ctx context.Context, folder string) (map[string]int64, error)
	// RemoveAll deletes a folder and all that it holds, if it exists. It may fail halfway.
	RemoveAll(ctx context.Context, folder string) error
}

// Writer is a file that is being written, under the context that Create was given.
type Writer interface {
	Write(data []byte) error
	// Commit makes the whole file visible and durable. If it fails, it may still have done so.
	Commit() error
	// Abort discards the file. After Commit it does nothing.
	Abort()
}

// Opener returns the store at a URL. It does no I/O, and refuses a URL that the node may not use.
type Opener func(url string) (Store, error)

// ErrAway is the error of a store that lacks the marks which it was told to require.
var ErrAway = errors.New("the folder may have been moved or not be mounted")

// Requiring returns a store whose calls fail with ErrAway unless it holds one of some files or folders. They replace any that it required before.
//
// A share that is not mounted looks like an empty folder, and takes writes. Looking before a call would not do, since it may go
// in between. A store that cannot turn into another, such as a bucket, is returned as it is.
func Requiring(s Store, marks ...string) Store {
	if share, ok := s.(interface{ Requiring(...string) Store }); ok {
		return share.Requiring(marks...)
	}
	return s
}

// Put writes a whole file.
func Put(ctx context.Context, s Store, name string, data []byte) error {
	w, err := s.Create(ctx, name)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := w.Write(data); err != nil {
		return err
	}
	return w.Commit()
}
