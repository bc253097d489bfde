package mvcc

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const blobSuffix = ".blob"

// checkBlobs looks for blob files that are missing or cut short. Pebble does that for tables when it
// opens, but finds it of a blob file only on the first read.
func (e *Engine) checkBlobs() error {
	var want, have uint64
	for range 5 { // a compaction may replace files meanwhile
		if want, have = e.db.Metrics().BlobFiles.LiveSize, 0; want == 0 {
			return nil
		}
		names, err := e.options.FS.List(e.options.Dir)
		if err != nil {
			return err
		}
		for _, name := range names {
			if strings.HasSuffix(name, blobSuffix) {
				// A crash leaves unfinished files that nothing refers to.
				size, _ := e.blobSize(name)
				have += size
			}
		}
		if have >= want {
			return nil
		}
	}
	return fmt.Errorf("%w: a blob file is missing or corrupt: the whole ones have %d bytes, of %d", ErrCorrupt, have, want)
}

// blobSize returns the size of a blob file that ends as it should.
func (e *Engine) blobSize(name string) (uint64, error) {
	file, err := e.options.FS.Open(e.options.FS.PathJoin(e.options.Dir, name))
	if err != nil {
		return 0, err
	}
	size, err := checkFooter(file)
	return uint64(size), errors.Join(err, file.Close())
}

// checkFooter returns the size of a blob file, or 0 and what is wrong with its end.
func checkFooter(file vfs.File) (int64, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, err
	}
	if _, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}); err != nil {
		return 0, err
	}
	return readable.Size(), nil
}

// openBlob finds a blob file missing or cut short before Pebble can, which would panic.
func (fs bufferedFS) openBlob(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	fatal := fs.upkeep.options.Fatal
	file, err := fs.FS.Open(name, opts...)
	if errors.Is(err, os.ErrNotExist) {
		return nil, corrupt(fatal, name, "it is missing")
	} else if err != nil {
		return nil, err
	}
	size, err := checkFooter(file)
	if pebble.IsCorruptionError(err) {
		err = corrupt(fatal, name, err.Error())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return checkedFile{File: file, name: name, upkeep: fs.upkeep, blobBytes: size}, nil
}
