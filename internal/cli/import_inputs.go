package cli

import (
	"io"
	"math"
	"os"

	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// importInputs returns the files at some paths, or else the one pipe.
func (a *app) importInputs(paths []string) (files []bulk.File, pipe io.ReadCloser, _ error) {
	for _, path := range paths {
		opened, err := a.open(path)
		if err != nil {
			return nil, nil, err
		}
		var in io.Reader = opened
		if path == "-" {
			in = a.stdin
		}
		rest := restOfFile(in)
		if rest == nil && len(paths) == 1 {
			return nil, opened, nil
		}
		if _ = opened.Close(); rest == nil {
			return nil, nil, usagef("%s is a pipe, which can be imported only by itself", fileName(path))
		}
		// There may be more files than a process can have open.
		files = append(files, bulk.File{Name: fileName(path), Partition: bulk.PartitionOf(path), Open: func() (io.ReaderAt, func(), error) {
			if path == "-" {
				return rest, func() {}, nil
			}
			f, err := os.Open(path)
			return f, func() { _ = f.Close() }, err
		}})
	}
	return files, nil, nil
}

// restOfFile returns what has not been read of a regular file, or nil for anything else.
func restOfFile(r io.Reader) io.ReaderAt {
	f, ok := r.(*os.File)
	if !ok {
		return nil
	}
	info, statErr := f.Stat()
	start, seekErr := f.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || !info.Mode().IsRegular() {
		return nil
	}
	return io.NewSectionReader(f, start, math.MaxInt64-start)
}
