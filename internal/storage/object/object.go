// Package object is the interface to the storage that holds backups. Package backend implements it for folders and
// for S3, and package objecttest for the simulator.
package object

import "context"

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
